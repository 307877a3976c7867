// Messages from clients to managers about names and attributes. Any manager serves them.
//
// Errors are those of the corresponding system call, those of protocol/request_outcome.h, and
// ESTALE if a resent removal or rename found an entry changed, and did nothing, and
// kOutdatedAttemptError.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/credential.h"
#include "protocol/message_type.h"

namespace ldfs {

inline constexpr InodeId kRootInode = 1;
inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxPathLength = 4095;  // Also of a symbolic link's target.
inline constexpr size_t kMaxDirectoryDepth = 128;
inline constexpr size_t kMaxSymbolicLinks = 40;  // Followed in one path.
inline constexpr uint32_t kMaxLinkCount = 4096;  // Of one inode.
inline constexpr std::string_view kUserAttributePrefix = "user.";
// Of one inode: the names and values, and 32 bytes for each attribute. Its ACLs count too.
inline constexpr size_t kMaxExtendedAttributeBytes = 65 * kKiB;
inline constexpr size_t kDirectoryPageSize = 256;
inline constexpr size_t kMaxUserGids = 65537;  // The primary group and Linux's NGROUPS_MAX.
// The limit on `request_number - low_water_mark`.
inline constexpr uint64_t kMaxPendingMutations = 256;
inline constexpr Duration kMaxAccessTimeAge = 24h;
// The attempt had no effect, because it could have replaced the change of a call that started after
// it was sent. A caller that still waits reads the manager's clock again, and repeats it.
inline constexpr int kOutdatedAttemptError = ETIME;

inline bool is_valid_age(Duration age) { return age >= 0s && age < Duration::max() / 4; }

// A user for whom a request acts.
struct User {
  uint32_t uid = 0;
  std::vector<uint32_t> gids;  // The primary group first.
  // True if `gids` may lack supplementary groups. A request whose result depends on them fails.
  bool has_unknown_gids = false;

  bool operator==(const User&) const = default;
  bool is_valid() const { return gids.size() <= kMaxUserGids; }
};

// Proves that the holder of a user credential has reached an inode through its name, because inode
// numbers can be guessed. 0 for other credentials, which need none.
using InodeToken = uint64_t;

// `path` is relative to the directory `base` unless it starts with a slash. An empty `path` names
// `base` itself, which may then be of any type. Without a `base`, `path` starts at the root
// directory, and an empty one gives ENOENT.
struct Location {
  std::string path;
  InodeId base = 0;
  InodeToken base_token = 0;  // NamespaceClient sets it.

  bool operator==(const Location&) const = default;
};

// Times are since the Unix epoch. A regular file's size is on the storage servers.
struct Attributes {
  FileLayout layout;  // Only `layout.inode` applies to directories and symbolic links.
  uint32_t mode = 0;  // As st_mode: the type and the permission bits.
  uint32_t uid = 0;
  uint32_t gid = 0;
  Duration access_time{};
  Duration modification_time{};
  Duration change_time{};
  std::string link_target;
  bool is_unlinked = false;
  InodeToken token = 0;
  Duration modification_update_time{};   // When `modification_time` was last set.
  uint32_t extra_link_count = 0;         // The names besides the first.
  std::string access_acl;                // See protocol/acl.h. Empty if the mode says it all.
  std::string default_acl;               // Of a directory, or empty.
  bool has_extended_attributes = false;  // An ACL counts as one.

  bool is_regular_file() const { return S_ISREG(mode); }
  bool is_directory() const { return S_ISDIR(mode); }
  bool is_symbolic_link() const { return S_ISLNK(mode); }
  // From when a read updates `access_time`, by the rule of Linux's `relatime`.
  Duration compute_access_update_time() const {
    if (access_time <= std::max(modification_time, change_time)) return Duration::min();
    return std::min(access_time, Duration::max() - kMaxAccessTimeAge) + kMaxAccessTimeAge;
  }
};

// The state of a name as a client read it. The default value means that the name does not exist.
struct EntryVersion {
  InodeId inode = 0;
  Revision revision = 0;

  bool operator==(const EntryVersion&) const = default;
};

// With the connection's session, identifies a modifying request across its attempts.
struct MutationId {
  uint64_t request_number = 0;  // From 1.
  // The session has finished, and will never resend, all requests with a lower number.
  uint64_t low_water_mark = 0;
  bool is_resend = false;
  // What remains of the call's timeout. A manager does not run the attempt later than that after
  // its arrival, when it could replace the change of a younger call.
  Duration timeout = Duration::max();
  Duration call_age{};  // When the attempt was sent.
  // From any earlier ReadManagerClockRequest on the same connection. A request with a CallTiming
  // uses that instead.
  std::optional<Duration> manager_time;
  // An earlier attempt got kOutdatedAttemptError. If this one does too, the calls that would make
  // the next one outdated wait for a moment.
  bool has_priority = false;

