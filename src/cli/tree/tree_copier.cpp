#include "cli/tree/tree_copier.h"

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <set>

#include "cli/tree/copy_target.h"
#include "cli/tree/file_parts.h"

namespace ldfs::cli {
namespace {

// The errors that the following entries would get too.
bool is_fatal_error(const Status& status) {
  const int error_number = get_errno(status);
  return error_number == ENOSPC || error_number == EDQUOT || error_number == EROFS ||
         error_number == ETIMEDOUT;
}

// Gives the entry `name`, which has the status `current`, that of `source`. As with `cp -p`, an
// owner that the caller may not set is no error, and drops the set-id bits.
Status copy_status(const EntryStatus& source, const EntryStatus& current, TreeDirectory& directory,
                   const std::string& name) {
  StatusChanges changes;
  if (source.uid != current.uid) changes.uid = source.uid;
  if (source.gid != current.gid) changes.gid = source.gid;
  if (!S_ISLNK(source.mode)) changes.permissions = source.mode & ALLPERMS;
  if (!changes.uid && !changes.gid && source.mode == current.mode &&
      has_copied_time(source, current))
    return OkStatus();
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

// Removes what an earlier copy of `sources` has left.
Status remove_temporary_files(const Listing& sources, const Listing& targets,
                              TreeDirectory& target) {
  std::set<std::string> prefixes;
  for (const auto& [name, status] : targets) {
    if (!is_temporary_name(name) || sources.contains(name)) continue;
    if (prefixes.empty()) {
      for (const auto& source : sources) prefixes.insert(get_temporary_prefix(source.first));
    }
    if (!prefixes.contains(name.substr(0, name.rfind('-')))) continue;
    const Status removal = target.remove_file(name);
    if (get_errno(removal) != ENOENT) LDFS_RETURN_IF_ERROR(removal);
  }
  return OkStatus();
}

// Renames the temporary entry if `status` is a success, and removes it otherwise.
Status publish_entry(Status status, TreeDirectory& directory, const std::string& temporary_name,
                     const std::string& new_name) {
  if (status.ok()) status = directory.rename_entry(temporary_name, new_name);
  if (!status.ok()) directory.remove_file(temporary_name).IgnoreError();
  return status;
}

}  // namespace

// The entries of a directory share it. Its status is set after the last of them, and before that of
// its parent, whose mode may deny the access.
struct TreeCopier::DirectoryPair {
  std::shared_ptr<TreeDirectory> source;
  std::shared_ptr<TreeDirectory> target;
  std::string source_path;
  EntryStatus source_status;
  std::shared_ptr<DirectoryPair> parent;
};

struct TreeCopier::Entry {
  std::shared_ptr<DirectoryPair> parent;
  std::string name;
  EntryStatus status;
  std::string target_name;
  std::optional<EntryStatus> target_status;  // If the target exists.

