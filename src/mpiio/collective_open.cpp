#include "mpiio/collective_open.h"

#include <fcntl.h>
#include <sys/random.h>
#include <unistd.h>

#include <bit>
#include <climits>

#include "preload/mount_lookup.h"
#include "preload/mpi_backend.h"

namespace ldfs::mpiio {
namespace {

// What rank 0 broadcasts.
struct Announcement {
  bool is_on_mount = false;
  int error_class = MPI_SUCCESS;
  int access_mode = 0;
  int64_t initial_position = 0;
  uint64_t random_id = 0;
  size_t remainder_hash = 0;
  preload::OpenGrant grant;
};

int convert_access_mode(int access_mode) {
  const unsigned direction = access_mode & (MPI_MODE_RDONLY | MPI_MODE_WRONLY | MPI_MODE_RDWR);
  check_condition(std::has_single_bit(direction), MPI_ERR_AMODE);
  if (direction == MPI_MODE_WRONLY) return O_WRONLY | O_CLOEXEC;
  const bool is_read_only = direction == MPI_MODE_RDONLY;
  const int excluded_modes = is_read_only ? MPI_MODE_CREATE | MPI_MODE_EXCL : MPI_MODE_SEQUENTIAL;
  check_condition((access_mode & excluded_modes) == 0, MPI_ERR_AMODE);
  return (is_read_only ? O_RDONLY : O_RDWR) | O_CLOEXEC;
}

// The program may change its working directory while the file is open.
std::string make_absolute_path(const char* path) {
  std::array<char, PATH_MAX> directory;
  if (path[0] == '/' || !getcwd(directory.data(), directory.size())) return path;
  return std::string(directory.data()) + "/" + path;
}

// Prints nothing, since programs open files to test whether they exist.
FileDescriptor open_path(const char* path, int flags) {
  const int descriptor = open(path, flags, 0666);
  if (descriptor < 0) throw Error{convert_errno(errno)};
  return FileDescriptor(descriptor);
}

size_t hash_remainder(const preload::MountPath& path) {
  return std::hash<std::string_view>()(path.remainder.data());
}

void open_on_first_rank(const char* path, MountFile& file, Announcement& announcement) {
  const auto mount_path = preload::find_mount_path(file.path.c_str());
  // The user may lack permission for the directories above the working directory.
  announcement.is_on_mount = mount_path || preload::find_mount_path(path);
  if (!announcement.is_on_mount) return;
  const int access_mode = announcement.access_mode;
  int flags = convert_access_mode(access_mode);
  if ((access_mode & MPI_MODE_CREATE) != 0) {
    flags |= (access_mode & MPI_MODE_EXCL) != 0 ? O_CREAT | O_EXCL : O_CREAT;
  }
  file.descriptor = open_path(path, flags);
  // A symbolic link may lead out of the mount again.
  announcement.is_on_mount = preload::is_mount_descriptor(file.descriptor.get());
  if (!announcement.is_on_mount) {
    if ((flags & O_EXCL) != 0) unlink(path);
    return;
  }
  check_system_call(ioctl(file.descriptor.get(), preload::kGetOpenGrant, &announcement.grant) == 0,
                    "ioctl");
  if (mount_path) announcement.remainder_hash = hash_remainder(*mount_path);
  if ((access_mode & MPI_MODE_APPEND) != 0) announcement.initial_position = file.get_size();
  check_system_call(getentropy(&announcement.random_id, sizeof(announcement.random_id)) == 0,
                    "getentropy");
}

FileDescriptor open_on_other_rank(const char* path, const MountFile& file,
                                  const Announcement& announcement) {
  const int flags = convert_access_mode(announcement.access_mode);
  const auto mount_path = preload::find_mount_path(file.path.c_str());
  // Another name may be another file, although the standard forbids that.
  if (mount_path && hash_remainder(*mount_path) == announcement.remainder_hash) {
    const std::string grant_path =
        std::string(mount_path->mount_point.data()) + "/" + announcement.grant.name.data();
    FileDescriptor descriptor(open(grant_path.c_str(), flags));
    if (descriptor.is_open()) return descriptor;
  }
  return open_path(path, flags);
}

}  // namespace

std::optional<OpenedFile> open_collectively(MPI_Comm communicator, const char* name,
                                            int access_mode) {
  const char* const path = preload::remove_driver_prefix(name);
  MountFile file{.path = make_absolute_path(path)};
  int rank = 0;
  PMPI_Comm_rank(communicator, &rank);
  Announcement announcement{.access_mode = access_mode};
  // Programs remove the old file on any rank, and then create the new one without a barrier.
  check_result(PMPI_Barrier(communicator));
  if (rank == 0) {
    announcement.error_class = catch_error([&] { open_on_first_rank(path, file, announcement); });
  }
  MPI_Request request = MPI_REQUEST_NULL;
  check_result(
      PMPI_Ibcast(&announcement, sizeof(announcement), MPI_BYTE, 0, communicator, &request));
  wait_with_backoff(request);
  if (!announcement.is_on_mount) return std::nullopt;
  check_result(announcement.error_class);
  file.stripe_size = announcement.grant.stripe_size;

  auto duplicate = std::make_unique<Communicator>(communicator);
  duplicate->run_collectively([&] {
    check_condition(access_mode == announcement.access_mode, MPI_ERR_NOT_SAME);
    if (rank != 0) file.descriptor = open_on_other_rank(path, file, announcement);
  });
  std::string log_path = file.path.substr(0, file.path.rfind('/') + 1) + ".ldfs-shared-pointer-" +
                         std::to_string(announcement.random_id);
  return OpenedFile{.communicator = std::move(duplicate),
                    .file = std::move(file),
                    .access_mode = access_mode,

                    .initial_position = announcement.initial_position,
                    .pointer_log_path = std::move(log_path)};
}

}  // namespace ldfs::mpiio