  bool is_valid() const { return is_valid_age(call_age) && manager_time.value_or(0s) >= 0s; }
};

struct LookupReply {
  Attributes attributes;
  Revision revision = 0;
  Capability capability;  // Of a regular file. It only allows querying the size.

  EntryVersion get_version() const { return {attributes.layout.inode, revision}; }
};

struct LookupRequest {
  static constexpr MessageType kType = MessageType::kLookup;
  using Reply = LookupReply;

  std::optional<User> user;  // In every request, empty means the credential's own user.
  Location location;
  bool follows_last_link = true;
  uint32_t access_mask = 0;  // As in access(2): fails with EACCES unless the user has these rights.
};

struct DirectoryEntry {
  std::string name;
  // The times of a directory here ignore changes of its entries. Without search permission on the
  // listed directory, only the inode and the type are set.
  Attributes attributes;
};

struct ReadDirectoryReply {
  InodeId parent = 0;
  std::vector<DirectoryEntry> entries;  // In byte order, without "." and "..".
  bool has_more = false;
};

struct ReadDirectoryRequest {
  static constexpr MessageType kType = MessageType::kReadDirectory;
  using Reply = ReadDirectoryReply;

  std::optional<User> user;
  Location location;
  std::string start_after;  // The last name of the previous page, or empty.
};

struct OpenParameters {
  bool can_read = false;
  bool can_write = false;
  bool creates = false;           // O_CREAT
  bool is_exclusive = false;      // O_EXCL
  bool follows_last_link = true;  // Not O_NOFOLLOW
  // These two apply to a new file.
  uint32_t mode = 0644;
  uint32_t stripe_size = kDefaultStripeSize;
};

struct OpenReply {
  Attributes attributes;
  Capability capability;
  bool is_created = false;
};

// Opens a regular file. Opening for writing raises the revision of its entry.
struct OpenRequest {
  static constexpr MessageType kType = MessageType::kOpen;
  using Reply = OpenReply;

  MutationId id;
  std::optional<User> user;
  Location location;
  OpenParameters parameters;
  uint32_t umask = 0;  // Applies to the mode, unless the directory has a default ACL.
};

// Creates a symbolic link if `link_target` is set, else a directory.
struct CreateEntryRequest {
  static constexpr MessageType kType = MessageType::kCreateEntry;
  using Reply = Attributes;

  MutationId id;
  std::optional<User> user;
  Location location;
  uint32_t mode = 0;
  std::optional<std::string> link_target;
  uint32_t umask = 0;  // As in OpenRequest.
};

// Gives the file or symbolic link `source` the further name `target`.
struct LinkEntryRequest {
  static constexpr MessageType kType = MessageType::kLinkEntry;
  using Reply = LookupReply;

  MutationId id;
  std::optional<User> user;
  Location source;  // A last symbolic link is not followed.
  Location target;
};

struct ConditionalReply {
  // False if an entry differs from its expected version. The client may read it and try again. If
  // the request `has_priority`, opens for writing and closes of that file then wait for a moment.
  bool is_applied = false;
};

struct RemoveEntryRequest {
  static constexpr MessageType kType = MessageType::kRemoveEntry;
  using Reply = ConditionalReply;

  MutationId id;
  std::optional<User> user;
  Location location;
  EntryVersion expected;
  bool is_directory = false;
  bool has_priority = false;  // See ConditionalReply.
};

struct RenameRequest {
  static constexpr MessageType kType = MessageType::kRename;
  using Reply = ConditionalReply;

  MutationId id;
  std::optional<User> user;
  Location source;
  Location target;
  EntryVersion expected_source;
  EntryVersion expected_target;
  bool has_priority = false;  // See ConditionalReply.
};

struct TimeChange {
  bool is_now = true;  // Use the manager's clock instead of `time`.
  Duration time{};
};

// Empty fields stay as they are.
struct AttributeChanges {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<TimeChange> access_time;
  std::optional<TimeChange> modification_time;
};

struct ReadManagerClockReply {
  Duration time{};  // On the monotonic clock of the connection's manager.
};

struct ReadManagerClockRequest {
  static constexpr MessageType kType = MessageType::kReadManagerClock;
  using Reply = ReadManagerClockReply;
};

// Relates a call to the manager's clock, so that a request that the network delays replaces no
// change of a younger call. call_with_timing() sets it.
struct CallTiming {
  Duration manager_time{};  // From a ReadManagerClockRequest on the same connection.
  Duration min_age{};       // Of the call, at `manager_time`.
  Duration min_timeout{};   // What remained of the call's timeout then.
  Duration max_age{};