  std::string get_path() const { return std::filesystem::path(parent->source_path) / name; }
};

struct TreeCopier::FileCopy {
  Entry entry;
  std::unique_ptr<TreeFile> source;
  std::unique_ptr<TreeFile> target;
  std::string temporary_name;
  std::mutex mutex;  // Guards the members below while several jobs process the parts.
  Status status;
  uint64_t next_offset = 0;
  size_t job_count = 0;
};

Status TreeCopier::copy_tree(std::shared_ptr<TreeDirectory> source_base,
                             const std::string& source_path, TreeDirectory& target_base,
                             const std::string& target_path) {
  const auto path = choose_copy_path(*source_base, source_path, target_base, target_path);
  LDFS_RETURN_IF_ERROR(path.status());
  const StatusOr<EntryStatus> status = source_base->read_status(source_path);
  LDFS_RETURN_IF_ERROR(add_context(status.status(), fmt::format("{:?}", source_path)));
  const auto [parent_path, name] = split_path(*path);
  const auto parent = target_base.open_directory(parent_path);
  LDFS_RETURN_IF_ERROR(add_context(parent.status(), fmt::format("{:?}", parent_path)));
  Entry root{std::make_shared<DirectoryPair>(DirectoryPair{std::move(source_base), *parent}),
             source_path, *status, name};
  if (S_ISDIR(status->mode)) {
    report_failure(source_path,
                   copy_directory(root, target_base.open_directory(*path).value_or(nullptr)));
  } else {
    if (const auto target = (*parent)->read_status(name); target.ok()) root.target_status = *target;
    // The rename would replace a name such as /dev/stdout.
    if (root.target_status && !S_ISREG(root.target_status->mode))
      return make_error(EEXIST, "{:?} exists and is not a regular file", *path);
    if (const auto targets = (*parent)->list_entries(); targets.ok())
      LDFS_RETURN_IF_ERROR(remove_temporary_files({{name, *status}}, *targets, **parent));
    ++progress_.found_entry_count;
    jobs_.add_job([this, root] { copy_entry(root); });
  }
  jobs_.run_jobs(options_.job_count);

  const std::lock_guard lock(mutex_);
  if (!stop_reason_.ok()) {
    return make_error(get_errno(stop_reason_), "{}; repeat the command to resume the copy",
                      get_message(stop_reason_));
  }
  if (failure_count_ == 0) return OkStatus();
  return make_error(EIO, "the copy {:?} is incomplete: {} {} failed", *path, failure_count_,
                    failure_count_ == 1 ? "entry" : "entries");
}

void TreeCopier::stop_copy(const Status& reason) {
  const std::lock_guard lock(mutex_);
  stop_reason_.Update(reason);
  is_stopping_ = true;
}

void TreeCopier::copy_entry(Entry entry) {
  if (is_stopping_) return;
  const uint32_t mode = entry.status.mode;
  if (entry.target_status && S_ISDIR(entry.target_status->mode) != S_ISDIR(mode)) {
    finish_entry(
        entry, make_error(EEXIST, "the destination is {}a directory", S_ISDIR(mode) ? "not " : ""));
  } else if (S_ISDIR(mode)) {
    finish_entry(entry, copy_directory(entry, nullptr));
  } else if (S_ISLNK(mode)) {
    finish_entry(entry, copy_link(entry));
  } else if (!S_ISREG(mode)) {
    finish_entry(entry,
                 make_error(ENOTSUP, "it is not a regular file, directory or symbolic link"));
  } else if (auto source = entry.parent->source->open_file(entry.name); !source.ok()) {
    finish_entry(entry, source.status());
  } else {
    entry.status = (*source)->get_initial_status();
    check_existing_file(std::make_shared<FileCopy>(std::move(entry), *std::move(source)));
  }
}

Status TreeCopier::copy_directory(const Entry& entry,
                                  const std::shared_ptr<TreeDirectory>& existing_target) {
  const auto source = entry.parent->source->open_directory(entry.name);
  LDFS_RETURN_IF_ERROR(source.status());
  const StatusOr<EntryStatus> status = (*source)->read_status(".");
  LDFS_RETURN_IF_ERROR(status.status());
  // A mount shows the cluster's inode numbers.
  if (status->inode == target_root_inode_ &&
      (status->mode & (S_ISVTX | ACCESSPERMS)) == kUnfinishedMode)
    return make_error(EINVAL, "cannot copy the destination into itself");
  const StatusOr<Listing> sources = (*source)->list_entries();
  LDFS_RETURN_IF_ERROR(sources.status());

  TreeDirectory& parent = *entry.parent->target;
  const bool is_new = !existing_target && !entry.target_status;
  if (is_new)
    LDFS_RETURN_IF_ERROR(add_context(parent.create_directory(entry.target_name, kUnfinishedMode),
                                     "the destination"));
  const auto target = existing_target ? existing_target : parent.open_directory(entry.target_name);
  LDFS_RETURN_IF_ERROR(add_context(target.status(), "the destination"));
  StatusOr<Listing> targets = Listing();
  const bool is_root = entry.parent->source_path.empty();
  if (!is_new || is_root) {
    const StatusOr<EntryStatus> current = (*target)->read_status(".");
    LDFS_RETURN_IF_ERROR(add_context(current.status(), "the destination"));
    if (is_root) target_root_inode_ = current->inode;
    // An earlier copy may have made it read-only.
    if ((current->mode & S_IRWXU) != S_IRWXU)
      (*target)->change_status(".", {(current->mode & ALLPERMS) | S_IRWXU}).IgnoreError();
    targets = (*target)->list_entries();
    LDFS_RETURN_IF_ERROR(add_context(targets.status(), "the destination"));
    LDFS_RETURN_IF_ERROR(remove_temporary_files(*sources, *targets, **target));
  }

  const std::shared_ptr<DirectoryPair> directories(
      new DirectoryPair{*source, *target, entry.get_path(), *status, entry.parent},
      [this](const DirectoryPair* pair) {
        finish_directory(*std::unique_ptr<const DirectoryPair>(pair));
      });
  progress_.found_entry_count += sources->size();
  for (const auto& [name, child_status] : std::views::reverse(*sources)) {
    Entry child{directories, name, child_status, name};
    if (const auto found = targets->find(name); found != targets->end())
      child.target_status = found->second;
    jobs_.add_job([this, child = std::move(child)]() mutable { copy_entry(std::move(child)); });
  }
  return OkStatus();
}

void TreeCopier::finish_directory(const DirectoryPair& directories) {
  if (is_stopping_) return;
  const StatusOr<EntryStatus> current = directories.target->read_status(".");
  report_failure(directories.source_path,
                 current.ok()
                     ? copy_status(directories.source_status, *current, *directories.target, ".")
                     : current.status());
}

Status TreeCopier::copy_link(const Entry& entry) {
  TreeDirectory& directory = *entry.parent->target;
  if (entry.target_status && entry.target_status->link_target == entry.status.link_target)
    return copy_status(entry.status, *entry.target_status, directory, entry.target_name);
  const std::string temporary_name = generate_temporary_name(entry.target_name);
  LDFS_RETURN_IF_ERROR(directory.create_link(temporary_name, entry.status.link_target));
  const StatusOr<EntryStatus> created = directory.read_status(temporary_name);
  return publish_entry(created.ok() ? copy_status(entry.status, *created, directory, temporary_name)
                                    : created.status(),
                       directory, temporary_name, entry.target_name);
}

void TreeCopier::check_existing_file(const std::shared_ptr<FileCopy>& copy) {
  Entry& entry = copy->entry;
  const auto is_complete = [&](const EntryStatus& target) {
    return S_ISREG(target.mode) && has_copied_time(entry.status, target);
  };
  if (entry.target_status && is_complete(*entry.target_status)) {
    auto target = entry.parent->target->open_file(entry.target_name);
    if (target.ok()) entry.target_status = (*target)->get_initial_status();
    if (target.ok() && is_complete(*entry.target_status) &&
        entry.target_status->size == entry.status.size) {
      copy->target = *std::move(target);
      if (options_.verifies) {
        process_parts(copy, compare_part, &TreeCopier::keep_existing_file);
      } else {
        keep_existing_file(copy);
      }
      return;
    }
  }
  write_file(copy);
}

void TreeCopier::keep_existing_file(const std::shared_ptr<FileCopy>& copy) {
  const Entry& entry = copy->entry;
  if (copy->status.ok()) {
    finish_entry(entry, copy_status(entry.status, copy->target->get_initial_status(),
                                    *entry.parent->target, entry.target_name));
  } else if (!is_stopping_) {
    on_error_(make_error(EBADMSG, "{:?}: {}; copying it again", entry.get_path(),
                         get_message(copy->status)));
    copy->status = OkStatus();
    write_file(copy);
  }
}

void TreeCopier::write_file(const std::shared_ptr<FileCopy>& copy) {
  const Entry& entry = copy->entry;
  copy->temporary_name = generate_temporary_name(entry.target_name);
  auto target = entry.parent->target->create_file(copy->temporary_name, entry.status.size);
  if (target.ok()) {
    copy->target = *std::move(target);
    process_parts(copy, copy_part, &TreeCopier::sync_file);
  } else {
    copy->status = add_context(target.status(), "the destination");
    publish_file(copy);
  }
}

void TreeCopier::sync_file(const std::shared_ptr<FileCopy>& copy) {
  if (copy->status.ok()) copy->status = copy->target->finish_writes();
  if (copy->status.ok() && options_.verifies) {
    process_parts(copy, compare_part, &TreeCopier::publish_file);
  } else {
    publish_file(copy);
  }
}

void TreeCopier::publish_file(const std::shared_ptr<FileCopy>& copy) {
  const Entry& entry = copy->entry;
  Status status = copy->status;
  // One read copies a smaller file.
  if (status.ok() && entry.status.size > kPartSize) {
    const StatusOr<EntryStatus> current = entry.parent->source->read_status(entry.name);
    status = current.status();
    if (status.ok() && current->inode == entry.status.inode &&
        (current->size != entry.status.size ||
         current->modification_time != entry.status.modification_time)) {
      status = make_error(EAGAIN, "the file has changed during the copy");
    }
  }
  TreeDirectory& directory = *entry.parent->target;
  if (status.ok()) {
    EntryStatus created = copy->target->get_initial_status();
    created.modification_time = Duration::min();  // The writes have changed it.
    status = copy_status(entry.status, created, directory, copy->temporary_name);
  }
  finish_entry(entry, publish_entry(status, directory, copy->temporary_name, entry.target_name));
}

void TreeCopier::process_parts(const std::shared_ptr<FileCopy>& copy, PartFunction function,
                               FileStep next_step) {
  const size_t job_count =
      std::clamp<uint64_t>(copy->entry.status.size / kPartSize, 1, options_.job_count);
  copy->next_offset = 0;
  copy->job_count = job_count;
  for (size_t count = 1; count < job_count; ++count)
    jobs_.add_job([=, this] { run_part_job(copy, function, next_step); });
  run_part_job(copy, function, next_step);
}

void TreeCopier::run_part_job(const std::shared_ptr<FileCopy>& copy, PartFunction function,
                              FileStep next_step) {
  const uint64_t size = copy->entry.status.size;
  const bool is_copy = function == copy_part;
  std::unique_lock lock(copy->mutex);
  while (copy->status.ok() && copy->next_offset < size) {
    uint64_t offset = copy->source->skip_hole(copy->next_offset);
    if (!is_copy) offset = std::min(offset, copy->target->skip_hole(copy->next_offset));
    if (offset >= size) break;
    offset -= offset % kPartSize;
    const ByteRange range{offset, std::min(size, offset + kPartSize)};
    copy->next_offset = range.end;
    lock.unlock();
    const Status status = is_stopping_ ? make_error(ECANCELED, "the copy has stopped")
                                       : function(*copy->source, *copy->target, range);
    if (is_copy) progress_.copied_bytes += range.size();
    lock.lock();
    copy->status.Update(status);
  }
  if (--copy->job_count > 0) return;
  lock.unlock();
  (this->*next_step)(copy);
}

void TreeCopier::finish_entry(const Entry& entry, const Status& status) {
  ++progress_.finished_entry_count;
  if (!status.ok()) report_failure(entry.get_path(), status);
}

void TreeCopier::report_failure(const std::string& path, const Status& status) {
  if (status.ok() || is_stopping_) return;
  const Status error = add_context(status, fmt::format("cannot copy {:?}", path));
  if (is_fatal_error(status)) {
    stop_copy(error);
    return;
  }
  on_error_(error);
  const std::lock_guard lock(mutex_);
  ++failure_count_;
}

}  // namespace ldfs::cli
