#pragma once

#include "simulation/swarm/overwrite_workload.h"
#include "simulation/swarm/race_workload.h"
#include "simulation/swarm/shared_file_workload.h"

namespace ldfs {

// Random writes, reads, truncates, unlinks and renames from the cluster's clients. A restarted
// client resumes its work.
class Workload {
 public:
  Workload(SimulatedCluster& cluster, const WorkloadOptions& options);
  Workload(const Workload&) = delete;
  Workload& operator=(const Workload&) = delete;
  // Kills the clients.
  ~Workload();

  // Runs the simulation until the initial files exist.
  Status create_files();
  // Runs the simulation until a write to the first file gets ENOSPC.
  Status fill_cluster();
  // False for a file that a failed or concurrent replacement has left behind.
  bool uses_path(const std::string& path) const {
    return std::ranges::count(slots_, path, &FileSlot::path) != 0 || shared_files_.uses_path(path);
  }
  bool is_replacing_file() const { return replacement_count_ > 0; }
  // While disabled, workers start no further burst.
  void set_enabled(bool is_enabled) {
    is_enabled_ = is_enabled;
    shared_files_.set_pauses_enabled(is_enabled);
    races_.set_faults_enabled(is_enabled);
  }

 private:
  // Only the worker that takes `inode` modifies `path`, so the target of each removal is known.
  struct FileSlot {
    std::string path;
    std::optional<InodeId> inode;
    // After its failed rename. A rename over `path` could then succeed without removing `inode`.
    bool may_have_moved = false;
  };

  Task<> run_worker(ClientNode& client);
  Task<> run_shared_file_calls(ClientNode& client);
  Task<> run_reader(ClientNode& client);
  void close_if_replaced(StatusOr<ClientFile>& file, const FileSlot& slot);
  Task<Status> replace_file(ClientNode& client, FileSlot& slot);
  Task<Status> run_call(ClientFile file);
  Task<Status> run_deep_list(ClientFile file, Duration timeout);
  ByteRange draw_range();
  std::vector<ByteRange> draw_list();
  std::vector<ByteRange> draw_deep_list();
  uint64_t draw_offset();
  Duration draw_timeout() { return ldfs::draw_timeout(random_, options_); }

  SimulatedCluster& cluster_;
  WorkloadOptions options_;
  SeededRandom random_;
  SharedFileWorkload shared_files_{cluster_, options_, random_};
  OverwriteWorkload overwrites_{cluster_, random_};
  RaceWorkload races_{cluster_, options_, random_};
  std::vector<FileSlot> slots_;
  uint64_t path_count_ = 0;
  size_t replacement_count_ = 0;  // In progress.
  bool is_enabled_ = false;
};

}  // namespace ldfs
