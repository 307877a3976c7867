#include "transport/call_table.h"

#include <absl/cleanup/cleanup.h>

#include "common/units.h"

namespace ldfs {

uint32_t CallTable::allocate_request_id() {
  do {
    ++last_request_id_;
  } while (last_request_id_ == 0 || calls_.contains(last_request_id_));
  return last_request_id_;
}

Task<StatusOr<MessageBody>> CallTable::wait_for_reply(Clock& clock, uint32_t request_id,
                                                      Duration timeout) {
  const Future<StatusOr<MessageBody>> reply(clock);
  auto report_drop = absl::MakeCleanup([reply] {
    if (!reply.is_ready())
      reply.set_value(make_error(ECONNRESET, "the connection was closed locally"));
  });
  add_call(request_id, [reply, report_drop = std::move(report_drop)](
                           const StatusOr<MessageBody>& body) { reply.set_value(body); });
  const absl::Cleanup remove_call = [&] { calls_.erase(request_id); };
  Timer timer(clock);
  timer.start(timeout, [&] {
    const Duration rounded = std::chrono::ceil<std::chrono::milliseconds>(timeout);
    reply.set_value(make_error(ETIMEDOUT, "no reply within {}", format_duration(rounded)));
  });
  co_return co_await reply;
}

void CallTable::finish_call(uint32_t request_id, const StatusOr<MessageBody>& body) {
  if (auto call = calls_.extract(request_id)) call.mapped()(body);
}

bool CallTable::fail_next_call(const Status& error) {
  if (calls_.empty()) return false;
  finish_call(calls_.begin()->first, error);
  return true;
}

}  // namespace ldfs
