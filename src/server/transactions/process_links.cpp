#include "server/transactions/process_links.h"

#include "common/probe.h"
#include "transport/handshake.h"

namespace ldfs {
namespace {

constexpr int kChecksPerSilenceTimeout = 4;
// A silent connection is in TCP's retransmission backoff when the link returns. A long queue
// silences a connection too, so each reset of an established one doubles the timeout.
constexpr Duration kMinResetTimeout = 2s;
constexpr Duration kMaxResetTimeout = 8s;
constexpr Duration kIdleTimeout = 10s;

}  // namespace

ProcessLinks::Link& ProcessLinks::open_link(const std::string& address) {
  auto& [key, link] = *links_.try_emplace(address, runtime_.clock).first;
  if (!link.connection || link.connection->is_closed()) {
    link.connection =
        Connection::connect(runtime_, address, credential_, generate_nonce(runtime_.random), {});
    link.detector = {};
  }
  if (!std::exchange(link.is_checked, true)) {
    link.detector = {};
    schedule_check(key, link);
  }
  return link;
}

void ProcessLinks::schedule_check(const std::string& address, Link& link) {
  link.timer.start(kSilenceTimeout / kChecksPerSilenceTimeout,
                   [this, &address, &link] { check_link(address, link); });
}

void ProcessLinks::check_link(const std::string& address, Link& link) {
  if (link.calls.empty()) {
    link.is_checked = false;
    link.timer.start(kIdleTimeout, [this, &address] { links_.erase(links_.find(address)); });
    return;
  }
  schedule_check(address, link);
  Connection& connection = *link.connection;
  const Duration silent_time = link.detector.check_connection(
      connection, runtime_.clock.now(), kSilenceTimeout / kChecksPerSilenceTimeout);
  if (silent_time == 0s && connection.is_established()) link.is_silent = false;
  if (silent_time < kSilenceTimeout) return;
  link.is_silent = true;
  for (PendingCall& call : link.calls) report_silence(call);
  if (silent_time <
      std::max(kMinResetTimeout, connection.is_established() ? link.reset_timeout : 0s))
    return;
  hit_probe<"server.transaction_link_reset">();
  if (connection.is_established()) link.reset_timeout = std::min(2 * silent_time, kMaxResetTimeout);
  connection.close();
}

void ProcessLinks::report_silence(PendingCall& call) {
  if (call.on_silence) loops_.send(0, call.loop_index, std::exchange(call.on_silence, nullptr));
}

}  // namespace ldfs
