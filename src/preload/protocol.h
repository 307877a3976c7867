// The interface between libldfs_preload.so and the mount process.
//
// A process attaches once to each mount: it agrees on a version with kNegotiate, and shares a
// memory region with kAttach. If the mount may not open the process's descriptors, the process
// receives a region from the socket of kGetEndpoint instead, which only the mount's network
// namespace reaches.
//
// Each transfer is then one kTransfer ioctl on the application's own descriptor, with the data in
// the region. So the kernel resolves the descriptor and enforces its access mode, and neither side
// tracks descriptors. A call that exceeds its slot is a series of kAdvanceWindow ioctls.
//
// The argument of an ioctl can gain fields at its end, for which 0 means the former behaviour. The
// mount ignores the size in a command: it takes missing fields for 0, and answers unknown ones with
// 0. A field or command that the other side must not ignore needs a new version.
#pragma once

#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>

namespace ldfs::preload {

struct VersionRange {
  uint32_t min_version = 0;
  uint32_t max_version = 0;
};

// Release 0.4.0 has version 4. Version 5 adds kNegotiate, kAttach, kAnnounceWrite and kFinishWrite.
inline constexpr VersionRange kSupportedVersions{4, 5};

// Returns the highest version in both ranges, or 0.
constexpr uint32_t select_version(VersionRange first, VersionRange second) {
  const uint32_t version = std::min(first.max_version, second.max_version);
  return version >= std::max(first.min_version, second.min_version) ? version : 0;
}

// The library's as input, and the mount's as output.
struct Greeting {
  VersionRange versions;
  std::array<char, 32> release{};  // Such as "0.5.0", with a final zero byte.
};

// Returns the result of select_version().
inline constexpr unsigned kNegotiate = _IOWR(0xd7, 0x72, Greeting);

// Identifies the layout of the socket's regions. Its bytes spell "ldfspre4".
inline constexpr uint64_t kProtocolId = 0x346572707366646c;

// A region has one slot for each concurrent call. Only the pages that are used take memory.
inline constexpr size_t kSlotSize = size_t{8} << 20U;
inline constexpr size_t kSlotCount = 32;
// A window also has room for the tables of transfers that have kSlotSize bytes of data.
inline constexpr size_t kWindowSize = kSlotSize + size_t{64} * 1024;
// Each slot ends with its WindowControl.
inline constexpr size_t kSlotStride = kWindowSize + 4096;
inline constexpr size_t kRegionSize = kSlotStride * kSlotCount;

// Random and secret, since it gives access to a region.
using RegionToken = std::array<uint64_t, 2>;

// `descriptor` is a memfd of kRegionSize bytes with F_SEAL_SHRINK, which starts with `token`.
struct RegionOffer {
  RegionToken token{};
  int64_t descriptor = -1;
};

// The mount opens the caller's descriptor through /proc, which no namespace of the caller hides.
inline constexpr unsigned kAttach = _IOW(0xd7, 0x73, RegionOffer);

struct Endpoint {
  uint64_t protocol_id = 0;
  sockaddr_un address{};  // Of a SOCK_SEQPACKET socket. The whole struct is the name.
};

enum class Operation : uint32_t { kRead, kWrite };  // NOLINT(performance-enum-size): no padding.

struct ListRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// Bounds the time for which one transfer occupies the mount's event loop.
inline constexpr size_t kMaxTransferRanges = 65'536;

// A write at this offset or above appends.
inline constexpr uint64_t kAppendOffset = uint64_t{1} << 63U;

struct Transfer {
  RegionToken token{};
  uint64_t offset = 0;
  // What is left of the call. The slot holds at most kSlotSize bytes of it.
  uint64_t remaining_length = 0;
  uint32_t slot_index = 0;
  Operation operation{};
  // If not 0, the slot holds this many ListRange and then their bytes, and `offset` and
  // `remaining_length` are unused. A read shortens the ranges that pass the end of the file.
  uint64_t range_count = 0;
  uint32_t flags = 0;
  uint32_t checksum = 0;
  uint64_t inode = 0;  // Of the descriptor at the start of the call.
};

// `checksum` is the CRC32C of all bytes of a write. The servers verify it.
inline constexpr uint32_t kHasChecksum = 1U << 0U;
// The mount may verify the bytes of a read last, and then fails with EBADMSG if they are corrupt.
// The process repeats the transfer without this flag.
inline constexpr uint32_t kMayDeferVerification = 1U << 1U;

inline constexpr unsigned kGetEndpoint = _IOR(0xd7, 0x6c, Endpoint);
// Returns the byte count, as pread and pwrite do. A call that exceeds the slot is cut at a stripe
// boundary, so that its pieces stay atomic, and the result then also has kIsIncomplete set. Fails
// with ENXIO if the token is unknown, and with EXDEV if the descriptor now has another inode.
inline constexpr unsigned kTransfer = _IOW(0xd7, 0x6d, Transfer);
inline constexpr size_t kIsIncomplete = size_t{1} << 30U;

inline constexpr size_t kMaxWindowTransfers = 128;
using TransferSet = std::bitset<kMaxWindowTransfers>;

// A list as in Transfer, at `position` in the slot.
struct WindowTransfer {
  uint32_t position = 0;
  uint32_t range_count = 0;
};

struct WindowControl {
  // Robust, and held by the calling thread, which can die while its transfers are running.
  pthread_mutex_t owner_mutex;
  std::array<WindowTransfer, kMaxWindowTransfers> transfers;
  // The fields below also apply to kTransfer. This one has bit N - 1 if the library has blocked
  // signal N for this call, so that the kernel does not report it to the mount.
  uint64_t deferred_signals;
  // The mount raises it to the end of each write. A failure of a window resets it to 0.
  uint64_t written_end_offset;
  // Changes with each call. All parts of a write count from the start of its first part.
  uint64_t call_number;
  // The call is a series of kTransfer ioctls or of windows, whose ranges may overlap.
  uint8_t is_split_call;
};
static_assert(sizeof(WindowControl) <= kSlotStride - kWindowSize);

inline WindowControl& get_window_control(char* slot) {
  return *reinterpret_cast<WindowControl*>(slot + kWindowSize);
}

struct WindowStep {
  RegionToken token{};
  uint32_t slot_index = 0;
  Operation operation{};
  uint64_t inode = 0;   // As in Transfer.
  TransferSet started;  // With those that are running, they have at most kMaxTransferRanges ranges.
  uint64_t min_finished_count = 0;
};

struct WindowProgress {
  TransferSet finished;  // Since the last step.
  uint32_t stripe_size = 0;
  int32_t error_number = 0;  // If it is not 0, the call has failed, and no transfer is running.
};

struct WindowMessage {
  WindowStep step;          // Input.
  WindowProgress progress;  // Output.
};

// Starts transfers, and returns once `min_finished_count` or all of the slot's have finished. The
// others keep running, in any order, each with its own timeout. EINTR has cancelled them all.
inline constexpr unsigned kAdvanceWindow = _IOWR(0xd7, 0x69, WindowMessage);

// A name under which the caller's other ranks open the same file; see fuse/open_grants.h.
struct OpenGrant {
  uint32_t stripe_size = 0;
  std::array<char, 508> name{};
};

inline constexpr unsigned kGetOpenGrant = _IOR(0xd7, 0x6e, OpenGrant);

// The kernel splits a long read into several requests, and returns a short count if a later one
// fails. This tells that from the end of the file, for the calling thread's last short read.
struct ReadFailure {
  uint64_t offset = 0;       // Of the request that failed.
  int64_t error_number = 0;  // 0 if the read reached the end of the file.
};

inline constexpr unsigned kGetReadFailure = _IOR(0xd7, 0x6a, ReadFailure);

// Returns 1, once, if the mount has refused the calling thread's last write through the kernel with
// EINTR because it could have been an append, and otherwise 0.
inline constexpr unsigned kTakeWriteRefusal = _IO(0xd7, 0x6b);

// The calling thread's next close of this description releases no fcntl lock.
inline constexpr unsigned kAnnounceDuplicateClose = _IO(0xd7, 0x6f);

// Precedes a write() through the kernel that does not append. A mount that cannot trace the caller
// learns from it where the call ends, and so keeps the pieces whole that the kernel splits.
struct WriteAnnouncement {
  uint64_t length = 0;
  std::array<char, 32> prefix{};  // The first bytes, which identify the call's first request.
};

// Returns 1 if the mount uses the announcement. A short count then needs kFinishWrite.
inline constexpr unsigned kAnnounceWrite = _IOW(0xd7, 0x70, WriteAnnouncement);

struct WriteResult {
  uint64_t lost_length = 0;  // The kernel's count and file offset are too large by this.
  int64_t error_number = 0;  // Of the write of those bytes, or 0 if it was cancelled.
};

inline constexpr unsigned kFinishWrite = _IOR(0xd7, 0x71, WriteResult);

// The message with which the mount process answers a connection to its socket.
class AttachMessage {
 public:
  explicit AttachMessage(RegionToken& token) : vector_{token.data(), sizeof(token)} {}
  AttachMessage(const AttachMessage&) = delete;
  AttachMessage& operator=(const AttachMessage&) = delete;

  msghdr* get_header() { return &header_; }

 private:
  iovec vector_;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control_{};
  msghdr header_{.msg_iov = &vector_,
                 .msg_iovlen = 1,
                 .msg_control = control_.data(),
                 .msg_controllen = sizeof(control_)};
};

}  // namespace ldfs::preload
