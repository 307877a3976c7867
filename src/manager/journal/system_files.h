// A system file is stored as segments: files of one stripe, whose inodes are chosen so that they
// all lie in the same group.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/client.h"
#include "manager/journal/namespace_root.h"
#include "manager/manager_context.h"

namespace ldfs {

// The most that one write to a system file carries.
inline constexpr uint64_t kSystemWriteBytes = 256 * kKiB;

// Returns the inodes of the files with the numbers in `numbers`.
Interval<InodeId> get_system_inodes(Interval<uint32_t> numbers);
// Returns whether no server has `file` any more.
bool is_file_lost(const SystemFile& file, const ClusterMap& map);

// Returns whether `group` should take a write now.
bool is_group_usable(const GroupEntry& group, const ClusterView& view);
// Returns whether a member of `group` is full, or has less than `byte_count` available.
bool lacks_space(const GroupEntry& group, const ClusterView& view, uint64_t byte_count = 0);
// Returns whether the managers are relieving a member of `group`.
bool has_slow_member(const GroupEntry& group, const ClusterView& view);
// Returns whether a member of `group` has found data that no copy can repair.
bool has_damage(const GroupEntry& group, const ClusterView& view);
// Returns a usable group. It prefers those that have space for `byte_count` and no damage, and then
// those that share the fewest servers with `avoided_group`.
std::optional<GroupId> choose_system_group(const ManagerContext& context,
                                           std::optional<GroupId> avoided_group,
                                           uint64_t byte_count = 0);

// Returns whether no failure domain outside the group of `file` has all of it.
bool lacks_mirror(const SystemFile& file, const ManagerContext& context);
// Returns a usable group with space for `byte_count`, and with a failure domain that `group` lacks.
// It prefers those that share the fewest servers with `avoided_group`.
std::optional<SystemFileMirror> choose_mirror(const ManagerContext& context, GroupId group,
                                              std::optional<GroupId> avoided_group,
                                              uint64_t byte_count = 0);

// Writes as any client does, with capabilities that the manager signs.
class SystemFileWriter {
 public:
  explicit SystemFileWriter(const ManagerContext& context);

  // A mirror that fails, or is much slower than the group, is marked as partial in `file`.
  Task<Status> write_bytes(SystemFile& file, uint64_t offset, std::string_view bytes,
                           Duration timeout);
  // Returns whether the group of `file` has committed `bytes` at `offset`. It also returns false
  // after an error, and if they cross the end of a segment.
  Task<bool> has_bytes(SystemFile file, uint64_t offset, std::string_view bytes, Duration timeout);

 private:
  FileHandle open_segment(const SystemFile& file, uint64_t offset) const;
  Task<Status> write_copy(SystemFile file, uint64_t offset, std::string_view bytes,
                          Duration timeout);

  const ManagerContext& context_;
  ClientOptions client_options_;
  Client client_;
};

struct SystemFileBytes {
  Buffer bytes;  // Empty if no server that answered has the first byte.
  // No later byte has been acknowledged, if `bytes` is empty.
  bool is_end_certain = false;
  size_t silent_domain_count = 0;  // Of the servers that may have a copy, and did not answer.
  // The group is not certain of the end, but a mirror that is not marked as partial is.
  bool ends_with_whole_mirror = false;
  // `is_end_certain` rests on restarted servers, all of whose disks could be old or empty.
  bool may_be_rolled_back = false;
  bool has_silent_member = false;  // Of the last writable epoch, and neither removed nor omitted.
  // The group may be rolled back, and a silent member of the mirror may have later bytes.
  bool awaits_mirror = false;
};

// Reads some bytes from the stores of all servers that may have them, so it needs no active epoch.
// They include unacknowledged writes. The mirror supplies those that the group lacks. A copy is
// trusted without the confirmation of `omitted_servers`. With `is_recovery`, the group may be
// rolled back even if it has started a new epoch.
Task<StatusOr<SystemFileBytes>> read_system_file(ManagerContext& context, SystemFile file,
                                                 uint64_t offset,
                                                 std::span<const ServerId> omitted_servers,
                                                 bool is_recovery = false);

}  // namespace ldfs
