#include "manager/journal/namespace_log.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"
#include "namespace/entries.h"
#include "namespace/keys.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

constexpr uint64_t kFullFrameBytes = 128 * kKiB;
constexpr uint64_t kMaxMemoryFrameBytes = 16 * kMiB;
// Exceeds the transactions of the frames that the servers had not acknowledged.
constexpr Revision kMinSkippedRevisionCount = Revision{1} << 32U;
constexpr Duration kRetryDelay = 50ms;
// So that a follower that has restarted becomes current without a request of a client.
constexpr Duration kIdleVoteInterval = 250ms;
// Gives later leaders a lower bound on the stored revision, even without a stored offset.
constexpr const char* kStoredRevisionKey = "Mrevision";

// The servers have the names that precede the first frame from an earlier release. After a failed
// read, the bound is too low, which is safe.
Revision read_stored_revision_key(const NamespaceReader& reader) {
  const auto record = read_record<NumberRecord>(reader, kStoredRevisionKey);
  return std::max(record.ok() ? static_cast<Revision>(record->value.number) : 0,
                  kInitialNamespaceRevision);
}

void finish_waiters(std::vector<Future<Status>>& waiters, const Status& status) {
  for (const Future<Status>& waiter : waiters) waiter.set_value(status);
  waiters.clear();
}

}  // namespace

// An operation cannot tell a damaged cache from its own errors.
class NamespaceLog::DamageDetector : public NamespaceReader {
 public:
  explicit DamageDetector(const NamespaceReader& cache) : cache_(cache) {}

  const Status& get_status() const { return status_; }
  StatusOr<VersionedValue> read_key(std::string_view key) const override {
    return record_status(cache_.read_key(key));
  }
  StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const override {
    return record_status(cache_.read_range(range));
  }

 private:
  template <typename T>
  StatusOr<T> record_status(StatusOr<T> result) const {
    status_.Update(result.status());
    return result;
  }

  const NamespaceReader& cache_;
  mutable Status status_;
};

NamespaceLog::NamespaceLog(GenerationContext& context, const TakeoverResult& takeover)
    : context_(context),
      reader_(std::make_unique<DamageDetector>(context.voter.get_frames().get_cache())),
      overlay_(*reader_),
      end_(context.voter.get_frames().get_position().value()),
      last_revision_(end_.revision),
      committed_offset_(end_.offset),
      stored_offset_(takeover.stored_offset),
      stored_revision_(read_stored_revision_key(overlay_)) {
  if (takeover.has_read_journal) {
    last_revision_ += kMinSkippedRevisionCount +
                      (context.manager.runtime.random.generate_uint64() % kMinSkippedRevisionCount);
  }
  // Until a follower has answered, it may need any retained frame.
  for (GenerationContext::Peer& peer : context.peers) followers_.push_back({peer, 0});
  tasks_.spawn(run_syncs());
  tasks_.spawn(run_rounds());
  for (Follower& follower : followers_) tasks_.spawn(serve_follower(follower));
}

NamespaceLog::~NamespaceLog() {
  const Status status = make_outcome_status(RequestOutcome::kUnknown, "the leader has changed");
  for (WaiterList* waiters : {&sync_waiters_, &voted_waiters_, &round_waiters_, &next_waiters_}) {
    finish_waiters(*waiters, status);
  }
}

// The task may outlive the log.
Task<Status> NamespaceLog::run_operation(absl::FunctionRef<void(NamespaceView&)> run) {
  LDFS_CO_RETURN_IF_ERROR(stall_status_);
  // A cache that was opened again after an error lacks the frames that it had not synced.
  const std::optional<NamespacePosition> position = context_.voter.get_frames().get_position();
  if (!position || position->offset != committed_offset_) {
    context_.report_failure(make_error(EAGAIN, "the cache has lost committed frames"));
  }
  if (context_.failure.is_ready()) {
    co_return make_outcome_status(RequestOutcome::kNotApplied, "the leader is changing");
  }
  NamespaceView view(overlay_, last_revision_);
  run(view);
  if (const Status& damage = reader_->get_status(); !damage.ok()) {
    context_.report_failure(context_.voter.check_cache_status(damage));
    co_return make_outcome_status(RequestOutcome::kNotApplied, get_message(damage));
  }
  if (!view.get_writes().empty()) {
    overlay_.add_writes(view.take_writes(), ++last_revision_);
    if (overlay_.get_new_bytes() >= kFullFrameBytes) add_frame();
  }
  const Future<Status> result = next_waiters_.emplace_back(context_.clock);
  if (next_waiters_.size() == 1) round_requested_.notify_all();
  co_return co_await result;
}

