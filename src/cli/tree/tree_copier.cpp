#include "cli/tree/tree_copier.h"

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <ranges>
#include <set>

#include "cli/tree/copy_target.h"
#include "cli/tree/entry_metadata.h"
#include "cli/tree/file_parts.h"
#include "cli/tree/partial_file.h"
#include "protocol/acl.h"

namespace ldfs::cli {
namespace {

// A file's progress is recorded once both of these have passed.
constexpr uint64_t kMinRecordedBytes = 64 * kMiB;
constexpr Duration kMinRecordInterval = 1s;

// The errors that the following entries would get too.
bool is_fatal_error(const Status& status) {
  const int error_number = get_errno(status);
  return error_number == ENOSPC || error_number == EDQUOT || error_number == EROFS ||
         error_number == ETIMEDOUT;
}

// Removes what an earlier copy of `sources` has left. Returns, by the names of their sources, the
// files that can be resumed instead. `source_directory` is set if `sources` is all of it.
StatusOr<std::map<std::string, std::string>> remove_temporary_files(
    const EntryStatus* source_directory, const Listing& sources, const Listing& targets,
    TreeDirectory& target) {
  std::map<std::string, Listing::const_pointer> sources_by_prefix;
  std::map<std::string, std::string> partial_names;
  for (const auto& [name, status] : targets) {
    if (!is_temporary_name(name) || sources.contains(name)) continue;
    if (sources_by_prefix.empty()) {
      for (const auto& source : sources)
        sources_by_prefix[get_temporary_prefix(source.first)] = &source;
    }
    const auto found = sources_by_prefix.find(name.substr(0, name.rfind('-')));
    if (found != sources_by_prefix.end()) {
      const auto& [source_name, source_status] = *found->second;
      if (find_resume_offset(name, source_status) &&
          partial_names.emplace(source_name, name).second)
        continue;
    } else if (!source_directory || !has_source_directory(name, *source_directory)) {
      continue;
    }
    const Status removal = target.remove_file(name);
    if (get_errno(removal) != ENOENT) LDFS_RETURN_IF_ERROR(removal);
  }
  return partial_names;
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
  std::filesystem::path target_path;
};

struct TreeCopier::Entry {
  std::shared_ptr<DirectoryPair> parent;
  std::string name;
  EntryStatus status;
  std::string target_name;
  std::optional<EntryStatus> target_status;  // If the target exists.
  std::string partial_name;                  // Of a temporary file that can be resumed, or empty.
  // Set if other names of the same file wait for this one.
  std::shared_ptr<LinkedFile> linked_file;

