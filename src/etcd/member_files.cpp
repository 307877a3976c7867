#include "etcd/member_files.h"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <unistd.h>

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
// etcd preallocates two log files of 64 MB.
constexpr uint64_t kLogReserveBytes = 128 * kMiB;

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

// fs::copy_file reports a full file system as EIO.
Status copy_contents(const fs::path& source, const fs::path& destination) {
  const StatusOr<FileDescriptor> input = open_local_file(source, O_RDONLY);
  LDFS_RETURN_IF_ERROR(input.status());
  const StatusOr<FileDescriptor> output = open_local_file(destination, O_WRONLY | O_CREAT | O_EXCL);
  LDFS_RETURN_IF_ERROR(output.status());
  while (const ssize_t size = sendfile(output->get(), input->get(), nullptr, kGiB)) {
    if (size < 0 && errno != EINTR)
      return make_system_error(fmt::format("copy {:?}", source.string()));
  }
  return OkStatus();
}

Status copy_directory(const fs::path& source, const fs::path& destination) {
  LDFS_RETURN_IF_ERROR(create_private_directory(destination));
  std::error_code error;
  Status status;
  for (const fs::path& path : fs::directory_iterator(source, error)) {
    if (path.extension() == ".tmp") continue;  // Preallocated for the log.
    status = copy_contents(path, destination / path.filename());
    if (!status.ok()) break;
  }
  if (error) status = make_error(error.value(), "list {:?}: {}", source.string(), error.message());
  const bool is_damage = get_errno(status) == ENOENT || get_errno(status) == EIO;
  return is_damage ? make_status(kDamageErrno, get_message(status)) : status;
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

Status check_free_space(const fs::path& member_directory) {
  const fs::path path = member_directory.parent_path() / "etcd-space-probe";
  const StatusOr<FileDescriptor> file = open_local_file(path, O_WRONLY | O_CREAT);
  LDFS_RETURN_IF_ERROR(file.status());
  unlink(path.c_str());
  const uint64_t size = kLogReserveBytes + read_database_activity(member_directory).byte_count;
  const int error_number = posix_fallocate(file->get(), 0, static_cast<off_t>(size));
  if (error_number != ENOSPC && error_number != EDQUOT) return OkStatus();
  return make_error(error_number, "less than {} MiB are free", size / kMiB);
}

Status copy_member_files(const fs::path& source, const fs::path& destination) {
  LDFS_RETURN_IF_ERROR(create_private_directory(destination));
  LDFS_RETURN_IF_ERROR(copy_directory(source / "member/snap", destination / "member/snap"));
  return copy_directory(source / "member/wal", destination / "member/wal");
}

}  // namespace ldfs::etcd