void NamespaceLog::request_frame() {
  is_frame_requested_ = true;
  round_requested_.notify_all();
}

Task<> NamespaceLog::wait_for_commit() {
  const uint64_t offset = end_.offset;
  while (synced_round_ == 0 || committed_offset_ < offset) co_await round_synced_.wait();
}

bool NamespaceLog::reaches_majority() const {
  return 1 + std::ranges::count_if(followers_, &Follower::is_answering) >=
         static_cast<ptrdiff_t>(context_.get_majority_size());
}

std::optional<std::string> NamespaceLog::find_lagging_voter() const {
  for (const Follower& follower : followers_) {
    // A manager that waits for etcd answers only fences, and counts as up before its first vote.
    const bool is_starting = follower.fence_time && context_.clock.now() - *follower.fence_time <
                                                        context_.manager.options.failure_timeout;
    if ((follower.is_answering || is_starting) && !follower.is_current) return follower.peer.name;
  }
  return std::nullopt;
}

uint64_t NamespaceLog::compute_retained_offset() const {
  uint64_t offset = std::min({committed_offset_, stored_offset_.value_or(UINT64_MAX),
                              snapshot_offset_.value_or(UINT64_MAX)});
  for (const Follower& follower : followers_) {
    offset = std::min(offset, follower.offset.value_or(UINT64_MAX));
  }
  return std::max(offset, subtract_saturating(end_.offset,
                                              context_.manager.options.journal.max_retained_bytes));
}

void NamespaceLog::set_stored_offset(std::optional<uint64_t> offset) {
  stored_offset_ = offset;
  if (!offset) return;
  stored_inodes_.set_stored_offset(*offset);
  stored_revision_ = read_stored_revision();
}

Revision NamespaceLog::read_stored_revision() {
  if (!stored_offset_) return stored_revision_;
  if (*stored_offset_ == end_.offset) return end_.revision;
  const auto frames = read_frames(*stored_offset_, /*max_bytes=*/1);
  if (!frames.ok() || frames->empty()) return stored_revision_;
  const StatusOr<NamespaceFrame> frame = decode_frame(frames->front());
  return std::max(frame.ok() ? frame->contents.predecessor.revision : 0, stored_revision_);
}

void NamespaceLog::add_frame() {
  WriteSet writes = stored_inodes_.take_key_update();
  if (std::exchange(key_revision_, stored_revision_) != stored_revision_) {
    writes[kStoredRevisionKey] =
        encode_record(NumberRecord{static_cast<uint64_t>(stored_revision_)});
  }
  if (!writes.empty()) overlay_.add_writes(std::move(writes), ++last_revision_);
  std::vector<KeyValue> changes = overlay_.take_new_changes();
  const bool changes_inode = std::ranges::any_of(changes, [](const KeyValue& change) {
    return change.key.starts_with(static_cast<char>(KeyKind::kInode)) && change.revision != 0;
  });
  retained_offset_ = compute_retained_offset();
  frames_.push_back(encode_frame({.predecessor = end_,
                                  .generation = context_.roots.get_generation(),
                                  .revision = last_revision_,
                                  .stored_offset = stored_offset_,
                                  .retained_offset = retained_offset_,
                                  .changes = std::move(changes)}));
  end_ = frames_.back().get_position();
  stored_inodes_.add_frame(end_.offset);
  if (changes_inode) inode_change_offset_ = end_.offset;
  is_frame_requested_ = false;
  frame_added_.notify_all();
}

