#include "cli/tree/copy_target.h"

#include <chrono>
#include <filesystem>
#include <random>

#include "common/checksum.h"

namespace ldfs::cli {
namespace {

constexpr std::string_view kTemporaryPrefix = ".ldfs-partial-";

StatusOr<Listing> list_directory(TreeDirectory& base, const std::string& path) {
  const auto directory = base.open_directory(path);
  StatusOr<Listing> listing = directory.ok() ? (*directory)->list_entries() : directory.status();
  LDFS_RETURN_IF_ERROR(add_context(listing.status(), fmt::format("{:?}", path)));
  return listing;
}

}  // namespace

bool has_copied_time(const EntryStatus& source, const EntryStatus& target) {
  return target.modification_time == source.modification_time ||
         target.modification_time ==
             std::chrono::floor<std::chrono::seconds>(source.modification_time);
}

StatusOr<std::string> choose_copy_path(TreeDirectory& source_base, const std::string& source_path,
                                       TreeDirectory& target_base, const std::string& target_path) {
  const StatusOr<EntryStatus> source = source_base.read_status(source_path);
  LDFS_RETURN_IF_ERROR(add_context(source.status(), fmt::format("{:?}", source_path)));
  const StatusOr<EntryStatus> target = target_base.read_status(target_path);
  const bool has_slash = target_path.ends_with('/');
  if (get_errno(target.status()) == ENOENT && !target_path.empty() &&
      (S_ISDIR(source->mode) || !has_slash))
    return target_path;
  LDFS_RETURN_IF_ERROR(add_context(target.status(), fmt::format("{:?}", target_path)));
  const std::string name = split_path(source_path).second;
  if (!S_ISDIR(target->mode) || name.empty() || name == "." || name == "..") return target_path;

  std::string inner_path = std::filesystem::path(target_path) / name;
  if (!S_ISDIR(source->mode) || split_path(target_path).second == ".") return inner_path;
  if ((target->mode & (S_ISVTX | ACCESSPERMS)) == kUnfinishedMode) return target_path;
  const StatusOr<Listing> sources = list_directory(source_base, source_path);
  LDFS_RETURN_IF_ERROR(sources.status());
  const StatusOr<Listing> targets = list_directory(target_base, target_path);
  if (get_errno(targets.status()) == EACCES) return inner_path;
  LDFS_RETURN_IF_ERROR(targets.status());
  if (targets->contains(name) && !sources->contains(name)) return inner_path;

  size_t shared_count = 0;
  bool has_other_names = false;
  bool has_copied_entry = false;
  for (const auto& [entry_name, status] : *targets) {
    const auto original = sources->find(entry_name);
    if (original == sources->end()) {
      has_other_names |= !is_temporary_name(entry_name);
      continue;
    }
    ++shared_count;
    has_copied_entry |= has_copied_time(original->second, status);
  }
  const bool has_copied_root = has_copied_time(*source, *target) && source->mode == target->mode;
  if (shared_count == 0 && !(sources->empty() && targets->empty() && has_copied_root))
    return inner_path;
  if (has_copied_root || (has_copied_entry && !has_other_names)) return target_path;
  return make_error(EEXIST,
                    "{:?} may be an earlier copy of {:?}: to update it, name the source {:?}; to "
                    "copy into it, name the destination {:?}",
                    target_path, source_path, (std::filesystem::path(source_path) / ".").string(),
                    (std::filesystem::path(target_path) / ".").string());
}

std::string generate_temporary_name(const std::string& name) {
  static thread_local std::mt19937_64 random(std::random_device{}());
  return fmt::format("{}-{:016x}", get_temporary_prefix(name), random());
}

std::string get_temporary_prefix(const std::string& name) {
  return fmt::format("{}{:08x}", kTemporaryPrefix, compute_crc32c(name));
}

bool is_temporary_name(const std::string& name) { return name.starts_with(kTemporaryPrefix); }

std::pair<std::string, std::string> split_path(std::string path) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  const std::filesystem::path converted(path);
  return {converted.has_parent_path() ? converted.parent_path().string() : ".",
          converted.filename()};
}

}  // namespace ldfs::cli
