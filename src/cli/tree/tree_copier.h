#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <set>
#include <tuple>

#include "cli/tree/inode_locks.h"
#include "cli/tree/job_stack.h"
#include "cli/tree/tree.h"

namespace ldfs::cli {

struct CopyOptions {
  uint32_t job_count = 64;
  bool verifies = false;

  bool operator==(const CopyOptions&) const = default;
};

struct CopyProgress {
  std::atomic<uint64_t> found_entry_count = 0;
  std::atomic<uint64_t> finished_entry_count = 0;
  std::atomic<uint64_t> copied_bytes = 0;
};

// Copies a tree with several threads. A file gets its name only once it is complete, and it then
// has its source's size and modification time. A file that has both already is not written again.
class TreeCopier {
 public:
  // Gets the error of each entry that fails, on any thread.
  using ErrorHandler = std::function<void(const Status&)>;

  TreeCopier(CopyOptions options, ErrorHandler on_error)
      : options_(options), on_error_(std::move(on_error)) {}

  // Blocks. It continues after the failure of an entry, unless the others would fail as well.
  // prepare_copy_path() describes the paths and `new_mode`.
  Status copy_tree(std::shared_ptr<TreeDirectory> source_base, const std::string& source_path,
                   TreeDirectory& target_base, const std::string& target_path, uint32_t new_mode);
  // These two are thread-safe. After stop_copy(), the temporary files are removed, except
  // those that can be resumed.
  void stop_copy(const Status& reason);
  const CopyProgress& get_progress() const { return progress_; }

 private:
  struct DirectoryPair;
  struct Entry;
  struct FileCopy;
  struct LinkedFile;
  using FileStep = void (TreeCopier::*)(const std::shared_ptr<FileCopy>&);
  using PartFunction = Status (*)(TreeFile&, TreeFile&, ByteRange);

  void copy_entry(Entry entry);
  Status copy_directory(const Entry& entry, const std::shared_ptr<TreeDirectory>& existing_target);
  Status check_not_target_root(TreeDirectory& source, const EntryStatus& status);
  void finish_directory(const DirectoryPair& directories);
  Status copy_link(const Entry& entry);
  // `path` is that of the source, for errors. `read_attributes` reads those of the source.
  Status copy_metadata(const std::string& path, EntryStatus source,
                       absl::FunctionRef<StatusOr<ExtendedAttributes>()> read_attributes,
                       TreeDirectory& directory, const std::string& target_name,
                       EntryStatus target);
  Status copy_file_metadata(FileCopy& copy, const std::string& target_name, EntryStatus target);

  // For a source with several names. Takes `entry` and returns true, unless it is the first.
  bool try_defer_link(Entry& entry);
  // `status` is the result of `entry`, the first name.
  void start_waiting_links(const Entry& entry, const Status& status);
  Status copy_hard_link(const Entry& entry, const LinkedFile& file);
  // Returns whether the existing target may stay the copy of `entry`, although its other names
  // share its metadata. After true, it stays the copy of no other source.
  bool try_claim_target(const Entry& entry, absl::FunctionRef<bool()> is_metadata_equal);
  static bool has_source_metadata(const FileCopy& copy);

  // The steps of a regular file. Each runs the next one, unless it has started jobs that do.
  void check_existing_file(const std::shared_ptr<FileCopy>& copy);
  void keep_existing_file(const std::shared_ptr<FileCopy>& copy);
  void write_file(const std::shared_ptr<FileCopy>& copy);
  void sync_file(const std::shared_ptr<FileCopy>& copy);
  void publish_file(const std::shared_ptr<FileCopy>& copy);
  // Applies `function` to each part that has data, and then runs `next_step`, also after an error.
  void process_parts(const std::shared_ptr<FileCopy>& copy, PartFunction function,
                     FileStep next_step);
  void run_part_job(const std::shared_ptr<FileCopy>& copy, PartFunction function,
                    FileStep next_step);
  // Replaces the new target by the entry's partial file, if that is possible.
  static Status resume_file(FileCopy& copy);
  // See TreeFile::guard_writes(). `target` belongs to `copy`, or is about to.
  static Status guard_writes(FileCopy& copy, TreeFile& target);
  static void record_progress(FileCopy& copy, std::unique_lock<std::mutex>& lock);

  void finish_entry(const Entry& entry, const Status& status);
  void report_failure(const std::string& path, const Status& status);

  CopyOptions options_;
  ErrorHandler on_error_;
  CopyProgress progress_;
  JobStack jobs_;
  InodeLocks target_locks_;
  std::shared_ptr<TreeDirectory> target_root_;
  uint64_t target_root_inode_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;  // Guards the members below.
  Status stop_reason_;
  uint64_t failure_count_ = 0;
  // By device, inode and modification time, since an inode number can be reused, until all names
  // have been found. `mutex_` also guards the values.
  std::map<std::tuple<uint64_t, uint64_t, Duration>, std::shared_ptr<LinkedFile>> linked_files_;
  // The devices and inodes of the targets with several names that try_claim_target() has kept.
  std::set<std::pair<uint64_t, uint64_t>> claimed_targets_;
};

}  // namespace ldfs::cli
