#include "manager/journal/takeover.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include "common/log.h"
#include "common/probe.h"
#include "manager/journal/journal_replay.h"
#include "namespace/legacy/legacy_namespace.h"

namespace ldfs {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kReplayRetryDelay = 200ms;

}  // namespace

Task<StatusOr<TakeoverResult>> Takeover::run() {
  RootStore& roots = context_.roots;
  // First, so that no earlier generation can admit a voter that restarts and forgets its fence.
  LDFS_CO_RETURN_IF_ERROR(
      co_await roots.start_generation(context_.manager.get_state().lineage.history.ballot));
  LDFS_CO_RETURN_IF_ERROR(co_await wait_for_voters());
  if (!roots.has_root()) {
    wait_status_ = make_error(EAGAIN, "the leader is converting the namespace in etcd");
    LDFS_CO_RETURN_IF_ERROR(co_await import_legacy_namespace(context_.manager.key_value_store,
                                                             context_.voter.release_cache()));
    LDFS_CO_RETURN_IF_ERROR(co_await roots.update_root([](NamespaceRoot& /*root*/) {}));
    co_return TakeoverResult{};
  }
  // With other voters or another ballot, other managers may have committed frames.
  const FenceVoterReply* quorum = find_current_quorum();
  TakeoverResult result{.has_read_journal = quorum == nullptr ||
                                            quorum->voter_names != context_.voter_names ||
                                            quorum->position.value().generation.ballot !=
                                                roots.get_generation().ballot};
  LDFS_CO_RETURN_IF_ERROR(co_await adopt_newest_cache());
  if (result.has_read_journal) {
    const StatusOr<bool> is_intact = co_await wait_for_replay();
    LDFS_CO_RETURN_IF_ERROR(is_intact.status());
    LDFS_CO_RETURN_IF_ERROR(context_.voter.get_frames().set_partial(false));
    if (!*is_intact) co_return result;
  }
  const StatusOr<NamespaceFrame> frame = context_.voter.get_frames().read_last_frame();
  if (get_errno(frame.status()) == ERANGE) co_return result;
  LDFS_CO_RETURN_IF_ERROR(context_.voter.check_cache_status(frame.status()));
  result.stored_offset = frame->contents.stored_offset;
  co_return result;
}

Task<> Takeover::fence_peer(GenerationContext::Peer& peer) {
  for (;; co_await sleep_for(context_.clock, kRetryDelay)) {
    auto reply =
        co_await context_.call_peer(peer, FenceVoterRequest{context_.roots.get_generation()});
    if (get_errno(reply.status()) == ESTALE) context_.report_failure(reply.status());
    if (!reply.ok()) continue;
    voters_[peer.name] = *std::move(reply);
    voter_fenced_.notify_all();
    co_return;
  }
}

const FenceVoterReply* Takeover::find_current_quorum() const {
  const FenceVoterReply* newest = nullptr;
  for (const auto& [name, voter] : voters_) {
    if (voter.is_current() && (newest == nullptr || voter.position > newest->position)) {
      newest = &voter;
    }
  }
  if (newest == nullptr) return nullptr;
  const auto current_count = absl::c_count_if(newest->voter_names, [&](const std::string& name) {
    return voters_.contains(name) && voters_.at(name).is_current();
  });
  return 2 * current_count >= std::ssize(newest->voter_names) ? newest : nullptr;
}

// Without enough current voters, a frame that the servers lack can be in any one cache.
Task<Status> Takeover::wait_for_voters() {
  auto own_state = context_.voter.start_session(context_.roots.get_generation());
  LDFS_CO_RETURN_IF_ERROR(own_state.status());
  voters_[context_.manager.options.name] = *std::move(own_state);
  TaskGroup calls;
  for (GenerationContext::Peer& peer : context_.peers) calls.spawn(fence_peer(peer));
  while (voters_.size() < context_.voter_names.size() &&
         (!reaches_majority() || (context_.roots.has_root() && find_current_quorum() == nullptr))) {
    std::vector<std::string> names = context_.voter_names;
    std::erase_if(names, [&](const std::string& name) { return voters_.contains(name); });
    wait_status_ =
        make_error(EAGAIN, "these managers do not answer: {}", absl::StrJoin(names, ", "));
    co_await voter_fenced_.wait();
  }
  co_return OkStatus();
}

Task<Status> Takeover::adopt_newest_cache() {
  FrameCache& frames = context_.voter.get_frames();
  std::optional<NamespacePosition> position = voters_.at(context_.manager.options.name).position;
  GenerationContext::Peer* source = nullptr;
  for (GenerationContext::Peer& peer : context_.peers) {
    const auto voter = voters_.find(peer.name);
    if (voter == voters_.end() || voter->second.position <= position) continue;
    position = voter->second.position;
    source = &peer;
  }
  if (source == nullptr) co_return OkStatus();
  wait_status_ = make_error(EAGAIN, "the leader is copying the cache of {}", source->name);
  const VoterSession session = voters_.at(source->name).session;
  if (frames.is_partial()) co_return co_await copy_cache(*source, session);
  while (frames.get_position() != position) {
    const std::optional<NamespacePosition> own_position = frames.get_position();
    if (!own_position) co_return co_await copy_cache(*source, session);
    const auto reply =
        co_await context_.call_peer(*source, ReadVoterFramesRequest{session, *own_position});
    if (get_errno(reply.status()) == ERANGE) co_return co_await copy_cache(*source, session);
    LDFS_CO_RETURN_IF_ERROR(reply.status());
    hit_probe<"namespace.frames_adopted">();
    LDFS_CO_RETURN_IF_ERROR(context_.voter.apply_frames(reply->frames));
  }
  co_return OkStatus();
}

Task<Status> Takeover::copy_cache(GenerationContext::Peer& peer, VoterSession session) {
  hit_probe<"namespace.cache_adopted">();
  log_info("copying the cache of the namespace from manager {:?}", peer.name);
  SnapshotLoader loader(context_.voter.release_cache());
  while (!loader.is_finished()) {
    const auto reply = co_await context_.call_peer(peer, ReadVoterCacheRequest{session});
    LDFS_CO_RETURN_IF_ERROR(reply.status());
    LDFS_CO_RETURN_IF_ERROR(loader.add_bytes(reply->snapshot_bytes));
  }
  co_return OkStatus();
}

Task<StatusOr<bool>> Takeover::wait_for_replay() {
  wait_status_ = make_error(EAGAIN, "the leader is reading its journal");
  for (;; co_await sleep_for(context_.clock, kReplayRetryDelay)) {
    LDFS_CO_RETURN_IF_ERROR(co_await context_.manager.store.refresh());
    const bool had_position = context_.voter.get_frames().get_position().has_value();
    const StatusOr<bool> is_intact = co_await replay_journal(context_);
    // If the cache was discarded meanwhile, the other managers' caches count again.
    if (is_intact.ok() || (had_position && !context_.voter.get_frames().get_position())) {
      co_return is_intact;
    }
    if (std::exchange(wait_status_, is_intact.status()) != is_intact.status()) {
      log_warning("the namespace is unavailable: {}", get_message(wait_status_));
    }
    LDFS_CO_RETURN_IF_ERROR(co_await context_.roots.confirm_generation());
  }
}

}  // namespace ldfs
