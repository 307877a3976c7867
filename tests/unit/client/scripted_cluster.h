// A client on the simulator, against servers whose replies to I/O requests the test chooses.
#pragma once

#include <gtest/gtest.h>

#include "client/client.h"
#include "protocol/data_messages.h"
#include "protocol/grant_messages.h"
#include "simulator/simulator.h"
#include "transport/acceptor.h"

namespace ldfs {

inline constexpr ClusterKey kClusterKey{7, {1, 2, 3}};

template <typename Request>
struct ReceivedRequest : Request {
  std::shared_ptr<Connection> connection;
  uint64_t request_id = 0;

  void send_reply(const Request::Reply& reply = {}) const {
    connection->send_reply(request_id, reply);
  }
  void send_error(int error_number) const {
    connection->send_error(request_id, make_status(error_number, "scripted error"));
  }
  void send_refusal(Refusal refusal) const {
    connection->send_error(request_id, make_refusal(refusal, "scripted refusal"));
  }
};

// Answers requests for routes and fences from `routes`, and queues all other frames.
class ScriptedServer {
 public:
  ScriptedServer(Simulator& simulator, const std::string& name, ServerId id,
                 const RouteDelta& routes)
      : process(simulator.add_process(name)), simulator_(simulator), id_(id), routes_(routes) {
    acceptor_ = Acceptor::listen(process.get_runtime(), {name + ":1", kClusterKey},
                                 [this](const auto& connection) { add_connection(connection); })
                    .value();
  }

  template <typename Request>
  ReceivedRequest<Request> wait_for_request() {
    auto& queue = queues_[Request::kType];
    LDFS_CHECK(simulator_.run_until([&] { return !queue.empty(); }), "no request arrived");
    const auto [connection, frame] = queue.front();
    queue.pop_front();
    return {decode<Request>(frame.body).value(), connection, frame.request_id};
  }
  ReceivedRequest<WriteRequest> wait_for_write() { return wait_for_request<WriteRequest>(); }
  size_t get_queued_count(MessageType type) { return queues_[type].size(); }

  void reset_connections() {
    for (const auto& connection : connections_) connection->close();
  }

  SimulatedProcess& process;
  Condition routes_changed{process.get_clock()};
  bool is_active = true;
  bool grants_all = true;    // Otherwise it queues each RequestGrant.
  bool reserves_all = true;  // Otherwise it queues each ReserveResendRequest.
  Version fence{1, 0};
  size_t frame_count = 0;

 private:
  void add_connection(const std::shared_ptr<Connection>& connection) {
    connection->set_handlers({[this, index = connections_.size()](Frame frame) {
      tasks_.spawn(handle_frame(connections_[index], std::move(frame)));
    }});
    connections_.push_back(connection);
  }

  Task<> handle_frame(std::shared_ptr<Connection> connection, Frame frame) {
    ++frame_count;
    if (frame.type == MessageType::kGetRoutes) {
      const auto request = decode<GetRoutesRequest>(frame.body).value();
      if (request.known_revision == routes_.revision) {
        co_await routes_changed.wait_for(request.max_wait);
      }
      connection->send_reply(frame.request_id, routes_);
    } else if (frame.type == MessageType::kGetFences) {
      GetFencesReply reply{routes_.revision};
      for (const GroupRoute& route : routes_.groups) {
        if (is_active && route.servers.front() == id_) reply.fences.push_back({route.id, fence});
      }
      connection->send_reply(frame.request_id, reply);
    } else if (frame.type == RequestGrant::kType && grants_all) {
      connection->send_reply(frame.request_id,
                             Grant{decode<RequestGrant>(frame.body)->piece_count});
    } else if (frame.type == ReserveResendRequest::kType && reserves_all) {
      connection->send_reply(frame.request_id, ReserveResendReply{});
    } else {
      queues_[frame.type].emplace_back(connection, frame);
    }
  }

  Simulator& simulator_;
  ServerId id_;
  const RouteDelta& routes_;
  std::unique_ptr<Acceptor> acceptor_;
  std::vector<std::shared_ptr<Connection>> connections_;
  std::map<MessageType, std::deque<std::pair<std::shared_ptr<Connection>, Frame>>> queues_;
  TaskGroup tasks_;
};

// `file` has only group 0. In group 1 the two servers have the opposite roles.
class ScriptedClusterTest : public testing::Test {
 public:
  ScriptedClusterTest() { start_client(); }

  void start_client() {
    client.emplace(client_process.get_runtime(),
                   ClientOptions{{{"manager:1"}, issue_credential(kClusterKey, {}), 60s}});
    EXPECT_EQ(simulator.run_task(client->prepare_file(file.capability, /*is_created=*/false,
                                                      client_process.get_clock().now() + 60s)),
              OkStatus());
  }

  // Makes `backup` the primary of group 0.
  void fail_over() { change_primary(/*failover_epoch=*/2); }
  void hand_over() { change_primary(/*failover_epoch=*/1); }
  void change_primary(Epoch failover_epoch) {
    routes.groups[0] = {0, ++routes.revision, 2, false, {1, 0}, failover_epoch};
    backup.routes_changed.notify_all();
  }

  template <typename T>
  Future<T> start_task(Task<T> task) {
    const Future<T> result(client_process.get_clock());
    tasks.spawn(forward_result(std::move(task), result));
    return result;
  }
  Future<Status> start_write(IoOptions options = {}) {
    return start_task(client->write(file, "data", 0, std::move(options)));
  }

  template <typename T>
  T wait_for_result(const Future<T>& future) {
    return simulator.run_task(
        [](Future<T> result) -> Task<T> { co_return co_await result; }(future));
  }
  int wait_for_errno(const Future<Status>& future) { return get_errno(wait_for_result(future)); }

  Simulator simulator;
  RouteDelta routes{1,
                    {{0, 1, "primary", "primary:1"}, {1, 1, "backup", "backup:1"}},
                    {{0, 1, 1, false, {0, 1}}, {1, 1, 1, false, {1, 0}}}};
  ScriptedServer primary{simulator, "primary", 0, routes};
  ScriptedServer backup{simulator, "backup", 1, routes};
  ScriptedServer manager{simulator, "manager", 2, routes};
  SimulatedProcess& client_process = simulator.add_process("client");
  FileHandle file{{.layout = {5, kMiB, 1}, .can_read = true, .can_write = true}, "/file"};
  std::optional<Client> client;
  TaskGroup tasks;
};

}  // namespace ldfs
