#pragma once

#include <optional>
#include <set>

#include "common/local_file.h"
#include "etcd/data_origin.h"

namespace ldfs::etcd {

// Returns whether `directory` has the identity file or a shard of a storage server.
bool has_server_files(const std::filesystem::path& directory);

// A manager's data directory: `state.json`, and a subdirectory for each etcd member. The current
// member's data is kept until a new member has caught up.
class DataDirectory {
 public:
  // Creates and locks the directory. Fails if it is in use or belongs to another manager.
  // Rebuilds a damaged or missing `state.json`, without the origin and the removed managers.
  static StatusOr<DataDirectory> open(const std::filesystem::path& path, ClusterId cluster_id,
                                      const std::string& name);

  // An etcd process inherits it, so that the directory stays locked until that process has exited.
  int get_lock_descriptor() const { return lock_.get(); }

  std::optional<std::filesystem::path> get_current_member() const;
  // Returns a path that does not exist.
  StatusOr<std::filesystem::path> prepare_next_member() const;
  // Makes the member at prepare_next_member() current, and deletes the previous one.
  Status commit_next_member(DataOrigin origin);
  Status delete_other_members() const;
  const DataOrigin& get_origin() const { return state_.origin; }
  Status set_origin(DataOrigin origin);

  const std::set<std::string>& get_removed_names() const { return state_.removed_managers; }
  Status set_removed(const std::string& name, bool is_removed);

  // Rewrites `state.json` if it differs from the state in memory.
  Status repair_state_file();

  struct State {
    uint32_t format = 3;
    ClusterId cluster_id = 0;
    std::string name;
    uint64_t member_number = 0;  // Of the current member; 0 if there is none.
    std::set<std::string> removed_managers;
    DataOrigin origin;  // Of the current member.
  };

 private:
  DataDirectory(std::filesystem::path path, FileDescriptor lock, State state)
      : path_(std::move(path)), lock_(std::move(lock)), state_(std::move(state)) {}

  std::filesystem::path get_member_path(uint64_t member_number) const;
  Status save_state(State state);

  std::filesystem::path path_;
  FileDescriptor lock_;
  State state_;
};

}  // namespace ldfs::etcd
