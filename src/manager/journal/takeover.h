#pragma once

#include <map>
#include <optional>

#include "manager/journal/generation_context.h"

namespace ldfs {

struct TakeoverResult {
  std::optional<uint64_t> stored_offset;  // As in FrameContents.
  // The frames that the servers had not acknowledged may be lost.
  bool has_read_journal = false;
};

// Starts a generation, and gives this manager's cache every frame that earlier ones have committed.
class Takeover {
 public:
  explicit Takeover(GenerationContext& context) : context_(context) {}

  // Waits, without a timeout, for the managers and servers that it needs.
  Task<StatusOr<TakeoverResult>> run();
  // Why it has not finished.
  const Status& get_wait_status() const { return wait_status_; }
  bool reaches_majority() const { return voters_.size() >= context_.get_majority_size(); }

 private:
  Task<> fence_peer(GenerationContext::Peer& peer);
  // Returns the current voter with the highest position, if the current voters include one of each
  // majority. Otherwise null.
  const FenceVoterReply* find_current_quorum() const;
  Task<Status> wait_for_voters();
  Task<Status> adopt_newest_cache();
  Task<Status> copy_cache(GenerationContext::Peer& peer, VoterSession session);
  Task<StatusOr<bool>> wait_for_replay();

  GenerationContext& context_;
  std::map<std::string, FenceVoterReply> voters_;  // Those that are fenced, by name.
  Condition voter_fenced_{context_.clock};
  Status wait_status_ = make_error(EAGAIN, "a new leader is starting");
};

}  // namespace ldfs
