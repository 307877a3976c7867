#include "mpiio/collective_open.h"

#include <fcntl.h>
#include <sys/random.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <climits>
#include <cstdio>
#include <future>

#include "mpiio/background_thread.h"
#include "preload/mount_lookup.h"
#include "preload/mpi_backend.h"

namespace ldfs::mpiio {
namespace {

// A job that has only some ranks under `ldfs run` usually has its first or last rank there. The
// others warn later, so that one slow rank does not cause a line from every rank.
constexpr std::chrono::seconds kOuterRankWarningDelay{10};
constexpr std::chrono::seconds kInnerRankWarningDelay{120};

// What rank 0 broadcasts.
struct Announcement {
  bool is_on_mount = false;
  int error_class = MPI_SUCCESS;
  int access_mode = 0;
  int64_t initial_position = 0;
  uint64_t random_id = 0;
  size_t remainder_hash = 0;
  preload::OpenGrant grant;
  TagAssignment tags;
  preload::PathBuffer
      resolved_remainder{};  // The file's path below the mount point, without links.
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

// Returns the path that the kernel has for `descriptor`, which contains no symbolic links.
std::string get_resolved_path(const FileDescriptor& descriptor) {
  preload::PathBuffer path{};
  const std::string link_path = "/proc/self/fd/" + std::to_string(descriptor.get());
  return readlink(link_path.c_str(), path.data(), path.size() - 1) > 0 ? path.data() : "";
}

// The barrier is a blocking one, because Open MPI would match a nonblocking one with the messages
// of its own MPI_File_open.
void wait_for_other_ranks(MPI_Comm communicator, int rank, const char* path) {
  static std::atomic_flag has_warned;
  int rank_count = 0;
  PMPI_Comm_size(communicator, &rank_count);
  if (rank_count == 1) return;
  const std::chrono::seconds delay =
      rank == 0 || rank == rank_count - 1 ? kOuterRankWarningDelay : kInnerRankWarningDelay;
  std::promise<void> arrival;
  std::thread watchdog = start_background_thread([&, future = arrival.get_future()] {
    if (future.wait_for(delay) == std::future_status::ready || has_warned.test_and_set()) return;
    std::fprintf(stderr,
                 "ldfs: MPI_File_open of %s has waited %d s on rank %d for the other ranks. It "
                 "cannot return unless every rank was started under `ldfs run`.\n",
                 path, static_cast<int>(delay.count()), rank);
  });
  const int result = PMPI_Barrier(communicator);
  arrival.set_value();
  if (watchdog.joinable()) watchdog.join();
  check_result(result);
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
  const auto resolved_path = preload::find_mount_path(get_resolved_path(file.descriptor).c_str());
  if (mount_path && resolved_path) {
    announcement.remainder_hash = hash_remainder(*mount_path);
    announcement.resolved_remainder = resolved_path->remainder;
  }
  if ((access_mode & MPI_MODE_APPEND) != 0) announcement.initial_position = file.get_size();
  check_system_call(getentropy(&announcement.random_id, sizeof(announcement.random_id)) == 0,
                    "getentropy");
}

// Returns the resolved path.
std::string open_on_other_rank(const char* path, MountFile& file,
                               const Announcement& announcement) {
  const int flags = convert_access_mode(announcement.access_mode);
  const auto mount_path = preload::find_mount_path(file.path.c_str());
  // Another name may be another file, although the standard forbids that.
  if (mount_path && hash_remainder(*mount_path) == announcement.remainder_hash) {
    const std::string mount_point = mount_path->mount_point.data();
    const std::string grant_path = mount_point + "/" + announcement.grant.name.data();
    file.descriptor = FileDescriptor(open(grant_path.c_str(), flags));
    if (file.descriptor.is_open()) return mount_point + announcement.resolved_remainder.data();
  }
  file.descriptor = open_path(path, flags);
  if (!preload::is_mount_descriptor(file.descriptor.get())) {
    throw_with_message(MPI_ERR_BAD_FILE,
                       "the file is on an ldfs mount on rank 0, but not on this rank");
  }
  return get_resolved_path(file.descriptor);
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
  wait_for_other_ranks(communicator, rank, path);
  if (rank == 0) {
    announcement.error_class = catch_error([&] { open_on_first_rank(path, file, announcement); });
    if (announcement.is_on_mount) announcement.tags = assign_tags(communicator);
  }
  MPI_Request request = MPI_REQUEST_NULL;
  check_result(
      PMPI_Ibcast(&announcement, sizeof(announcement), MPI_BYTE, 0, communicator, &request));
  wait_with_backoff(request);
  if (!announcement.is_on_mount) return std::nullopt;
  check_result(announcement.error_class);
  file.stripe_size = announcement.grant.stripe_size;

  auto duplicate = std::make_unique<Communicator>(
      acquire_communicator(communicator, announcement.tags, announcement.random_id));
  std::string resolved_path;
  duplicate->run_collectively([&] {
    check_condition(access_mode == announcement.access_mode, MPI_ERR_NOT_SAME);
    resolved_path = rank == 0 ? get_resolved_path(file.descriptor)
                              : open_on_other_rank(path, file, announcement);
  });
  // The ranks' own names may be links in different directories.
  std::string log_path = resolved_path.substr(0, resolved_path.rfind('/') + 1) +
                         ".ldfs-shared-pointer-" + std::to_string(announcement.random_id);
  return OpenedFile{.communicator = std::move(duplicate),
                    .file = std::move(file),
                    .access_mode = access_mode,
                    .initial_position = announcement.initial_position,
                    .pointer_log_path = std::move(log_path)};
}

}  // namespace ldfs::mpiio
