#include "cli/tree/entry_metadata.h"

#include <ranges>
#include <utility>

#include "cli/tree/copy_target.h"

namespace ldfs::cli {

bool has_copied_status(const EntryStatus& source, const EntryStatus& current) {
  return source.uid == current.uid && source.gid == current.gid && source.mode == current.mode &&
         has_copied_time(source, current);
}

Status copy_status(const EntryStatus& source, const EntryStatus& current, TreeDirectory& directory,
                   const std::string& name) {
  if (has_copied_status(source, current)) return OkStatus();
  StatusChanges changes;
  if (source.uid != current.uid) changes.uid = source.uid;
  if (source.gid != current.gid) changes.gid = source.gid;
  if (!S_ISLNK(source.mode)) changes.permissions = source.mode & ALLPERMS;
  changes.access_time = source.access_time;
  changes.modification_time = source.modification_time;
  Status status = directory.change_status(name, changes);
  for (const auto& [id, bit] :
       {std::pair(&changes.uid, S_ISUID), std::pair(&changes.gid, S_ISGID)}) {
    if (get_errno(status) != EPERM || !*id) continue;
    id->reset();
    if (S_ISREG(source.mode)) *changes.permissions &= ~bit;
    status = directory.change_status(name, changes);
  }
  return status;
}

Status copy_extended_attributes(const ExtendedAttributes& source, EntryStatus& current,
                                TreeDirectory& directory, const std::string& name) {
  StatusOr<ExtendedAttributes> target = ExtendedAttributes();
  if (current.may_have_extended_attributes) target = directory.read_extended_attributes(name);
  LDFS_RETURN_IF_ERROR(target.status());
  if (source == *target) return OkStatus();
  if ((current.mode & S_IWUSR) == 0)
    LDFS_RETURN_IF_ERROR(directory.change_status(name, {(current.mode & ALLPERMS) | S_IWUSR}));
  current.mode = 0;
  std::map<std::string, std::optional<std::string>> changes(source.begin(), source.end());
  for (const auto& [key, value] : *target) {
    if (changes[key] == value) changes.erase(key);
  }
  Status status;
  // An access ACL comes last, since it can remove the write permission that `user.` needs.
  for (const auto& [key, value] : std::views::reverse(changes)) {
    status.Update(add_context(directory.set_extended_attribute(name, key, value),
                              fmt::format("the attribute {:?}", key)));
    if (get_errno(status) == ETIMEDOUT) break;
  }
  return status;
}

}  // namespace ldfs::cli