StatusOr<std::vector<Buffer>> NamespaceLog::read_frames(uint64_t offset, uint64_t max_bytes) {
  auto frame = std::ranges::lower_bound(frames_, offset, {}, [](const NamespaceFrame& other) {
    return other.contents.predecessor.offset;
  });
  if (frame == frames_.end() || frame->contents.predecessor.offset != offset) {
    auto frames = context_.voter.get_frames().read_frames(offset, max_bytes);
    if (!frames.ok() && get_errno(frames.status()) != ERANGE) {
      context_.report_failure(context_.voter.check_cache_status(frames.status()));
    }
    return frames;
  }
  std::vector<Buffer> frames;
  for (; frame != frames_.end() && frame->contents.predecessor.offset - offset < max_bytes;
       ++frame) {
    frames.push_back(frame->bytes);
  }
  return frames;
}

Task<> NamespaceLog::run_rounds() {
  while (true) {
    while (next_waiters_.empty() && !is_frame_requested_ && committed_offset_ == end_.offset) {
      co_await round_requested_.wait();
    }
    if (overlay_.get_new_bytes() != 0 || is_frame_requested_) add_frame();
    round_offset_ = end_.offset;
    std::swap(round_waiters_, next_waiters_);
    ++started_round_;
    round_started_.notify_all();
    co_await wait_for_followers();
    if (const Status status = apply_frames(round_offset_); !status.ok()) {
      co_return context_.report_failure(status);
    }
    voted_round_ = started_round_;
    std::ranges::move(round_waiters_, std::back_inserter(voted_waiters_));
    round_waiters_.clear();
    round_voted_.notify_all();
    finish_rounds_of_followers();
  }
}

size_t NamespaceLog::count_follower_votes(uint64_t round) const {
  return std::ranges::count_if(
      followers_, [=](const Follower& follower) { return follower.voted_round >= round; });
}

// Followers that are a majority by themselves save the answers the leader's own sync.
void NamespaceLog::finish_rounds_of_followers() {
  if (context_.failure.is_ready() ||
      count_follower_votes(voted_round_) < context_.get_majority_size())
    return;
  if (!sync_waiters_.empty()) hit_probe<"namespace.round_finished_by_followers">();
  finish_waiters(sync_waiters_, OkStatus());
  finish_waiters(voted_waiters_, OkStatus());
}

Task<> NamespaceLog::wait_for_followers() {
  const auto has_majority = [this] {
    return 1 + count_follower_votes(started_round_) >= context_.get_majority_size();
  };
  if (has_majority()) co_return;
  Timer timer(context_.clock);
  timer.start(2 * context_.manager.options.failure_timeout, [this] {
    hit_probe<"namespace.round_stalled">();
    const std::string message = "the leader reaches no majority of the managers";
    stall_status_ = make_outcome_status(RequestOutcome::kNotApplied, message);
    finish_waiters(round_waiters_, make_outcome_status(RequestOutcome::kUnknown, message));
    finish_waiters(next_waiters_, make_outcome_status(RequestOutcome::kUnknown, message));
    is_frame_requested_ |= overlay_.get_new_bytes() != 0;
  });
  while (!has_majority()) co_await follower_voted_.wait();
  stall_status_ = OkStatus();
}

Status NamespaceLog::apply_frames(uint64_t end_offset) {
  // A damaged cache has been emptied, so this manager has no vote.
  if (context_.failure.is_ready()) return make_error(ESTALE, "the generation has ended");
  const auto get_offset = [](const NamespaceFrame& frame) { return frame.get_position().offset; };
  for (auto frame = std::ranges::upper_bound(frames_, committed_offset_, {}, get_offset);
       committed_offset_ < end_offset; ++frame) {
    std::vector<KeyValue> changes = std::exchange(frame->contents.changes, {});
    NamespaceFrame applied = *frame;
    applied.contents.changes = std::move(changes);
    LDFS_RETURN_IF_ERROR(context_.voter.check_cache_status(
        context_.voter.get_frames().apply_frame(std::move(applied))));
    committed_offset_ = get_offset(*frame);
    if (committed_offset_ == end_offset) overlay_.remove_writes_through(frame->contents.revision);
  }
  const uint64_t first_offset =
      std::min(committed_offset_,
               std::max(retained_offset_, subtract_saturating(end_offset, kMaxMemoryFrameBytes)));
  while (!frames_.empty() && get_offset(frames_.front()) <= first_offset) frames_.pop_front();
  return OkStatus();
}

