#pragma once

#include <optional>

#include "manager/journal/frame_cache.h"
#include "protocol/journal_messages.h"
#include "runtime/runtime.h"

namespace ldfs {

// The most that one message between managers carries, unless that is a single frame.
inline constexpr uint64_t kMaxVoteBytes = kMiB;

// Owns a manager's cache, and changes it only for the latest generation that has fenced it. Every
// manager runs one. A new process is not current, because its disk may be old or empty.
class NamespaceVoter {
 public:
  // `on_other_leader` runs when another manager fences this one, before that changes anything.
  NamespaceVoter(Random& random, NamespaceCache& cache, Callback on_other_leader)
      : random_(random), frames_(cache), on_other_leader_(std::move(on_other_leader)) {}

  Task<StatusOr<FenceVoterReply>> handle_request(FenceVoterRequest request);
  Task<StatusOr<EmptyReply>> handle_request(VoteRequest request);
  Task<StatusOr<ReadVoterFramesReply>> handle_request(ReadVoterFramesRequest request);
  Task<StatusOr<ReadVoterCacheReply>> handle_request(ReadVoterCacheRequest request);
  Task<StatusOr<EmptyReply>> handle_request(WriteVoterCacheRequest request);

  bool is_current() const { return !voter_names_.empty(); }

  // The rest is for this manager's own generation, from start_session() until `on_other_leader`.
  StatusOr<FenceVoterReply> start_session(NamespaceGeneration generation);
  FrameCache& get_frames() { return frames_; }
  // Returns the cache for a caller that replaces its contents. The voter is no longer current.
  NamespaceCache& release_cache();
  Status apply_frames(const std::vector<Buffer>& frames);
  Task<Status> sync_cache();
  void set_current(std::vector<std::string> voter_names) { voter_names_ = std::move(voter_names); }
  // Takes the result of an access to the cache, and returns it. After a failure the voter is no
  // longer current, and a damaged cache is emptied.
  Status check_cache_status(Status status);

 private:
  Status check_generation(NamespaceGeneration generation) const;
  Status check_session(const VoterSession& session) const;

  Random& random_;
  FrameCache frames_;
  Callback on_other_leader_;
  VoterSession session_;
  std::vector<std::string> voter_names_;              // As in FenceVoterReply.
  std::optional<NamespacePosition> synced_position_;  // In this session.
  std::shared_ptr<SnapshotEncoder> encoder_;
  std::optional<SnapshotLoader> loader_;
};

}  // namespace ldfs
