#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "runtime/network.h"
#include "simulator/event_queue.h"
#include "simulator/seeded_random.h"

namespace ldfs {

class SimulatedHost;
class SimulatedSocket;

// They may change at any time.
struct SimulatedNetworkOptions {
  // One way.
  Duration min_latency = 50us;
  Duration max_latency = 200us;
  // The limit on the written but unread bytes of each direction of a connection.
  size_t buffer_size = 256 * kKiB;
  // That write() accepts only a random prefix of what fits.
  double short_write_probability = 0;
  // That closing a stream discards a random suffix of its bytes in flight, unless they are held.
  double discard_on_close_probability = 0;
  // Whether blocked bytes wait for TCP's next retransmission after a partition has healed.
  bool has_retransmission_backoff = false;
};

// A first-in, first-out queue with a fixed rate.
struct RateLimit {
  uint64_t bytes_per_second = 0;  // 0 is unlimited.
  Duration busy_until{};

  // Returns when `size` bytes that enter at `now` have passed.
  Duration add_transfer(Duration now, size_t size) {
    if (bytes_per_second == 0) return now;
    busy_until = std::max(busy_until, now) + Duration(size * std::nano::den / bytes_per_second);
    return busy_until;
  }
};

// One direction of a connection, as a proxy sees it. It stays valid after both ends have closed.
class NetworkFlow {
 public:
  explicit NetworkFlow(std::shared_ptr<SimulatedSocket> receiver)
      : receiver_(std::move(receiver)) {}

  bool operator==(const NetworkFlow&) const = default;
  SimulatedHost& get_source() const;
  SimulatedHost& get_destination() const;
  NetworkFlow get_reverse() const;
  // Unique among the flows of a simulation.
  uint64_t get_id() const;
  size_t get_undelivered_size() const;
  // The stream offset after the last byte that was written.
  uint64_t get_sent_offset() const;

  // Stops the delivery of bytes and of the source's reset. Held bytes outlive the source.
  void hold() const;
  // Delivers the bytes held so far, up to the stream offset `end_offset`. Later bytes and the reset
  // stay held.
  void release_bytes(uint64_t end_offset = UINT64_MAX) const;
  // Ends the hold.
  void release() const;
  // The destination sees a reset now, and loses the undelivered bytes.
  void reset() const;

 private:
  std::shared_ptr<SimulatedSocket> receiver_;
};

// The fabric between the hosts. A partition delays bytes and connection attempts until it heals,
// as TCP retransmission does.
class SimulatedNetwork {
 public:
  // Sees the bytes that each write() accepts, and may modify them or hold their flow.
  using Interceptor = std::function<void(const NetworkFlow& flow, std::span<char> bytes)>;

  SimulatedNetwork(EventQueue& events, uint64_t seed) : events_(events), random_(seed) {}

  SimulatedNetworkOptions& get_options() { return options_; }
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }

  void partition(const SimulatedHost& first, const SimulatedHost& second);
  void partition_one_way(const SimulatedHost& source, const SimulatedHost& destination);
  // Blocks each connection from its first write of a full packet on, as a wrong MTU does. Only
  // heal_all() ends it.
  void drop_large_packets(const SimulatedHost& source, const SimulatedHost& destination) {
    small_packet_links_.emplace(&source, &destination);
  }
  // Partitions `host` from all others, including those added later.
  void isolate(const SimulatedHost& host);
  // Ends the partitions between two hosts; the partitions and isolation of one; all of them.
  void heal(const SimulatedHost& first, const SimulatedHost& second);
  void heal(const SimulatedHost& host);
  void heal_all();
  // Limits what `source` delivers to `destination`. 0 is unlimited.
  void set_link_rate(const SimulatedHost& source, const SimulatedHost& destination,
                     uint64_t bytes_per_second) {
    link_limits_[{&source, &destination}].bytes_per_second = bytes_per_second;
  }
  // Each packet between the two hosts is lost with `probability`, in both directions. TCP hides a
  // loss as a delay of the connection. Only heal_all() or another call ends it.
  void set_packet_loss(const SimulatedHost& first, const SimulatedHost& second,
                       double probability) {
    loss_probabilities_[{&first, &second}] = loss_probabilities_[{&second, &first}] = probability;
  }