  std::string get_path() const { return std::filesystem::path(parent->source_path) / name; }
  std::string generate_temporary_name() const {
    return cli::generate_temporary_name(target_name, parent->source_status);
  }
  // Returns the inode of the existing target, if that has several names.
  std::optional<uint64_t> find_linked_target() const {
    if (!target_status || target_status->link_count <= 1) return std::nullopt;
    return target_status->inode;
  }
};

// A source with several names. The first is copied, and the others become links to that copy.
struct TreeCopier::LinkedFile {
  std::string target_path;
  std::optional<StatusOr<uint64_t>> target_inode;  // Once the first name has been copied.
  std::vector<Entry> waiting_entries;
  uint64_t found_name_count = 0;
};

struct TreeCopier::FileCopy {
  Entry entry;
  std::unique_ptr<TreeFile> source;
  std::unique_ptr<TreeFile> target;
  std::mutex mutex;  // Guards the members below while several jobs process the parts.
  std::string temporary_name;
  Status status;
  uint64_t next_offset = 0;
  size_t job_count = 0;
  std::set<uint64_t> unfinished_offsets;  // Of the parts below `next_offset`.
  uint64_t recorded_offset = 0;           // The one in `temporary_name`.
  TimePoint next_record_time = TimePoint::min();
};

Status TreeCopier::copy_tree(std::shared_ptr<TreeDirectory> source_base,
                             const std::string& source_path, TreeDirectory& target_base,
                             const std::string& target_path, uint32_t new_mode) {
  const StatusOr<EntryStatus> status = source_base->read_status(source_path);
  LDFS_RETURN_IF_ERROR(add_context(status.status(), fmt::format("{:?}", source_path)));
  const auto path = prepare_copy_path(source_path, *status, target_base, target_path, new_mode);
  LDFS_RETURN_IF_ERROR(path.status());
  const auto [parent_path, name] = split_path(*path);
  const auto parent = target_base.open_directory(parent_path);
  LDFS_RETURN_IF_ERROR(add_context(parent.status(), fmt::format("{:?}", parent_path)));
  Entry root{std::make_shared<DirectoryPair>(DirectoryPair{
                 .source = std::move(source_base), .target = *parent, .target_path = parent_path}),
             source_path, *status, name};
  if (S_ISDIR(status->mode)) {
    report_failure(source_path,
                   copy_directory(root, target_base.open_directory(*path).value_or(nullptr)));
  } else {
    if (const auto target = (*parent)->read_status(name); target.ok()) root.target_status = *target;
    // The rename would replace a name such as /dev/stdout.
    if (root.target_status && !S_ISREG(root.target_status->mode))
      return make_error(EEXIST, "{:?} exists and is not a regular file", *path);
    if (const auto targets = (*parent)->list_entries(); targets.ok()) {
      auto partial_names = remove_temporary_files(nullptr, {{name, *status}}, *targets, **parent);
      LDFS_RETURN_IF_ERROR(partial_names.status());
      root.partial_name = (*partial_names)[name];
    }
    ++progress_.found_entry_count;
    jobs_.add_job([this, root] { copy_entry(root); });
  }
  jobs_.run_jobs(options_.job_count);
  linked_files_.clear();
  claimed_targets_.clear();
  report_failure(source_path, (*parent)->sync_entries());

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
  if (entry.status.mode == 0) {
    const StatusOr<EntryStatus> status = entry.parent->source->read_status(entry.name);
    if (!status.ok()) return finish_entry(entry, status.status());
    entry.status = *status;
  }
  const uint32_t mode = entry.status.mode;
  if (entry.target_status && S_ISDIR(entry.target_status->mode) != S_ISDIR(mode)) {
    finish_entry(
        entry, make_error(EEXIST, "the destination is {}a directory", S_ISDIR(mode) ? "not " : ""));
  } else if (S_ISDIR(mode)) {
    finish_entry(entry, copy_directory(entry, nullptr));
  } else if (S_ISLNK(mode)) {
    if (!try_defer_link(entry)) finish_entry(entry, copy_link(entry));
  } else if (!S_ISREG(mode)) {
    finish_entry(entry,
                 make_error(ENOTSUP, "it is not a regular file, directory or symbolic link"));
  } else if (auto source = entry.parent->source->open_file(entry.name); !source.ok()) {
    finish_entry(entry, source.status());
  } else {
    entry.status = (*source)->get_initial_status();  // The name may have a new file by now.
    if (try_defer_link(entry)) return;
    check_existing_file(std::make_shared<FileCopy>(std::move(entry), *std::move(source)));
  }
}

Status TreeCopier::copy_directory(const Entry& entry,
                                  const std::shared_ptr<TreeDirectory>& existing_target) {
  const auto source = entry.parent->source->open_directory(entry.name);
  LDFS_RETURN_IF_ERROR(source.status());
  const StatusOr<EntryStatus> status = (*source)->read_status(".");
  LDFS_RETURN_IF_ERROR(status.status());
  LDFS_RETURN_IF_ERROR(check_not_target_root(**source, *status));
  const StatusOr<Listing> sources = (*source)->list_entries();
  LDFS_RETURN_IF_ERROR(sources.status());

  TreeDirectory& parent = *entry.parent->target;
  bool is_new = !existing_target && !entry.target_status;
  if (is_new) {
    const Status creation = parent.create_directory(entry.target_name, S_IRWXU);
    is_new = get_errno(creation) != EEXIST;  // Another command may be copying into it too.
    if (is_new) LDFS_RETURN_IF_ERROR(add_context(creation, "the destination"));
  }
  const auto target = existing_target ? existing_target : parent.open_directory(entry.target_name);
  LDFS_RETURN_IF_ERROR(add_context(target.status(), "the destination"));
  StatusOr<Listing> targets = Listing();
  StatusOr<std::map<std::string, std::string>> partial_names(absl::in_place);
  const bool is_root = entry.parent->source_path.empty();
  if (!is_new || is_root) {
    const StatusOr<EntryStatus> current = (*target)->read_status(".");
    LDFS_RETURN_IF_ERROR(add_context(current.status(), "the destination"));
    if (is_root) {
      target_root_ = *target;
      target_root_inode_ = current->inode;
    }
    // An earlier copy may have made it read-only.
    if ((current->mode & S_IRWXU) != S_IRWXU)
      (*target)->change_status(".", {(current->mode & ALLPERMS) | S_IRWXU}).IgnoreError();
    targets = (*target)->list_entries();
    LDFS_RETURN_IF_ERROR(add_context(targets.status(), "the destination"));
    partial_names = remove_temporary_files(&*status, *sources, *targets, **target);
    LDFS_RETURN_IF_ERROR(partial_names.status());
  }

  const std::shared_ptr<DirectoryPair> directories(
      new DirectoryPair{*source, *target, entry.get_path(), *status, entry.parent,
                        entry.parent->target_path / entry.target_name},
      [this](const DirectoryPair* pair) {
        finish_directory(*std::unique_ptr<const DirectoryPair>(pair));
      });
  progress_.found_entry_count += sources->size();
  for (const auto& [name, child_status] : std::views::reverse(*sources)) {
    Entry child{directories, name, child_status, name};
    if (const auto found = targets->find(name); found != targets->end())
      child.target_status = found->second;
    if (const auto found = partial_names->find(name); found != partial_names->end())
      child.partial_name = found->second;
    jobs_.add_job([this, child = std::move(child)]() mutable { copy_entry(std::move(child)); });
  }
  return OkStatus();
}

// A mount shows the cluster's inode numbers, but another file system can have the same ones.
Status TreeCopier::check_not_target_root(TreeDirectory& source, const EntryStatus& status) {
  if (!target_root_ || status.inode != target_root_inode_) return OkStatus();
  const std::string name = generate_temporary_name("", status);
  LDFS_RETURN_IF_ERROR(target_root_->create_file(name, 0).status());
  const bool is_same_directory = source.read_status(name).ok();
  LDFS_RETURN_IF_ERROR(target_root_->remove_file(name));
  return is_same_directory ? make_error(EINVAL, "cannot copy the destination into itself")
                           : OkStatus();
}

void TreeCopier::finish_directory(const DirectoryPair& directories) {
  if (is_stopping_) return;
  const StatusOr<EntryStatus> current = directories.target->read_status(".");
  const std::string& path = directories.source_path;
  const auto read_attributes = [&] { return directories.source->read_extended_attributes("."); };
  report_failure(path, current.ok()
                           ? copy_metadata(path, directories.source_status, read_attributes,
                                           *directories.target, ".", *current)
                           : current.status());
  report_failure(path, directories.target->sync_entries());
}

// The bytes are worth keeping without their attributes, which the destination may not support.
Status TreeCopier::copy_metadata(const std::string& path, EntryStatus source,
                                 absl::FunctionRef<StatusOr<ExtendedAttributes>()> read_attributes,
                                 TreeDirectory& directory, const std::string& target_name,
                                 EntryStatus target) {
  const StatusOr<ExtendedAttributes> attributes =
      source.may_have_extended_attributes ? read_attributes() : ExtendedAttributes();
  const Status status = attributes.ok()
                            ? copy_extended_attributes(*attributes, target, directory, target_name)
                            : attributes.status();
  // ENOSPC can be the limit of one file's attributes.
  report_failure(path,
                 get_errno(status) == ENOSPC ? make_status(E2BIG, get_message(status)) : status);
  // With an ACL, the group bits are its mask, which may exceed the permissions of the group.
  if (!status.ok() && (!attributes.ok() || attributes->contains(std::string(kAccessAclName))))
    source.mode &= ~S_IRWXG;
  return copy_status(source, target, directory, target_name);
}

Status TreeCopier::copy_file_metadata(FileCopy& copy, const std::string& target_name,
                                      EntryStatus target) {
  const auto read_attributes = [&] { return copy.source->read_extended_attributes(); };
  return copy_metadata(copy.entry.get_path(), copy.entry.status, read_attributes,
                       *copy.entry.parent->target, target_name, std::move(target));
}

bool TreeCopier::try_defer_link(Entry& entry) {
  if (entry.status.link_count <= 1) return false;
  std::unique_lock lock(mutex_);
  const std::tuple key(entry.status.device, entry.status.inode, entry.status.modification_time);
  std::shared_ptr<LinkedFile>& slot = linked_files_[key];
  if (!slot) slot = std::make_shared<LinkedFile>(entry.parent->target_path / entry.target_name);
  const std::shared_ptr<LinkedFile> file = slot;
  if (++file->found_name_count >= entry.status.link_count) linked_files_.erase(key);
  if (file->found_name_count == 1) {
    entry.linked_file = file;
    return false;
  }
  if (file->target_inode) {
    lock.unlock();
    finish_entry(entry, copy_hard_link(entry, *file));
  } else {
    file->waiting_entries.push_back(std::move(entry));
  }
  return true;
}

void TreeCopier::start_waiting_links(const Entry& entry, const Status& status) {
  const StatusOr<EntryStatus> target =
      status.ok() ? entry.parent->target->read_status(entry.target_name) : status;
  std::unique_lock lock(mutex_);
  entry.linked_file->target_inode =
      target.ok() ? StatusOr<uint64_t>(target->inode) : target.status();
  std::vector<Entry> links = std::move(entry.linked_file->waiting_entries);
  lock.unlock();
  for (Entry& link : links) {
    jobs_.add_job([this, link = std::move(link), file = entry.linked_file] {
      finish_entry(link, copy_hard_link(link, *file));
    });
  }
}

Status TreeCopier::copy_hard_link(const Entry& entry, const LinkedFile& file) {
  const StatusOr<uint64_t> inode = file.target_inode.value_or(StatusOr<uint64_t>());
  LDFS_RETURN_IF_ERROR(add_context(inode.status(), fmt::format("its link {:?}", file.target_path)));
  if (entry.target_status && entry.target_status->inode == *inode) return OkStatus();
  TreeDirectory& directory = *entry.parent->target;
  const std::string temporary_name = entry.generate_temporary_name();
  const auto guard = target_locks_.lock_inodes(*inode, entry.find_linked_target());
  if (is_stopping_) return make_error(ECANCELED, "the copy has stopped");
  LDFS_RETURN_IF_ERROR(directory.create_hard_link(temporary_name, file.target_path));
  const StatusOr<EntryStatus> created = directory.read_status(temporary_name);
  Status status = created.status();
  if (status.ok() && created->inode != *inode)
    status = make_error(EAGAIN, "its link {:?} was replaced during the copy", file.target_path);
  return publish_entry(status, directory, temporary_name, entry.target_name);
}

bool TreeCopier::try_claim_target(const Entry& entry, absl::FunctionRef<bool()> is_metadata_equal) {
  const EntryStatus& target = *entry.target_status;
  if (target.link_count <= 1) return true;
  // The other names can be outside of this copy, as those of `cp -al` are.
  if (!is_metadata_equal()) return false;
  const std::lock_guard lock(mutex_);
  return claimed_targets_.emplace(target.device, target.inode).second;
}

bool TreeCopier::has_source_metadata(const FileCopy& copy) {
  const auto read_attributes = [](TreeFile& file) {
    return file.get_initial_status().may_have_extended_attributes ? file.read_extended_attributes()
                                                                  : ExtendedAttributes();
  };
  if (!has_copied_status(copy.entry.status, copy.target->get_initial_status())) return false;
  const StatusOr<ExtendedAttributes> attributes = read_attributes(*copy.source);
  return attributes.ok() && attributes == read_attributes(*copy.target);
}

Status TreeCopier::copy_link(const Entry& entry) {
  TreeDirectory& directory = *entry.parent->target;
  if (const auto& target = entry.target_status;
      target && target->link_target == entry.status.link_target &&
      try_claim_target(entry, [&] { return has_copied_status(entry.status, *target); })) {
    return copy_status(entry.status, *target, directory, entry.target_name);
  }
  const std::string temporary_name = entry.generate_temporary_name();
  LDFS_RETURN_IF_ERROR(directory.create_link(temporary_name, entry.status.link_target));
  const StatusOr<EntryStatus> created = directory.read_status(temporary_name);
  const auto guard = target_locks_.lock_inodes(entry.find_linked_target());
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
      if (!try_claim_target(entry, [&] { return has_source_metadata(*copy); })) {
        write_file(copy);
      } else if (options_.verifies) {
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
    // The program that has written it may not have synced it.
    const Status status = copy->target->sync_writes();
    finish_entry(entry, status.ok() ? copy_file_metadata(*copy, entry.target_name,
                                                         copy->target->get_initial_status())
                                    : status);
  } else if (!is_stopping_) {
    on_error_(make_error(EBADMSG, "{:?}: {}; copying it again", entry.get_path(),
                         get_message(copy->status)));
    copy->status = OkStatus();
    write_file(copy);
  }
}

void TreeCopier::write_file(const std::shared_ptr<FileCopy>& copy) {
  const Entry& entry = copy->entry;
  copy->source->update_access_time();
  copy->temporary_name = entry.generate_temporary_name();
  auto target = entry.parent->target->create_file(copy->temporary_name, entry.status.size);
  if (target.ok()) {
    copy->target = *std::move(target);
    if (entry.status.size > kMinRecordedBytes && !guard_writes(*copy, *copy->target).ok())
      copy->next_record_time = TimePoint::max();  // No other command may resume it.
    if (!entry.partial_name.empty()) copy->status = resume_file(*copy);
    process_parts(copy, copy_part, &TreeCopier::sync_file);
  } else {
    copy->status = add_context(target.status(), "the destination");
    publish_file(copy);
  }
}

// The new file shows who this command acts as. A file of another user must not become the copy.
Status TreeCopier::resume_file(FileCopy& copy) {
  Entry& entry = copy.entry;
  TreeDirectory& directory = *entry.parent->target;
  const std::optional<uint64_t> offset = find_resume_offset(entry.partial_name, entry.status);
  const StatusOr<EntryStatus> partial = directory.read_status(entry.partial_name);
  if (!offset || !partial.ok() || !S_ISREG(partial->mode) || partial->size > entry.status.size ||
      partial->uid != copy.target->get_initial_status().uid) {
    return OkStatus();
  }
  // Of several commands, only one can rename it.
  const std::string name =
      make_partial_name(entry.generate_temporary_name(), entry.status, *offset);
  auto target = directory.reopen_file(entry.partial_name, entry.status.size);
  if (!target.ok() || (*target)->get_initial_status().inode != partial->inode ||
      !guard_writes(copy, **target).ok() ||
      !directory.rename_entry(entry.partial_name, name).ok()) {
    return OkStatus();
  }
  entry.partial_name.clear();
  copy.target = *std::move(target);
  copy.recorded_offset = *offset;
  return directory.remove_file(std::exchange(copy.temporary_name, name));
}

Status TreeCopier::guard_writes(FileCopy& copy, TreeFile& target) {
  return target.guard_writes([&copy] {
    std::unique_lock lock(copy.mutex);
    while (copy.status.ok() && copy.recorded_offset > 0) {
      const std::string name = copy.temporary_name;
      lock.unlock();
      const Status status = copy.entry.parent->target->check_exists(name);
      lock.lock();
      if (status.ok() || name == copy.temporary_name)
        return add_context(status, "its temporary file");
    }
    return copy.status;
  });
}

// The other jobs go on during the sync.
void TreeCopier::record_progress(FileCopy& copy, std::unique_lock<std::mutex>& lock) {
  const Entry& entry = copy.entry;
  const uint64_t offset =
      copy.unfinished_offsets.empty() ? copy.next_offset : *copy.unfinished_offsets.begin();
  if (offset < copy.recorded_offset + kMinRecordedBytes || offset >= entry.status.size ||
      std::chrono::steady_clock::now() < copy.next_record_time) {
    return;
  }
  copy.next_record_time = TimePoint::max();
  const std::string name = make_partial_name(entry.generate_temporary_name(), entry.status, offset);
  lock.unlock();
  Status status = copy.target->sync_writes();
  lock.lock();
  if (status.ok()) status = entry.parent->target->rename_entry(copy.temporary_name, name);
  copy.status.Update(status);
  if (!status.ok()) return;
  copy.temporary_name = name;
  copy.recorded_offset = offset;
  copy.next_record_time = std::chrono::steady_clock::now() + kMinRecordInterval;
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
  if (status.ok()) {
    const StatusOr<EntryStatus> current = copy->source->read_current_status();
    status = current.status();
    if (status.ok() && (current->size != entry.status.size ||
                        current->modification_time != entry.status.modification_time)) {
      status = make_error(EAGAIN, "the file has changed during the copy");
    }
  }
  TreeDirectory& directory = *entry.parent->target;
  if (status.ok()) {
    EntryStatus created = copy->target->get_initial_status();
    created.modification_time = Duration::min();  // The writes have changed it.
    status = copy_file_metadata(*copy, copy->temporary_name, created);
  }
  if (copy->recorded_offset > 0 &&
      (get_errno(status) == ECANCELED || get_errno(status) == ETIMEDOUT)) {
    finish_entry(entry, status);
    return;
  }
  {
    const auto guard = target_locks_.lock_inodes(entry.find_linked_target());
    status = publish_entry(status, directory, copy->temporary_name, entry.target_name);
  }
  finish_entry(entry, status);
}

void TreeCopier::process_parts(const std::shared_ptr<FileCopy>& copy, PartFunction function,
                               FileStep next_step) {
  const size_t job_count =
      std::clamp<uint64_t>(copy->entry.status.size / kPartSize, 1, options_.job_count);
  copy->next_offset = function == copy_part ? copy->recorded_offset : 0;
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
    // The last part is always read, because a file that has shrunk seems to end with a hole.
    uint64_t offset = size - 1;
    if (size > kPartSize) {
      offset = std::min(offset, copy->source->skip_hole(copy->next_offset));
      if (!is_copy) offset = std::min(offset, copy->target->skip_hole(copy->next_offset));
    }
    offset -= offset % kPartSize;
    const ByteRange range{offset, std::min(size, offset + kPartSize)};
    copy->next_offset = range.end;
    copy->unfinished_offsets.insert(offset);
    lock.unlock();
    const Status status = is_stopping_ ? make_error(ECANCELED, "the copy has stopped")
                                       : function(*copy->source, *copy->target, range);
    if (is_copy) progress_.copied_bytes += range.size();
    lock.lock();
    copy->status.Update(status);
    copy->unfinished_offsets.erase(offset);
    if (is_copy && copy->status.ok()) record_progress(*copy, lock);
  }
  if (--copy->job_count > 0) return;
  lock.unlock();
  (this->*next_step)(copy);
}

void TreeCopier::finish_entry(const Entry& entry, const Status& status) {
  ++progress_.finished_entry_count;
  if (!status.ok()) report_failure(entry.get_path(), status);
  if (is_stopping_) return;
  if (!entry.partial_name.empty())
    entry.parent->target->remove_file(entry.partial_name).IgnoreError();
  if (entry.linked_file) start_waiting_links(entry, status);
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
