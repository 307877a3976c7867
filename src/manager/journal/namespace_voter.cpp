#include "manager/journal/namespace_voter.h"

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {

Status NamespaceVoter::check_generation(NamespaceGeneration generation) const {
  if (generation >= session_.generation) return OkStatus();
  hit_probe<"namespace.generation_refused">();
  return make_error(ESTALE, "generation {} has replaced generation {} of the namespace",
                    session_.generation.number, generation.number);
}

Status NamespaceVoter::check_session(const VoterSession& session) const {
  LDFS_RETURN_IF_ERROR(check_generation(session.generation));
  if (session == session_) return OkStatus();
  return make_error(ENOTCONN, "the voter has restarted, or has a newer session");
}

StatusOr<FenceVoterReply> NamespaceVoter::start_session(NamespaceGeneration generation) {
  LDFS_RETURN_IF_ERROR(check_generation(generation));
  session_ = {generation, random_.generate_uint64()};
  synced_position_.reset();
  encoder_.reset();
  loader_.reset();
  return FenceVoterReply{session_, frames_.is_partial() ? std::nullopt : frames_.get_position(),
                         voter_names_};
}

NamespaceCache& NamespaceVoter::release_cache() {
  voter_names_.clear();
  synced_position_.reset();
  return frames_.get_cache();
}

Status NamespaceVoter::check_cache_status(Status status) {
  if (status.ok() || get_errno(status) == ERANGE) return status;
  // The cache may lose the frames that it has not synced.
  session_.token = random_.generate_uint64();
  NamespaceCache& cache = release_cache();
  if (get_errno(status) != EIO) return status;
  hit_probe<"namespace.cache_damaged">();
  log_warning("discarding the cache of the namespace: {}", get_message(status));
  const Status cleared = cache.clear_contents();
  if (!cleared.ok()) log_error("cannot discard that cache: {}", get_message(cleared));
  return status;
}

Status NamespaceVoter::apply_frames(const std::vector<Buffer>& frames) {
  for (const Buffer& bytes : frames) {
    StatusOr<NamespaceFrame> frame = decode_frame(bytes);
    LDFS_RETURN_IF_ERROR(frame.status());
    LDFS_RETURN_IF_ERROR(check_cache_status(frames_.apply_frame(*std::move(frame))));
  }
  return OkStatus();
}

Task<Status> NamespaceVoter::sync_cache() {
  const VoterSession session = session_;
  const std::optional<NamespacePosition> position = frames_.get_position();
  if (position == synced_position_) co_return OkStatus();
  Status status = co_await frames_.get_cache().sync();
  if (status.ok() && frames_.get_position() < position) {
    status = make_error(EAGAIN, "the cache has lost frames before their sync");
  }
  // A later session may be using the cache. Its own sync fails too.
  if (session != session_) co_return status;
  if (status.ok()) synced_position_ = position;
  co_return check_cache_status(status);
}

Task<StatusOr<FenceVoterReply>> NamespaceVoter::handle_request(FenceVoterRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_generation(request.generation));
  on_other_leader_();
  co_return start_session(request.generation);
}

Task<StatusOr<EmptyReply>> NamespaceVoter::handle_request(VoteRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_session(request.session));
  LDFS_CO_RETURN_IF_ERROR(apply_frames(request.frames));
  LDFS_CO_RETURN_IF_ERROR(co_await sync_cache());
  LDFS_CO_RETURN_IF_ERROR(check_session(request.session));
  if (!request.voter_names.empty()) set_current(std::move(request.voter_names));
  co_return EmptyReply{};
}

Task<StatusOr<ReadVoterFramesReply>> NamespaceVoter::handle_request(
    ReadVoterFramesRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_session(request.session));
  auto frames = frames_.read_frames(request.position.offset, kMaxVoteBytes);
  LDFS_CO_RETURN_IF_ERROR(check_cache_status(frames.status()));
  if (!continues_position(*frames, request.position)) {
    co_return make_error(ERANGE, "the voter has other frames before offset {}",
                         request.position.offset);
  }
  co_return ReadVoterFramesReply{*std::move(frames)};
}

Task<StatusOr<ReadVoterCacheReply>> NamespaceVoter::handle_request(ReadVoterCacheRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_session(request.session));
  if (!frames_.get_position()) co_return make_error(ERANGE, "the voter's cache is empty");
  if (!encoder_) encoder_ = frames_.start_snapshot();
  StatusOr<std::string> bytes = encoder_->encode_next_block();
  if (encoder_->is_finished()) encoder_.reset();
  LDFS_CO_RETURN_IF_ERROR(check_cache_status(bytes.status()));
  co_return ReadVoterCacheReply{*std::move(bytes)};
}

Task<StatusOr<EmptyReply>> NamespaceVoter::handle_request(WriteVoterCacheRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_session(request.session));
  SnapshotLoader& loader = loader_ ? *loader_ : loader_.emplace(release_cache());
  LDFS_CO_RETURN_IF_ERROR(check_cache_status(loader.add_bytes(request.snapshot_bytes)));
  co_return EmptyReply{};
}

}  // namespace ldfs
