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
// A server that resumes answers on all connections at once, and a tunnel must not win that race.
constexpr Duration kRelayDelay = 25ms;

}  // namespace

void ConnectionProber::handle_failed_check() {
  ++check_count_;
  const bool is_due = std::has_single_bit(check_count_) || check_count_ % kMaxChecksPerProbe == 0;
  if (!is_due || check_count_ < kFirstProbeCheckCount) return;
  start_probe(direct_probe_, Path::kDirect);
  if (check_count_ > kFirstProbeCheckCount) start_probe(relayed_probe_, Path::kRelayed);
}

void ConnectionProber::close_candidate() {
  if (const auto connection = std::exchange(candidate_, {}).connection) connection->close();
}

void ConnectionProber::start_probe(std::shared_ptr<Connection>& probe, Path path) {
  probe = handlers_.open_connection(path);
  if (!probe) return;
  // Single packets pass a congested link's queue. A request of several waits in it like the data of
  // the present connection, which therefore answers first if it is only slow.
  probe->start_call(GetFencesRequest{std::string(kLargeProbeSize, '\0')},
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
