#pragma once

#include <gtest/gtest.h>

#include "runtime/event_loop.h"
#include "simulator/simulator.h"
#include "transport/acceptor.h"

namespace ldfs {

struct EchoRequest {
  static constexpr MessageType kType = MessageType::kWrite;
  using Reply = EchoRequest;

  std::string text;
  std::vector<Buffer> buffers;

  bool operator==(const EchoRequest&) const = default;
};

// The fixture's server keeps it in `held_frames` and does not reply.
struct HeldRequest {
  static constexpr MessageType kType = MessageType::kRead;
  using Reply = EmptyReply;

  Buffer data;
};

inline Buffer make_filled_buffer(size_t size, char byte = 'x') {
  return Buffer::copy_from(std::string(size, byte));
}

// An echo server, on real loopback sockets if the parameter is true and in the simulator otherwise.
class TransportFixture : public testing::TestWithParam<bool> {
 public:
  static constexpr ClusterKey kClusterKey{7, {1, 2, 3}};
  static constexpr Duration kTimeout = 60s;

  TransportFixture() { start_server(); }

  void start_server(AcceptorOptions options = {.cluster_key = kClusterKey}) {
    acceptor.reset();
    options.address = address;
    acceptor =
        Acceptor::listen(server_runtime, options, [this](auto connection) {
          connection->set_handlers(
              {[this, &peer = *connection](Frame frame) { handle_frame(peer, std::move(frame)); },
               [this](Status error) { server_errors.push_back(std::move(error)); }});
          accepted.push_back(std::move(connection));
        }).value();
    if (GetParam()) address = fmt::format("127.0.0.1:{}", acceptor->get_port());
  }

  static Credential make_credential(Role role = Role::kUser) {
    return issue_credential(kClusterKey, {.role = role, .uid = 1000, .gids = {100}});
  }

  std::shared_ptr<Connection> connect(const Credential& credential = make_credential(),
                                      SessionId nonce = {1, 2}) const {
    return Connection::connect(client_runtime, address, credential, nonce, {});
  }

  template <typename T>
  T run_task(Task<T> task) {
    return GetParam() ? loop->run_task(std::move(task)) : simulator.run_task(std::move(task));
  }

  Status call_echo(const std::shared_ptr<Connection>& connection, size_t size = 1) {
    return run_task(connection->call(EchoRequest{"", {make_filled_buffer(size)}}, kTimeout))
        .status();
  }

  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition) {
    Clock& clock = client_runtime.clock;
    for (const TimePoint deadline = clock.now() + kTimeout; clock.now() < deadline;) {
      if (condition()) return true;
      run_task(sleep_for(clock, 1ms));
    }
    return false;
  }

  Simulator simulator;
  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  SimulatedProcess& server_process = simulator.add_process("server");
  Runtime server_runtime = GetParam() ? loop->get_runtime() : server_process.get_runtime();
  Runtime client_runtime =
      GetParam() ? loop->get_runtime() : simulator.add_process("client").get_runtime();
  std::string address = GetParam() ? "127.0.0.1:0" : "server:1";
  std::unique_ptr<Acceptor> acceptor;
  std::vector<std::shared_ptr<Connection>> accepted;
  std::vector<Frame> held_frames;
  std::vector<Status> server_errors;

 private:
  void handle_frame(Connection& peer, Frame frame) {
    if (frame.type == HeldRequest::kType) {
      held_frames.push_back(std::move(frame));
    } else {
      peer.send_reply(frame.request_id, decode<EchoRequest>(frame.body).value());
    }
  }
};

inline std::string get_network_name(const testing::TestParamInfo<bool>& info) {
  return info.param ? "Loopback" : "Simulated";
}

}  // namespace ldfs
