#include "etcd/member_files.h"

#include "common/checksum.h"
#include "common/local_file.h"
#include "etcd/protobuf_fields.h"
#include "etcd/record_format.h"

namespace ldfs::etcd {
namespace {

namespace fs = std::filesystem;

// Field numbers of snappb.Snapshot.
constexpr uint32_t kSnapshotChecksum = 1;
constexpr uint32_t kSnapshotData = 2;

bool has_valid_checksum(const std::string& snapshot) {
  try {
    const protozero::pbf_reader message(snapshot);
    const protozero::data_view data = get_bytes(message, kSnapshotData);
    return !data.empty() &&
           compute_crc32c({data.data(), data.size()}) == get_integer(message, kSnapshotChecksum);
  } catch (const protozero::exception&) {
    return false;
  }
}

Status copy_directory(const fs::path& source, const fs::path& destination) {
  LDFS_RETURN_IF_ERROR(create_private_directory(destination));
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(source, error)) {
    if (path.extension() == ".tmp") continue;  // Preallocated for the log.
    if (!fs::copy_file(path, destination / path.filename(), error)) break;
  }
  if (!error) return OkStatus();
  const bool is_damage = error.value() == ENOENT || error.value() == EIO;
  return make_error(is_damage ? kDamageErrno : error.value(), "copy {:?} to {:?}: {}",
                    source.string(), destination.string(), error.message());
}

}  // namespace

fs::path get_database_path(const fs::path& member_directory) {
  return member_directory / "member/snap/db";
}

DatabaseActivity read_database_activity(const fs::path& member_directory) {
  DatabaseActivity activity;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(member_directory / "member/snap", error)) {
    activity.change_time = std::max(activity.change_time, entry.last_write_time(error));
    if (const uint64_t size = entry.file_size(error); !error) activity.byte_count += size;
  }
  return activity;
}

Status verify_snapshot_file(const fs::path& member_directory, LogPosition position) {
  if (position.index == 0) return OkStatus();
  const fs::path path = member_directory / "member/snap" /
                        fmt::format("{:016x}-{:016x}.snap", position.term, position.index);
  const StatusOr<std::string> snapshot = read_local_file(path);
  if (!snapshot.ok() || has_valid_checksum(*snapshot)) return snapshot.status();
  return make_error(kDamageErrno, "{:?} has a wrong checksum", path.string());
}

Status copy_member_files(const fs::path& source, const fs::path& destination) {
  LDFS_RETURN_IF_ERROR(create_private_directory(destination));
  LDFS_RETURN_IF_ERROR(copy_directory(source / "member/snap", destination / "member/snap"));
  return copy_directory(source / "member/wal", destination / "member/wal");
}

}  // namespace ldfs::etcd
