// Makes modifying requests take effect at most once. Each session has one key, which is written in
// the transaction of the modification and holds the results that the client may still ask for.
#pragma once

#include <functional>

#include "common/checksum.h"
#include "common/release.h"
#include "namespace/etcd_format.h"
#include "namespace/transaction_batcher.h"
#include "protocol/namespace_messages.h"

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

// Stores and returns `result`, unless the request already has one: then it discards the writes of
// `view` and returns the first result.
StatusOr<StoredResult> store_first_result(StoreView& view, const SessionId& session,
                                          const MutationId& id, StoredResult result);

// As store_first_result(), for a reply or an error. Fails with EINVAL if the first result is that
// of a different request.
template <typename Request, typename Reply>
StatusOr<Reply> store_first_reply(StoreView& view, const SessionId& session, Request request,
                                  StatusOr<Reply> reply) {
  // It is not stored, because the targets of a whole session would not fit into a transaction.
  std::string link_target;
  if constexpr (requires { reply->link_target; }) {
    if (reply.ok()) link_target = std::exchange(reply->link_target, {});
  }
  if constexpr (requires { request.link_target; }) link_target = request.link_target.value_or("");
  const MutationId id = std::exchange(request.id, {});
  if constexpr (requires { request.timing; }) request.timing.reset();
  const StoredRequestDigest digest{Request::kType, compute_crc32c(get_release().version),
                                   compute_crc32c(encode(request))};
  const std::string digest_bytes = encode(digest);
  const StatusOr<StoredResult> first =
      store_first_result(view, session, id,
                         {id.request_number, get_errno(reply.status()),
                          digest_bytes + (reply.ok() ? std::string(encode_message(*reply).view())
                                                     : get_message(reply.status()))});
  if (!first.ok()) {
    view.discard_writes();
    return first.status();
  }
  const auto first_digest = decode<StoredRequestDigest>(first->body.substr(0, digest_bytes.size()));
  if (!first_digest.ok() || !first_digest->matches(digest)) {
    return make_error(EINVAL, "request number {} belongs to a different request",
                      id.request_number);
  }
  const std::string body = first->body.substr(digest_bytes.size());
  if (first->error_number != 0) return make_status(first->error_number, body);
  reply = decode<Reply>(MessageBody(Buffer::copy_from(body)));
  if constexpr (requires { reply->link_target; }) {
    if (reply.ok()) reply->link_target = std::move(link_target);
  }
  return reply;
}

// Every `retention`, removes the sessions that did not change in that period, if `is_leader`
// returns true. It never ends.
Task<> expire_sessions(Clock& clock, TransactionBatcher& batcher, Duration retention,
                       std::function<bool()> is_leader);

}  // namespace ldfs