// The next round overlaps the sync.
Task<> NamespaceLog::run_syncs() {
  while (true) {
    while (synced_round_ == voted_round_) co_await round_voted_.wait();
    const uint64_t round = voted_round_;
    std::swap(sync_waiters_, voted_waiters_);
    if (const Status status = co_await context_.voter.sync_cache(); !status.ok()) {
      co_return context_.report_failure(status);
    }
    if (context_.failure.is_ready()) co_return;
    if (synced_round_ == 0) context_.voter.set_current(context_.voter_names);
    synced_round_ = round;
    finish_waiters(sync_waiters_, OkStatus());
    round_synced_.notify_all();
  }
}

Task<> NamespaceLog::serve_follower(Follower& follower) {
  while (true) {
    const Status status = co_await run_session(follower);
    if (get_errno(status) == ESTALE) co_return context_.report_failure(status);
    follower.is_current = false;
    follower.is_answering = get_errno(status) == ENOTCONN || get_errno(status) == ERANGE;
    co_await sleep_for(context_.clock, kRetryDelay);
  }
}

Task<Status> NamespaceLog::run_session(Follower& follower) {
  const auto voter = co_await context_.call_peer(
      follower.peer, FenceVoterRequest{context_.roots.get_generation()});
  LDFS_CO_RETURN_IF_ERROR(voter.status());
  follower.fence_time = context_.clock.now();
  // A voter that has restarted may have forgotten a later generation, and any frame so far.
  if (!voter->is_current()) LDFS_CO_RETURN_IF_ERROR(co_await context_.roots.confirm_generation());
  const uint64_t required_offset = end_.offset;
  bool is_prefix = voter->position == end_;
  if (voter->position && !is_prefix) {
    const auto frames = read_frames(voter->position->offset, 1);
    is_prefix = frames.ok() && continues_position(*frames, *voter->position);
  }
  if (is_prefix) {
    follower.offset = voter->position.value().offset;
  } else {
    LDFS_CO_RETURN_IF_ERROR(co_await copy_cache(follower, voter->session));
  }
  for (uint64_t offset = follower.offset.value();; follower.offset = offset) {
    if (follower.is_current && follower.voted_round == started_round_) {
      co_await round_started_.wait_for(kIdleVoteInterval);
    }
    VoteRequest request{voter->session};
    if (offset != end_.offset) {
      auto frames = read_frames(offset, kMaxVoteBytes);
      LDFS_CO_RETURN_IF_ERROR(frames.status());
      request.frames = *std::move(frames);
      offset += get_total_size(request.frames);
    }
    const bool is_current = offset >= required_offset;
    if (is_current && !follower.is_current) request.voter_names = context_.voter_names;
    const uint64_t round = offset >= round_offset_ ? started_round_ : follower.voted_round;
    LDFS_CO_RETURN_IF_ERROR(
        (co_await context_.call_peer(follower.peer, std::move(request))).status());
    follower.is_answering = true;
    follower.is_current = is_current;
    if (std::exchange(follower.voted_round, round) == round) continue;
    follower_voted_.notify_all();
    finish_rounds_of_followers();
  }
}

Task<Status> NamespaceLog::copy_cache(Follower& follower, VoterSession session) {
  hit_probe<"namespace.cache_copied">();
  log_info("copying the cache of the namespace to manager {:?}", follower.peer.name);
  if (context_.failure.is_ready()) co_return make_error(ESTALE, "the generation has ended");
  follower.offset = committed_offset_;
  FrameCache& frames = context_.voter.get_frames();
  for (const auto encoder = frames.start_snapshot(); !encoder->is_finished();) {
    StatusOr<std::string> bytes = co_await frames.encode_next_block(encoder);
    if (!bytes.ok()) context_.report_failure(context_.voter.check_cache_status(bytes.status()));
    LDFS_CO_RETURN_IF_ERROR(bytes.status());
    const auto reply = co_await context_.call_peer(
        follower.peer, WriteVoterCacheRequest{session, *std::move(bytes)});
    LDFS_CO_RETURN_IF_ERROR(reply.status());
    follower.is_answering = true;
  }
  co_return OkStatus();
}

}  // namespace ldfs
