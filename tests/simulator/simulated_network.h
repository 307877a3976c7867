#pragma once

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

  // Stops the delivery of bytes and of the source's reset. Held bytes outlive the source.
  void hold() const;
  // Delivers the bytes held so far. Later bytes and the reset stay held.
  void release_bytes() const;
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
  // Partitions `host` from all others, including those added later.
  void isolate(const SimulatedHost& host);
  // Ends the partitions between two hosts; the partitions and isolation of one; all of them.
  void heal(const SimulatedHost& first, const SimulatedHost& second);
  void heal(const SimulatedHost& host);
  void heal_all();

 private:
  friend class SimulatedHost;
  friend class SimulatedSocket;

  struct Binding {
    SimulatedHost* host = nullptr;
    std::weak_ptr<Network::AcceptHandler> on_accept;
  };

  bool is_reachable(const SimulatedHost& source, const SimulatedHost& destination) const;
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
  // Limits what all connections together deliver to this host. 0 is unlimited.
  void set_receive_rate(uint64_t bytes_per_second) { receive_rate_ = bytes_per_second; }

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
  uint64_t receive_rate_ = 0;
  Duration receive_busy_until_{};
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  std::list<SimulatedSocket*> sockets_;
  std::vector<SimulatedNetwork::Binding*> bindings_;
};

}  // namespace ldfs