 private:
  friend class SimulatedHost;
  friend class SimulatedSocket;

  struct Binding {
    SimulatedHost* host = nullptr;
    std::weak_ptr<Network::AcceptHandler> on_accept;
  };

  bool is_reachable(const SimulatedHost& source, const SimulatedHost& destination) const;
  bool drops_large_packets(const SimulatedHost& source, const SimulatedHost& destination) const {
    return small_packet_links_.contains({&source, &destination});
  }
  // Returns when the bytes have passed all rate limits between the hosts.
  Duration add_transfer(SimulatedHost& source, SimulatedHost& destination, size_t size);
  double get_loss_probability(const SimulatedHost& source, const SimulatedHost& destination) const;
  void retransmit_blocked();

  EventQueue& events_;
  SeededRandom random_;
  SimulatedNetworkOptions options_;
  Interceptor interceptor_;
  uint64_t next_socket_id_ = 0;
  uint16_t next_ephemeral_port_ = 32768;
  std::map<std::string, SimulatedHost*> hosts_;
  std::map<std::string, Binding> bindings_;  // By address; never erased.
  absl::flat_hash_set<std::pair<const SimulatedHost*, const SimulatedHost*>> partitions_;
  absl::flat_hash_set<std::pair<const SimulatedHost*, const SimulatedHost*>> small_packet_links_;
  absl::flat_hash_map<std::pair<const SimulatedHost*, const SimulatedHost*>, RateLimit>
      link_limits_;
  absl::flat_hash_map<std::pair<const SimulatedHost*, const SimulatedHost*>, double>
      loss_probabilities_;
  absl::flat_hash_set<const SimulatedHost*> isolated_hosts_;
  std::vector<std::shared_ptr<SimulatedSocket>> blocked_receivers_;
};

// One host's view of the network. Listening on host 0.0.0.0 binds the host's name.
class SimulatedHost final : public Network {
 public:
  SimulatedHost(SimulatedNetwork& network, EventOwner& owner);

  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptHandler on_accept) override;
  std::unique_ptr<Stream> connect(const std::string& address) override;

  const std::string& get_name() const { return owner_.name; }
  size_t get_socket_count() const { return sockets_.size(); }
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  uint64_t get_received_bytes() const { return received_bytes_; }
  // The outgoing flows of this host's open sockets, oldest first.
  std::vector<NetworkFlow> list_flows() const;
  std::vector<NetworkFlow> list_flows_to(const SimulatedHost& destination) const;
  // Added to the latency of everything that this host sends or receives.
  void set_extra_latency(Duration latency) { extra_latency_ = latency; }
  // Limit all connections of this host together. 0 is unlimited.
  void set_send_rate(uint64_t bytes_per_second) { send_limit_.bytes_per_second = bytes_per_second; }
  void set_receive_rate(uint64_t bytes_per_second) {
    receive_limit_.bytes_per_second = bytes_per_second;
  }
  // Limits both directions together, as a CPU does. A sent byte counts as `send_cost` bytes.
  void set_total_rate(uint64_t bytes_per_second, double send_cost) {
    total_limit_.bytes_per_second = bytes_per_second;
    send_cost_ = send_cost;
  }
  // Takes `duration` from the total rate, as another program on its CPU does.
  void occupy_total_rate(Duration now, Duration duration) {
    total_limit_.busy_until = std::max(total_limit_.busy_until, now) + duration;
  }
  // What this host sends and receives passes the other hosts' limits.
  void exempt_from_limits() { is_exempt_ = true; }

 private:
  friend class SimulatedNetwork;
  friend class SimulatedProcess;
  friend class SimulatedSocket;

  void close_sockets();
  void lose_power() { has_power_ = false; }
  void restore_power();

  SimulatedNetwork& network_;
  EventOwner& owner_;
  bool has_power_ = true;
  Duration extra_latency_{};
  RateLimit send_limit_;
  RateLimit receive_limit_;
  RateLimit total_limit_;
  double send_cost_ = 1;
  bool is_exempt_ = false;
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  std::list<SimulatedSocket*> sockets_;
  std::vector<SimulatedNetwork::Binding*> bindings_;
};

}  // namespace ldfs
