#include "simulator/simulated_network.h"

#include <charconv>
#include <utility>

#include "simulator/simulated_socket.h"

namespace ldfs {
namespace {

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(uint16_t port, std::shared_ptr<Network::AcceptHandler> on_accept)
      : port_(port), on_accept_(std::move(on_accept)) {}

  uint16_t get_port() const override { return port_; }

 private:
  uint16_t port_;
  std::shared_ptr<Network::AcceptHandler> on_accept_;
};

std::string get_host_name(const std::string& address) {
  return address.substr(0, address.rfind(':'));
}

}  // namespace

void SimulatedNetwork::partition(const SimulatedHost& first, const SimulatedHost& second) {
  partitions_.insert({{&first, &second}, {&second, &first}});
}

void SimulatedNetwork::partition_one_way(const SimulatedHost& source,
                                         const SimulatedHost& destination) {
  partitions_.emplace(&source, &destination);
}

void SimulatedNetwork::isolate(const SimulatedHost& host) { isolated_hosts_.insert(&host); }

void SimulatedNetwork::heal(const SimulatedHost& first, const SimulatedHost& second) {
  partitions_.erase({&first, &second});
  partitions_.erase({&second, &first});
  retransmit_blocked();
}

void SimulatedNetwork::heal(const SimulatedHost& host) {
  isolated_hosts_.erase(&host);
  absl::erase_if(partitions_,
                 [&](const auto& pair) { return pair.first == &host || pair.second == &host; });
  retransmit_blocked();
}

void SimulatedNetwork::heal_all() {
  isolated_hosts_.clear();
  partitions_.clear();
  small_packet_links_.clear();
  loss_probabilities_.clear();
  retransmit_blocked();
}

bool SimulatedNetwork::is_reachable(const SimulatedHost& source,
                                    const SimulatedHost& destination) const {
  return &source == &destination ||
         (source.has_power_ && destination.has_power_ && !isolated_hosts_.contains(&source) &&
          !isolated_hosts_.contains(&destination) &&
          !partitions_.contains({&source, &destination}));
}

Duration SimulatedNetwork::add_transfer(SimulatedHost& source, SimulatedHost& destination,
                                        size_t size) {
  const Duration now = events_.now();
  if (source.is_exempt_ || destination.is_exempt_) return now;
  const auto link = link_limits_.find(
      std::pair<const SimulatedHost*, const SimulatedHost*>(&source, &destination));
  const auto send_size = static_cast<size_t>(source.send_cost_ * static_cast<double>(size));
  return std::max({source.send_limit_.add_transfer(now, size),
                   source.total_limit_.add_transfer(now, send_size),
                   destination.total_limit_.add_transfer(now, size),
                   destination.receive_limit_.add_transfer(now, size),
                   link == link_limits_.end() ? now : link->second.add_transfer(now, size)});
}

double SimulatedNetwork::get_loss_probability(const SimulatedHost& source,
                                              const SimulatedHost& destination) const {
  const auto found = loss_probabilities_.find(std::pair(&source, &destination));
  return found == loss_probabilities_.end() ? 0 : found->second;
}

void SimulatedNetwork::retransmit_blocked() {
  for (const auto& receiver : std::exchange(blocked_receivers_, {})) receiver->retransmit();
}

SimulatedHost::SimulatedHost(SimulatedNetwork& network, EventOwner& owner)
    : network_(network), owner_(owner) {
  network.hosts_[owner.name] = this;
}

StatusOr<std::unique_ptr<Listener>> SimulatedHost::listen(const std::string& address,
                                                          AcceptHandler on_accept) {
  const std::string host_name = get_host_name(address);
  const std::string_view port_text = std::string_view(address).substr(address.rfind(':') + 1);
  uint16_t port = 0;
  if (std::from_chars(port_text.begin(), port_text.end(), port).ec != std::errc()) {
    return make_error(EINVAL, "address {:?} is not HOST:PORT", address);
  }
  if (port == 0) port = network_.next_ephemeral_port_++;
  SimulatedNetwork::Binding& binding =
      network_
          .bindings_[fmt::format("{}:{}", host_name == "0.0.0.0" ? get_name() : host_name, port)];
  if (!binding.on_accept.expired()) return make_error(EADDRINUSE, "{:?} is in use", address);
  auto handler = std::make_shared<AcceptHandler>(std::move(on_accept));
  binding = {this, handler};
  bindings_.push_back(&binding);
  return std::make_unique<SimulatedListener>(port, std::move(handler));
}

std::unique_ptr<Stream> SimulatedHost::connect(const std::string& address) {
  SimulatedNetwork::Binding& binding = network_.bindings_[address];
  if (binding.host == nullptr) {
    const auto named_host = network_.hosts_.find(get_host_name(address));
    binding.host = named_host == network_.hosts_.end() ? this : named_host->second;
  }
  return SimulatedSocket::connect(*this, *binding.host, binding);
}

std::vector<NetworkFlow> SimulatedHost::list_flows() const {
  std::vector<NetworkFlow> flows;
  flows.reserve(sockets_.size());
  for (const SimulatedSocket* socket : sockets_) flows.push_back(socket->get_outgoing_flow());
  return flows;
}

std::vector<NetworkFlow> SimulatedHost::list_flows_to(const SimulatedHost& destination) const {
  std::vector<NetworkFlow> flows = list_flows();
  std::erase_if(flows, [&](const auto& flow) { return &flow.get_destination() != &destination; });
  return flows;
}

void SimulatedHost::close_sockets() {
  for (SimulatedNetwork::Binding* binding : std::exchange(bindings_, {})) {
    if (binding->host == this) binding->on_accept.reset();
  }
  while (!sockets_.empty()) sockets_.front()->close();
}

void SimulatedHost::restore_power() {
  if (!std::exchange(has_power_, true)) network_.retransmit_blocked();
}

}  // namespace ldfs
