#include "client/routing/connection_prober.h"

#include <bit>

#include "protocol/data_messages.h"
#include "protocol/packet_size.h"

namespace ldfs {
namespace {

// Probes start after the failover of a silent server would have ended, and at twice, four times
// and so on that count, up to a fixed period.
constexpr uint32_t kFirstProbeCheckCount = 4;
constexpr uint32_t kMaxChecksPerProbe = 16;
// A probe that has connected waits in a queue, which each further one would lengthen.
constexpr uint32_t kConnectedProbeCheckCount = 96;
// A server that resumes answers on all connections at once, and a tunnel must not win that race.
constexpr Duration kRelayDelay = 25ms;
// A link that loses a few percent of its packets rarely passes this many requests, each in less
// than TCP's shortest retransmission timeout. The first are large, but TCP repairs the loss of one
// of their packets without that timeout.
constexpr int kSeriesRequestCount = 88;
constexpr int kSmallRequestCount = 64;
constexpr Duration kMaxSeriesRequestTime = 200ms;

// Single packets pass a congested link's queue. A request of several waits in it like the data of
// the present connection, which therefore answers first if it is only slow.
GetFencesRequest make_probe_request() { return {std::string(kLargeProbeSize, '\0')}; }

}  // namespace

void ConnectionProber::handle_failed_check() {
  ++check_count_;
  const bool is_due = std::has_single_bit(check_count_) || check_count_ % kMaxChecksPerProbe == 0;
  if (!is_due || check_count_ < kFirstProbeCheckCount) return;
  const auto is_queued = [this](const std::shared_ptr<Connection>& probe) {
    return probe && probe->is_established() && !probe->is_closed() &&
           check_count_ % kConnectedProbeCheckCount != 0;
  };
  has_failed_to_connect_ =
      check_count_ >= kMaxChecksPerProbe && direct_probe_ && !direct_probe_->is_established();
  if (!is_queued(direct_probe_)) start_probe(direct_probe_, Path::kDirect);
  if (check_count_ > kFirstProbeCheckCount && !is_queued(relayed_probe_)) {
    start_probe(relayed_probe_, Path::kRelayed);
  }
}

void ConnectionProber::probe_direct_link() {
  direct_probe_ = handlers_.open_connection(Path::kDirect);
  if (direct_probe_) continue_series(kSeriesRequestCount);
}

void ConnectionProber::probe_relayed_link(std::shared_ptr<Connection> tunnel) {
  relayed_probe_ = std::move(tunnel);
  send_probe_request(relayed_probe_, Path::kRelayed);
}

void ConnectionProber::continue_series(int remaining_count) {
  if (remaining_count == 0) {
    offer_candidate(std::move(direct_probe_), Path::kDirect);
    return;
  }
  series_deadline_ = clock_.now() + kMaxSeriesRequestTime;
  const auto request =
      remaining_count > kSmallRequestCount ? make_probe_request() : GetFencesRequest{};
  direct_probe_->start_call(request, [=, this](const StatusOr<GetFencesReply>& reply) {
    if (reply.ok() && is_in_series()) continue_series(remaining_count - 1);
  });
}

void ConnectionProber::close_candidate() {
  if (const auto connection = std::exchange(candidate_, {}).connection) connection->close();
}

void ConnectionProber::start_probe(std::shared_ptr<Connection>& probe, Path path) {
  probe = handlers_.open_connection(path);
  if (probe) send_probe_request(probe, path);
}

void ConnectionProber::send_probe_request(std::shared_ptr<Connection>& probe, Path path) {
  probe->start_call(make_probe_request(),
                    [this, &probe, path](const StatusOr<GetFencesReply>& reply) {
                      if (!reply.ok()) return;
                      if (path == Path::kDirect) {
                        offer_candidate(std::move(probe), path);
                        return;
                      }
                      relay_timer_.start(kRelayDelay, [this, connection = std::move(probe)] {
                        offer_candidate(connection, Path::kRelayed);
                      });
                    });
}

void ConnectionProber::offer_candidate(std::shared_ptr<Connection> connection, Path path) {
  if (path == Path::kRelayed && candidate_.connection && candidate_.path == Path::kDirect) return;
  close_candidate();
  candidate_ = {std::move(connection), path};
  // A copy, because the handler may destroy this object.
  std::function(handlers_.on_answer)();
}

}  // namespace ldfs
