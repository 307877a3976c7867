#pragma once

#include "simulator/simulated_network.h"

namespace ldfs {

// The kernel's state of one end of a connection, with the flow that it receives. Both ends share
// one allocation, which lives as long as a stream, a flow or an event refers to either.
class SimulatedSocket {
 public:
  static std::unique_ptr<Stream> connect(SimulatedHost& source, SimulatedHost& destination,
                                         const SimulatedNetwork::Binding& binding);

  NetworkFlow get_outgoing_flow() const { return NetworkFlow(peer_->share()); }
  void close();
  // Delivers what a partition or a host without power had blocked.
  void retransmit();

 private:
  friend class NetworkFlow;
  class OwningStream;

  enum class State : uint8_t { kConnecting, kAccepting, kEstablished, kClosed };
  struct Handlers {
    Callback on_readable;
    Callback on_writable;
  };

  SimulatedNetwork& get_network() const { return host_->network_; }
  std::shared_ptr<SimulatedSocket> share() { return {allocation_.lock(), this}; }
  uint64_t get_sent_offset() const { return buffer_offset_ + buffer_.size(); }
  size_t get_free_space() const;
  bool is_reachable_from_peer() const;
  bool is_readable() const;
  bool is_writable() const;
  Status make_reset_error() const;

  StatusOr<size_t> read(std::span<char> destination);
  StatusOr<size_t> write(std::span<const std::string_view> sources);

  std::unique_ptr<Stream> open_stream();
  void send_reset();
  // Delays the incoming flow by the retransmissions that `packet_count` packets need.
  void add_loss_delay(size_t packet_count);
  // Schedules the arrival of everything that the peer has sent so far.
  void schedule_arrival();
  void deliver_arrivals();
  void deliver_bytes();
  void accept_connection();
  void schedule_handlers(Duration delay = 0ns);
  void run_handlers();

  std::weak_ptr<void> allocation_;
  SimulatedHost* host_ = nullptr;
  SimulatedSocket* peer_ = nullptr;
  const SimulatedNetwork::Binding* binding_ = nullptr;
  std::list<SimulatedSocket*>::iterator host_position_;
  std::shared_ptr<Handlers> handlers_;
  uint64_t id_ = 0;

  // Offsets in the incoming stream: buffer <= read <= delivered <= arrived <= sent. The bytes
  // between delivered and arrived are held or blocked.
  std::vector<char> buffer_;
  uint64_t buffer_offset_ = 0;
  uint64_t read_offset_ = 0;
  uint64_t delivered_offset_ = 0;
  uint64_t arrived_offset_ = 0;
  Duration last_arrival_time_{};
  Duration block_time_{};

  State state_ = State::kConnecting;
  bool is_reset_sent_ = false;  // By the peer, like the next two.
  bool has_reset_arrived_ = false;
  bool is_reset_delivered_ = false;
  bool is_held_ = false;
  bool is_blocked_ = false;
  bool has_dropped_packet_ = false;
  bool is_refused_ = false;
  bool is_reading_enabled_ = true;
  bool is_waiting_to_write_ = false;
  bool are_handlers_scheduled_ = false;
};

}  // namespace ldfs
