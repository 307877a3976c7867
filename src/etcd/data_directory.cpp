#include "etcd/data_directory.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/checksum.h"
#include "common/log.h"

namespace ldfs::etcd {

namespace fs = std::filesystem;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DataOrigin, start_id, ballot, is_confirmed, confirmed_end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DataDirectory::State, format, cluster_id, name, member_number,
                                   removed_managers, origin)

namespace {

constexpr const char* kStateFileName = "state.json";
constexpr std::string_view kMemberPrefix = "etcd-";
// The etcd process of a killed manager takes a moment to exit.
constexpr Duration kLockTimeout = 5s;

std::string format_state(const DataDirectory::State& state) {
  nlohmann::json object(state);
  object["checksum"] = compute_crc32c(nlohmann::json(state).dump());
  return object.dump() + "\n";
}

// Returns nothing if `text` is damaged. Format 1 has no checksum.
std::optional<DataDirectory::State> parse_state(const std::string& text) {
  try {
    nlohmann::json object = nlohmann::json::parse(text);
    const nlohmann::json checksum = object["checksum"];
    object.erase("checksum");
    if (checksum.is_null() ? object.at("format") != 1 : checksum != compute_crc32c(object.dump())) {
      return std::nullopt;
    }
    const uint32_t format = object.at("format");
    if (format > DataDirectory::State().format) return DataDirectory::State{.format = format};
    if (format < 3) object["origin"] = DataOrigin();
    return object.get<DataDirectory::State>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::optional<uint64_t> parse_member_number(const fs::path& path) {
  const std::string name = path.filename();
  uint64_t number = 0;
  const bool is_member = name.starts_with(kMemberPrefix) &&
                         absl::SimpleAtoi(name.substr(kMemberPrefix.size()), &number);
  return is_member ? std::optional(number) : std::nullopt;
}

// Of two members, the later one has not voted yet. Returns 0 if there is none.
uint64_t find_first_member_number(const fs::path& directory) {
  std::set<uint64_t> numbers;
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(directory, error)) {
    if (const auto number = parse_member_number(path)) numbers.insert(*number);
  }
  return numbers.empty() ? 0 : *numbers.begin();
}

StatusOr<DataDirectory::State> load_state(const fs::path& path, DataDirectory::State expected) {
  const StatusOr<std::string> text = read_local_file(path);
  const int error_number = get_errno(text.status());
  if (!text.ok() && error_number != ENOENT && error_number != EIO) return text.status();
  std::optional<DataDirectory::State> parsed = parse_state(text.value_or(""));
  if (!parsed) {
    // The checksums of the member's records cover the cluster id.
    expected.member_number = find_first_member_number(path.parent_path());
    if (error_number != ENOENT || expected.member_number != 0) {
      log_error("{:?} is damaged or missing, and is rebuilt", path.string());
    }
    return expected;
  }
  DataDirectory::State& state = *parsed;
  if (state.format > expected.format) {
    return make_error(EINVAL, "{:?} has the unknown format {}", path.string(), state.format);
  }
  if (state.cluster_id != expected.cluster_id) {
    return make_error(EINVAL, "{:?} belongs to another cluster", path.string());
  }
  if (state.name != expected.name) {
    return make_error(EINVAL, "{:?} belongs to the manager {:?}", path.string(), state.name);
  }
  state.format = expected.format;
  return state;
}

}  // namespace

bool has_server_files(const fs::path& directory) {
  std::error_code error;
  return std::ranges::any_of(fs::directory_iterator(directory, error), [](const fs::path& path) {
    const std::string name = path.filename();
    return name == "identity" || name.starts_with("shard-");
  });
}

StatusOr<DataDirectory> DataDirectory::open(const fs::path& path, ClusterId cluster_id,
                                            const std::string& name) {
  if (has_server_files(path) && find_first_member_number(path) == 0)
    return make_error(EINVAL, "the data directory {:?} belongs to a server", path.string());
  LDFS_RETURN_IF_ERROR(create_private_directory(path));
  StatusOr<FileDescriptor> lock = lock_path(path, kLockTimeout);
  if (!lock.ok()) return lock.status();
  StatusOr<State> state =
      load_state(path / kStateFileName, {.cluster_id = cluster_id, .name = name});
  if (!state.ok()) return state.status();
  // From here on an older release refuses the directory. A full disk has no space for a rewrite.
  const std::string text = format_state(*state);
  const bool is_current = read_local_file(path / kStateFileName).value_or("") == text;
  LDFS_RETURN_IF_ERROR(is_current ? sync_path(path)
                                  : write_private_file(path / kStateFileName, text));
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

Status DataDirectory::commit_next_member(DataOrigin origin) {
  State state = state_;
  state.origin = origin;
  // etcd syncs neither copied files nor the directories that it creates above its log.
  const fs::path member_path = get_member_path(++state.member_number);
  LDFS_RETURN_IF_ERROR(sync_path(member_path));
  std::error_code error;
  for (const fs::path& path : fs::recursive_directory_iterator(member_path, error)) {
    // etcd may delete a file meanwhile.
    if (Status status = sync_path(path); !status.ok() && get_errno(status) != ENOENT) return status;
  }
  if (error)
    return make_error(error.value(), "list {:?}: {}", member_path.string(), error.message());
  LDFS_RETURN_IF_ERROR(save_state(std::move(state)));
  return delete_other_members();
}

Status DataDirectory::set_origin(DataOrigin origin) {
  if (origin == state_.origin) return OkStatus();
  State state = state_;
  state.origin = origin;
  return save_state(std::move(state));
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

Status DataDirectory::repair_state_file() {
  const fs::path path = path_ / kStateFileName;
  if (read_local_file(path).value_or("") == format_state(state_)) return OkStatus();
  log_error("{:?} is damaged or missing, and is rewritten", path.string());
  return save_state(state_);
}

fs::path DataDirectory::get_member_path(uint64_t member_number) const {
  return path_ / fmt::format("{}{}", kMemberPrefix, member_number);
}

Status DataDirectory::delete_other_members() const {
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(path_, error)) {
    if (parse_member_number(path) && path != get_current_member()) {
      fs::remove_all(path, error);
    }
    if (error) break;
  }
  if (!error) return OkStatus();
  return make_error(error.value(), "clean {:?}: {}", path_.string(), error.message());
}

Status DataDirectory::save_state(State state) {
  LDFS_RETURN_IF_ERROR(write_private_file(path_ / kStateFileName, format_state(state)));
  state_ = std::move(state);
  return OkStatus();
}

}  // namespace ldfs::etcd
