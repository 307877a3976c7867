#include "preload/shared_region.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "common/file_descriptor.h"
#include "common/thread_cancellation.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"
#include "preload/region_mapping.h"

namespace ldfs::preload {
namespace {

constexpr const char* kFallbackWarning =
    "this process shares no memory with its mount, so its I/O goes through the kernel, and MPI-IO "
    "is 10 to 200 times slower";

// The functions that return a region return null after a failure, with errno set.

char* map_region(const FileDescriptor& memory) {
  char* const region = map_aligned_region(memory.get());
  if (!region) return nullptr;
  madvise(region, kRegionSize, MADV_DONTFORK);
  madvise(region, kRegionSize, MADV_DONTDUMP);
  return region;
}

char* offer_region(int descriptor, RegionToken& token) {
  // ftruncate() would raise SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < kRegionSize) {
    errno = EFBIG;
    return nullptr;
  }
  const FileDescriptor memory(memfd_create("ldfs-preload", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory.is_open() || syscall(SYS_ftruncate, memory.get(), kRegionSize) != 0 ||
      fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0 ||
      getentropy(token.data(), sizeof(token)) != 0) {
    return nullptr;
  }
  char* const region = map_region(memory);
  if (!region) return nullptr;
  std::memcpy(region, token.data(), sizeof(token));
  const RegionOffer offer{token, memory.get()};
  if (TEMP_FAILURE_RETRY(ioctl(descriptor, kAttach, &offer)) == 0) return region;
  munmap(region, kRegionSize);
  return nullptr;
}

char* receive_region(int descriptor, RegionToken& token) {
  Endpoint endpoint;
  if (ioctl(descriptor, kGetEndpoint, &endpoint) != 0) return nullptr;
  const FileDescriptor connection(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const auto* address = reinterpret_cast<const sockaddr*>(&endpoint.address);
  if (!connection.is_open() ||
      TEMP_FAILURE_RETRY(connect(connection.get(), address, sizeof(sockaddr_un))) != 0) {
    return nullptr;
  }
  AttachMessage message(token);
  const ssize_t size =
      TEMP_FAILURE_RETRY(recvmsg(connection.get(), message.get_header(), MSG_CMSG_CLOEXEC));
  const cmsghdr* control = CMSG_FIRSTHDR(message.get_header());
  if (size != sizeof(token) || !control) {
    if (size >= 0) errno = ECONNRESET;
    return nullptr;
  }
  int memory = -1;
  std::memcpy(&memory, CMSG_DATA(control), sizeof(memory));
  return map_region(FileDescriptor(memory));
}

// Returns the mount's greeting, or nothing with errno set.
std::optional<Greeting> exchange_greetings(int descriptor) {
  Greeting greeting{kSupportedVersions, {LDFS_VERSION}};
  if (ioctl(descriptor, kNegotiate, &greeting) >= 0) return greeting;
  // Mounts before version 5 lack that command.
  Endpoint endpoint;
  if (errno != ENOTTY || ioctl(descriptor, kGetEndpoint, &endpoint) != 0) return std::nullopt;
  return Greeting{{1, 4}, {"0.4.0 or older"}};
}

}  // namespace

std::optional<char*> attach_to_mount(int descriptor, RegionToken& token) {
  const ThreadCancellationGuard guard;
  const std::optional<Greeting> mount = exchange_greetings(descriptor);
  if (!mount) {
    const int error_number = errno;
    if (error_number == ENOTTY || !is_mount_descriptor(descriptor)) return std::nullopt;
    // After the other errors, the mount has died, and the call fails too.
    if (error_number == EACCES) print_message("%s: the mount is another user's", kFallbackWarning);
    return nullptr;
  }
  const uint32_t version = select_version(kSupportedVersions, mount->versions);
  if (version == 0) {
    print_message(
        "%s: libldfs_preload.so of ldfs %s has the protocol versions %u to %u, and the mount %u to "
        "%u. Install the client of ldfs %.32s, as on the mount's host, and use its `ldfs run`.",
        kFallbackWarning, LDFS_VERSION, kSupportedVersions.min_version,
        kSupportedVersions.max_version, mount->versions.min_version, mount->versions.max_version,
        mount->release.data());
    return nullptr;
  }
  if (char* const region = offer_region(descriptor, token)) return region;
  const int offer_error = errno;
  if (char* const region = receive_region(descriptor, token)) return region;
  print_message(
      "%s: the mount cannot map the process's memory (%s), and its socket gives none (%s). Run the "
      "mount as root in the host's pid namespace.",
      kFallbackWarning, std::strerror(offer_error), std::strerror(errno));
  return nullptr;
}

}  // namespace ldfs::preload
