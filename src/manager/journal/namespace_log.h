#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "manager/journal/stored_inode_limit.h"
#include "manager/journal/takeover.h"
#include "namespace/cache/namespace_overlay.h"
#include "namespace/namespace_store.h"

namespace ldfs {

// Executes the operations of one generation, and commits their frames on a majority of the voters.
//
// An operation sees the cache under all earlier transactions. Its result waits for a *round* that
// starts afterwards: a vote of a majority that each has all frames so far, and has seen no later
// generation. One round is in progress at a time, and the operations that run meanwhile share the
// next. The leader applies the frames last, so its own cache has only committed ones.
class NamespaceLog : public NamespaceStore {
 public:
  NamespaceLog(GenerationContext& context, const TakeoverResult& takeover);
  NamespaceLog(const NamespaceLog&) = delete;
  NamespaceLog& operator=(const NamespaceLog&) = delete;
  // The outcome of the unfinished operations is kUnknown.
  ~NamespaceLog() override;

  Task<Status> run_operation(absl::FunctionRef<void(NamespaceView&)> run) override;
  // Waits, without a timeout, until all frames so far are committed.
  Task<> wait_for_commit();
  // Fails while a round has waited too long for a majority.
  const Status& get_stall_status() const { return stall_status_; }
  bool reaches_majority() const;
  // Returns a manager that answers, but is not current yet.
  std::optional<std::string> find_lagging_voter() const;

  uint64_t get_end_offset() const { return end_.offset; }
  uint64_t get_committed_offset() const { return committed_offset_; }
  // Of the end of the last frame that may have changed an inode record, such as by a new time.
  uint64_t get_inode_change_offset() const { return inode_change_offset_; }
  Task<> wait_for_frame() { return frame_added_.wait(); }
  // As FrameCache::read_frames(), including the frames that are not committed yet.
  StatusOr<std::vector<Buffer>> read_frames(uint64_t offset, uint64_t max_bytes);
  // Makes the next round add a frame, even without changes.
  void request_frame();

  // As in FrameContents. The frames from these two offsets on are retained.
  std::optional<uint64_t> get_stored_offset() const { return stored_offset_; }
  void set_stored_offset(std::optional<uint64_t> offset);
  // Returns the revision up to which the servers have all transactions. Without a stored offset,
  // or without the frame there, it is the last one that a leader has known.
  Revision read_stored_revision();
  // For frames above the stored offset that the servers turn out to have.
  void raise_stored_revision(Revision revision) {
    stored_revision_ = std::max(stored_revision_, revision);
  }
  void set_snapshot_offset(std::optional<uint64_t> offset) { snapshot_offset_ = offset; }
  InodeId get_stored_inode_limit() const { return stored_inodes_.get_limit(); }

 private:
  class DamageDetector;
  struct Follower {
    GenerationContext::Peer& peer;
    std::optional<uint64_t> offset;  // Empty while it needs no retained frame.
    uint64_t voted_round = 0;
    bool is_answering = true;  // To votes and copies. A link may pass only the small fences.
    bool is_current = false;
    std::optional<TimePoint> fence_time{};  // Of its last answer to a fence.
  };
  using WaiterList = std::vector<Future<Status>>;

  void add_frame();
  uint64_t compute_retained_offset() const;
  Task<> run_rounds();
  size_t count_follower_votes(uint64_t round) const;
  Task<> wait_for_followers();
  void finish_rounds_of_followers();
  Status apply_frames(uint64_t end_offset);
  Task<> run_syncs();

  Task<> serve_follower(Follower& follower);
  Task<Status> run_session(Follower& follower);
  Task<Status> copy_cache(Follower& follower, VoterSession session);

  GenerationContext& context_;
  std::unique_ptr<DamageDetector> reader_;
  NamespaceOverlay overlay_;
  NamespacePosition end_;  // Of the last frame.
  Revision last_revision_;
  uint64_t committed_offset_;
  uint64_t inode_change_offset_ = end_.offset;
  uint64_t retained_offset_ = 0;
  std::optional<uint64_t> stored_offset_;
  Revision stored_revision_;                  // A lower bound, which outlasts `stored_offset_`.
  Revision key_revision_ = stored_revision_;  // The bound that the namespace has.
  std::optional<uint64_t> snapshot_offset_;
  StoredInodeLimit stored_inodes_{overlay_, end_.offset};

  bool is_frame_requested_ = true;     // A generation commits earlier frames only with its own.
  std::deque<NamespaceFrame> frames_;  // The last ones. Those that are committed lack `changes`.

  uint64_t started_round_ = 0;
  uint64_t round_offset_ = 0;  // That round commits the frames below this offset.
  uint64_t synced_round_ = 0;
  uint64_t voted_round_ = 0;
  WaiterList next_waiters_;
  WaiterList round_waiters_;
  WaiterList voted_waiters_;  // They wait for the next sync of the cache.
  WaiterList sync_waiters_;
  Status stall_status_;
  std::deque<Follower> followers_;

  Condition round_requested_{context_.clock};
  Condition round_started_{context_.clock};
  Condition follower_voted_{context_.clock};
  Condition round_voted_{context_.clock};
  Condition round_synced_{context_.clock};
  Condition frame_added_{context_.clock};
  TaskGroup tasks_;
};

}  // namespace ldfs