  bool is_valid() const {
    return manager_time >= 0s && is_valid_age(min_age) && is_valid_age(max_age);
  }
};

struct SetAttributesRequest {
  static constexpr MessageType kType = MessageType::kSetAttributes;
  using Reply = Attributes;

  MutationId id;
  std::optional<User> user;
  Location location;  // A last symbolic link is not followed.
  AttributeChanges changes;
  std::optional<CallTiming> timing;
};

struct ReadExtendedAttributesReply {
  std::string bytes;
};

// Returns the value of `name` or, without one, all names, each followed by a NUL byte.
struct ReadExtendedAttributesRequest {
  static constexpr MessageType kType = MessageType::kReadExtendedAttributes;
  using Reply = ReadExtendedAttributesReply;

  std::optional<User> user;
  Location location;  // A last symbolic link is not followed.
  std::optional<std::string> name;
};

struct SetExtendedAttributeRequest {
  static constexpr MessageType kType = MessageType::kSetExtendedAttribute;
  using Reply = EmptyReply;

  MutationId id;
  std::optional<User> user;
  Location location;  // A last symbolic link is not followed.
  std::string name;
  std::optional<std::string> value;  // Empty for a removal.
  bool must_exist = false;           // XATTR_REPLACE
  bool must_not_exist = false;       // XATTR_CREATE
  std::optional<CallTiming> timing;
};

// Sets the modification time of a file that was written through `capability` to the current time,
// so that it is final when a close returns. If it fails, the servers' ReportWritesRequest follows.
struct MarkModifiedRequest {
  static constexpr MessageType kType = MessageType::kMarkModified;
  using Reply = Attributes;

  Capability capability;
  bool clears_set_id = false;  // For a writer other than the superuser.
  // From the end of the last write to the start of the call. A time that was set since then stays.
  Duration write_age{};
  std::optional<CallTiming> timing;
  Duration known_update_time{};  // As in Capability, but at the end of the last write.

  bool is_valid() const { return is_valid_age(write_age); }
};

// Sets the access time of a file that is read through `capability`, if that is due.
struct MarkAccessedRequest {
  static constexpr MessageType kType = MessageType::kMarkAccessed;
  using Reply = Attributes;

  Capability capability;
  // Any other time stays. So all ranks of a restore cause one change, and a delayed request keeps a
  // time that a user has set.
  Duration known_access_time{};
};

// A backup does not know the writer. The maximum stands for several writers.
enum class WriterKind : uint8_t { kUnknown, kSuperuser, kUnprivileged };

// A shard's last write to one file.
struct ReportedWrite {
  InodeId inode = 0;
  // The latest FileOwner::change_time of the writers. If the file still has it, they opened it
  // after all changes of its attributes.
  Duration open_change_time{};
  // Of the last record, at the start of the call. Empty after a restart of the server.
  std::optional<Duration> order_age;
  Duration restored_wall_time{};  // Without `order_age`: the record's time on the server's clock.
  WriterKind writer = WriterKind::kUnknown;
  // The latest Attributes::modification_update_time that is known to precede one of the writes.
  Duration known_update_time{};
  std::optional<Duration> commit_age;  // Since the shard has learned of the last commit.

  bool is_valid() const {
    return is_valid_age(order_age.value_or(0s)) && is_valid_age(commit_age.value_or(0s));
  }
};

// From a server. The reply follows the update of the files' modification times.
struct ReportWritesRequest {
  static constexpr MessageType kType = MessageType::kReportWrites;
  using Reply = EmptyReply;

  std::vector<ReportedWrite> writes;
  std::optional<CallTiming> timing;
};

// Precedes the reply to a request that the leader has executed for another manager.
struct LeaderHint {
  static constexpr MessageType kType = MessageType::kLeaderHint;

  std::string address;
};

// What a manager knows of a request from its connection.
struct RequestOrigin {
  Identity identity;
  SessionId session{};
  Duration wait_time{};  // Since the request's arrival at the first manager.
  // On the clock of the manager that has this struct: a time before the client sent the request.
  std::optional<Duration> min_send_time;

  bool is_valid() const { return is_valid_age(wait_time); }
};

// The start of every ForwardedChange.
struct ForwardedChangeHeader {
  MessageType request_type{};
};

// From a manager to the leading one, which makes one attempt. It may answer with kDeferred, because
// only the sender knows whether the client still waits.
template <typename Request>
struct ForwardedChange {
  static constexpr MessageType kType = MessageType::kForwardChange;
  using Reply = Request::Reply;

  MessageType request_type = Request::kType;
  RequestOrigin origin;
  Request request;
};

}  // namespace ldfs
