#include "etcd/data_directory.h"

#include <nlohmann/json.hpp>

namespace ldfs::etcd {

namespace fs = std::filesystem;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DataDirectory::State, format, cluster_id, name, member_number,
                                   removed_managers)

namespace {

constexpr const char* kStateFileName = "state.json";
constexpr const char* kMemberPrefix = "etcd-";
// The etcd process of a killed manager takes a moment to exit.
constexpr Duration kLockTimeout = 5s;

StatusOr<DataDirectory::State> load_state(const fs::path& path,
                                          const DataDirectory::State& expected) {
  const StatusOr<std::string> text = read_local_file(path);
  if (get_errno(text.status()) == ENOENT) return expected;
  if (!text.ok()) return text.status();
  DataDirectory::State state;
  try {
    nlohmann::json::parse(*text).get_to(state);
  } catch (const nlohmann::json::exception& error) {
    return make_error(EINVAL, "{:?} is corrupt: {}", path.string(), error.what());
  }
  if (state.format != expected.format) {
    return make_error(EINVAL, "{:?} has the unknown format {}", path.string(), state.format);
  }
  if (state.cluster_id != expected.cluster_id) {
    return make_error(EINVAL, "{:?} belongs to another cluster", path.string());
  }
  if (state.name != expected.name) {
    return make_error(EINVAL, "{:?} belongs to the manager {:?}", path.string(), state.name);
  }
  return state;
}

}  // namespace

StatusOr<DataDirectory> DataDirectory::open(const fs::path& path, ClusterId cluster_id,
                                            const std::string& name) {
  LDFS_RETURN_IF_ERROR(create_private_directory(path));
  StatusOr<FileDescriptor> lock = lock_path(path, kLockTimeout);
  if (!lock.ok()) return lock.status();
  StatusOr<State> state =
      load_state(path / kStateFileName, {.cluster_id = cluster_id, .name = name});
  if (!state.ok()) return state.status();
  return DataDirectory(path, std::move(*lock), std::move(*state));
}

std::optional<fs::path> DataDirectory::get_current_member() const {
  if (state_.member_number == 0) return std::nullopt;
  return get_member_path(state_.member_number);
}

StatusOr<fs::path> DataDirectory::prepare_next_member() const {
  LDFS_RETURN_IF_ERROR(delete_other_members());
  return get_member_path(state_.member_number + 1);
}

Status DataDirectory::commit_next_member() {
  State state = state_;
  // etcd does not sync the directories that it creates above its log.
  LDFS_RETURN_IF_ERROR(sync_path(get_member_path(++state.member_number)));
  LDFS_RETURN_IF_ERROR(sync_path(get_member_path(state.member_number) / "member" / "snap"));
  LDFS_RETURN_IF_ERROR(save_state(std::move(state)));
  return delete_other_members();
}

Status DataDirectory::set_removed(const std::string& name, bool is_removed) {
  if (state_.removed_managers.contains(name) == is_removed) return OkStatus();
  State state = state_;
  if (is_removed) {
    state.removed_managers.insert(name);
  } else {
    state.removed_managers.erase(name);
  }
  return save_state(std::move(state));
}

fs::path DataDirectory::get_member_path(uint64_t member_number) const {
  return path_ / fmt::format("{}{}", kMemberPrefix, member_number);
}

Status DataDirectory::delete_other_members() const {
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(path_, error)) {
    if (path.filename().string().starts_with(kMemberPrefix) && path != get_current_member()) {
      fs::remove_all(path, error);
    }
    if (error) break;
  }
  if (!error) return OkStatus();
  return make_error(error.value(), "clean {:?}: {}", path_.string(), error.message());
}

Status DataDirectory::save_state(State state) {
  LDFS_RETURN_IF_ERROR(
      write_private_file(path_ / kStateFileName, nlohmann::json(state).dump() + "\n"));
  state_ = std::move(state);
  return OkStatus();
}

}  // namespace ldfs::etcd
