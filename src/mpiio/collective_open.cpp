#include "mpiio/collective_open.h"

#include <fcntl.h>
#include <sys/random.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <chrono>
#include <climits>
#include <future>

#include "common/pointer_log_name.h"
#include "mpiio/background_thread.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"
#include "preload/mpi_backend.h"

namespace ldfs::mpiio {
namespace {

// A job that has only some ranks under `ldfs run` usually has its first or last rank there. The
// others warn later, so that one slow rank does not cause a line from every rank.
constexpr std::chrono::seconds kOuterRankWarningDelay{10};
constexpr std::chrono::seconds kInnerRankWarningDelay{120};

// An internal error class, which outranks all others in a reduction: a rank has opened another
// inode than rank 0.
constexpr int kInodeMismatch = INT_MAX;
constexpr int kMaxOpenAttemptCount = 32;

// What rank 0 broadcasts.
struct Announcement {
  bool is_on_mount = false;
  int error_class = MPI_SUCCESS;
  int access_mode = 0;
  int64_t initial_position = 0;
  uint64_t random_id = 0;
  uint64_t log_number = 0;
  size_t remainder_hash = 0;
  preload::OpenGrant grant;
  TagAssignment tags;
  FileIdentity identity;
  uint64_t directory_inode = 0;
  int log_error_class = MPI_SUCCESS;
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

// The result must not be opened: getcwd() is stale after another node has renamed a directory.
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

FileDescriptor open_grant(const preload::MountPath& path, const preload::OpenGrant& grant,
                          int flags) {
  const std::string grant_path = std::string(path.mount_point.data()) + "/" + grant.name.data();
  return FileDescriptor(open(grant_path.c_str(), flags));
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
    preload::print_message(
        "MPI_File_open of %s has waited %d s on rank %d for the other ranks. It "
        "cannot return unless every rank was started under `ldfs run`.",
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
  if (mount_path) announcement.remainder_hash = hash_remainder(*mount_path);
  announcement.identity = get_file_identity(file.descriptor);
  if ((access_mode & MPI_MODE_APPEND) != 0) announcement.initial_position = file.get_size();
  check_system_call(getentropy(&announcement.random_id, sizeof(announcement.random_id)) == 0,
                    "getentropy");
}

void open_on_other_rank(const char* path, MountFile& file, const Announcement& announcement) {
  const int flags = convert_access_mode(announcement.access_mode);
  const auto mount_path = preload::find_mount_path(file.path.c_str());
  // Another name may be another file, although the standard forbids that.
  if (mount_path && hash_remainder(*mount_path) == announcement.remainder_hash) {
    file.descriptor = open_grant(*mount_path, announcement.grant, flags);
    if (file.descriptor.is_open()) return;
  }
  file.descriptor = open_path(path, flags);
  if (!preload::is_mount_descriptor(file.descriptor.get())) {
    throw_with_message(MPI_ERR_BAD_FILE,
                       "the file is on an ldfs mount on rank 0, but not on this rank");
  }
  check_condition(get_file_identity(file.descriptor).inode == announcement.identity.inode,
                  kInodeMismatch);
}

std::string get_log_name(const Announcement& announcement) {
  return std::string(kPointerLogPrefix) + std::to_string(announcement.log_number) + "-" +
         std::to_string(announcement.random_id);
}

void prepare_log_on_first_rank(const char* path, Announcement& announcement, PointerLog& log) {
  auto directory = open_target_entry(path).directory;
  const FileIdentity identity = get_file_identity(*directory);
  // The file itself may be a bind mount, in a directory that other nodes do not share.
  if (identity.device != announcement.identity.device) {
    throw_with_message(
        MPI_ERR_UNSUPPORTED_OPERATION,
        "the shared file pointer needs the file's directory to be on its ldfs mount");
  }
  announcement.directory_inode = identity.inode;
  announcement.log_number =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
  log = PointerLog({std::move(directory), get_log_name(announcement)});
}

void prepare_log_on_other_rank(const char* path, const Announcement& announcement,
                               PointerLog& log) {
  SavedError{announcement.log_error_class, "rank 0 could not create the shared pointer's file"}
      .rethrow();
  auto directory = open_target_entry(path).directory;
  if (get_file_identity(*directory).inode != announcement.directory_inode) {
    throw_with_message(
        MPI_ERR_UNSUPPORTED_OPERATION,
        "the shared file pointer needs the file's directory to be the same on all ranks");
  }
  log = PointerLog({std::move(directory), get_log_name(announcement)});
}

// Collective. Either all ranks can use the log or none can.
void finish_log(const Communicator& communicator, PointerLog& log, SavedError error) {
  const int error_class =
      catch_error([&] { communicator.run_collectively([&] { check_result(error.error_class); }); });
  if (error.error_class == MPI_SUCCESS)
    error = {error_class, "another rank could not open the shared pointer's file"};
  if (error_class != MPI_SUCCESS) log.disable(std::move(error));
}

std::optional<OpenedFile> attempt_open(MPI_Comm communicator, const char* path, int access_mode) {
  MountFile file{.path = make_absolute_path(path)};
  int rank = 0;
  PMPI_Comm_rank(communicator, &rank);
  Announcement announcement{.access_mode = access_mode};
  // Programs remove the old file on any rank, and then create the new one without a barrier.
  wait_for_other_ranks(communicator, rank, path);
  std::optional<DirectoryEntry> entry_to_delete;
  PointerLog log;
  SavedError log_error;
  if (rank == 0) {
    announcement.error_class = catch_error([&] {
      open_on_first_rank(path, file, announcement);
      if (!announcement.is_on_mount) return;
      if ((access_mode & MPI_MODE_DELETE_ON_CLOSE) != 0) entry_to_delete = open_entry(path);
      int rank_count = 0;
      PMPI_Comm_size(communicator, &rank_count);
      if (rank_count == 1) return;
      log_error = save_error([&] { prepare_log_on_first_rank(path, announcement, log); });
      announcement.log_error_class = log_error.error_class;
    });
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
  const SavedError error = save_error([&] {
    duplicate->run_collectively([&] {
      check_condition(access_mode == announcement.access_mode, MPI_ERR_NOT_SAME);
      if (rank == 0) return;
      open_on_other_rank(path, file, announcement);
      log_error = save_error([&] { prepare_log_on_other_rank(path, announcement, log); });
    });
  });
  finish_log(*duplicate, log, std::move(log_error));
  error.rethrow();
  return OpenedFile{.communicator = std::move(duplicate),
                    .file = std::move(file),
                    .access_mode = access_mode,
                    .initial_position = announcement.initial_position,
                    .pointer_log = std::move(log),
                    .identity = announcement.identity,
                    .entry_to_delete = std::move(entry_to_delete)};
}

}  // namespace

std::optional<OpenedFile> open_collectively(MPI_Comm communicator, const char* name,
                                            int access_mode) {
  // Another client may replace the file between the opens of two ranks.
  for (int attempt_count = 0; attempt_count < kMaxOpenAttemptCount; ++attempt_count) {
    try {
      return attempt_open(communicator, preload::remove_driver_prefix(name), access_mode);
    } catch (const Error& error) {
      if (error.error_class != kInodeMismatch) throw;
      take_message();
    }
  }
  throw_with_message(MPI_ERR_NOT_SAME, "the ranks' paths do not resolve to the same file");
}

}  // namespace ldfs::mpiio
