// Makes modifying requests take effect at most once. The transaction of a modification writes the
// session's low-water mark, and the result into one of the session's kMaxPendingMutations slots.
#pragma once

#include <functional>

#include "common/checksum.h"
#include "common/codec.h"
#include "common/release.h"
#include "namespace/records.h"
#include "protocol/namespace_messages.h"
#include "runtime/clock.h"

namespace ldfs {

// Starts the body of a StoredResult. The reply follows in the wire format, because a manager of
// another release may get the resend.
struct StoredRequestDigest {
  MessageType type{};
  uint32_t release_checksum = 0;
  uint32_t request_checksum = 0;  // Of the fields that the manager's release knows.

  bool matches(const StoredRequestDigest& other) const {
    return type == other.type && (release_checksum != other.release_checksum ||
                                  request_checksum == other.request_checksum);
  }
};

// Stores `result` and returns nothing, unless the request already has one: then it discards the
// writes of `view` and returns the first result.
StatusOr<std::optional<StoredResult>> store_first_result(NamespaceView& view,
                                                         const SessionId& session,
                                                         const MutationId& id,
                                                         const StoredResult& result);

// As store_first_result(), for a reply or an error, which it replaces with the first one. That is
// EINVAL if the first result is that of a different request.
template <typename Request, typename Reply>
void store_first_reply(NamespaceView& view, const SessionId& session, Request request,
                       StatusOr<Reply>& reply) {
  constexpr size_t kUsualBodySize = 512;
  const MutationId id = std::exchange(request.id, {});
  if constexpr (requires { request.timing; }) request.timing.reset();
  StoredResult result{id.request_number, get_errno(reply.status())};
  result.body.reserve(kUsualBodySize);
  Encoder(result.body).write(request);
  const StoredRequestDigest digest{Request::kType, compute_crc32c(get_release().version),
                                   compute_crc32c(result.body)};
  result.body.clear();
  Encoder(result.body).write(digest);
  const size_t digest_size = result.body.size();
  if (reply.ok()) {
    Encoder<std::string, Format::kWire>(result.body).write_fields(*reply);
  } else {
    result.body += get_message(reply.status());
  }
  const auto stored = store_first_result(view, session, id, result);
  if (!stored.ok()) {
    view.discard_writes();
    reply = stored.status();
    return;
  }
  const std::optional<StoredResult>& first = *stored;
  if (!first) return;
  const auto first_digest = decode<StoredRequestDigest>(first->body.substr(0, digest_size));
  if (!first_digest.ok() || !first_digest->matches(digest)) {
    reply =
        make_error(EINVAL, "request number {} belongs to a different request", id.request_number);
  } else if (first->error_number != 0) {
    reply = make_status(first->error_number, first->body.substr(digest_size));
  } else {
    reply = decode<Reply>(MessageBody(Buffer::copy_from(first->body.substr(digest_size))));
  }
}

// Every `retention`, removes the sessions that did not change in that period, if `is_leader`
// returns true. It never ends.
Task<> expire_sessions(Clock& clock, NamespaceStore& store, Duration retention,
                       std::function<bool()> is_leader);

}  // namespace ldfs
