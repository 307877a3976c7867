#include "client/metadata/manager_channel.h"

#include <gtest/gtest.h>

#include "protocol/data_messages.h"
#include "protocol/request_outcome.h"
#include "simulator/simulator.h"
#include "transport/acceptor.h"
#include "transport/connection_list.h"

namespace ldfs {
namespace {

constexpr ClusterKey kKey{7, {1, 2, 3}};

// One manager, which refuses requests with EAGAIN until `ready_time`.
struct ManagerChannelTest : testing::Test {
  void handle_frame(const std::shared_ptr<Connection>& connection, const Frame& frame) {
    if (simulator.now() >= ready_time) {
      connection->send_reply(frame.request_id, RouteDelta{});
    } else {
      ++refusal_count;
      connection->send_error(frame.request_id, make_error(EAGAIN, "waiting for etcd"));
    }
  }

  Status call_manager(Duration timeout) {
    return simulator.run_task(channel.call(GetRoutesRequest{}, timeout)).status();
  }

  // Returns the time from the end of the outage to the reply.
  Duration measure_recovery_delay(Duration outage_time) {
    ready_time = simulator.now() + outage_time;
    EXPECT_EQ(call_manager(2min), OkStatus());
    return simulator.now() - ready_time;
  }

  Simulator simulator;
  Duration ready_time = Duration::max();
  size_t refusal_count = 0;
  ConnectionList connections{UINT64_MAX, std::bind_front(&ManagerChannelTest::handle_frame, this)};
  std::unique_ptr<Acceptor> acceptor =
      Acceptor::listen(simulator.add_process("manager").get_runtime(), {"manager:1", kKey},
                       std::bind_front(&ConnectionList::add_connection, &connections))
          .value();
  ManagerChannel channel{simulator.add_process("client").get_runtime(),
                         {{"manager:1"}, issue_credential(kKey, {.role = Role::kNode})}};
};

TEST_F(ManagerChannelTest, LongOutageCostsAboutOneConnectionPerSecond) {
  EXPECT_LT(measure_recovery_delay(60s), 1100ms);
  EXPECT_LT(refusal_count, 90);
}

TEST_F(ManagerChannelTest, ReplyResetsTheDelay) {
  measure_recovery_delay(60s);
  EXPECT_LT(measure_recovery_delay(100ms), 100ms);
}

TEST_F(ManagerChannelTest, IdlePeriodResetsTheDelay) {
  EXPECT_EQ(get_errno(call_manager(60s)), ETIMEDOUT);
  EXPECT_LT(measure_recovery_delay(100ms), 100ms);
}

enum class ManagerKind : uint8_t {
  kServing,
  kDown,
  kOtherKey,
  kOutdatedData,
  kStarting,
  kUnready,
  kUnreachable
};

// Returns the errno of a call to managers of `kinds`.
int call_managers(const std::vector<ManagerKind>& kinds) {
  Simulator simulator;
  Timer heal_timer(simulator.add_process("network").get_clock());
  std::deque<ConnectionList> connections;
  std::vector<std::unique_ptr<Acceptor>> acceptors;
  ManagerChannelOptions options{.credential = issue_credential(kKey, {.role = Role::kNode})};
  for (const ManagerKind kind : kinds) {
    const std::string name = fmt::format("manager-{}", options.addresses.size());
    options.addresses.push_back(name + ":1");
    SimulatedProcess& process = simulator.add_process(name);
    const Runtime runtime = process.get_runtime();
    if (kind == ManagerKind::kDown) continue;
    connections.emplace_back(
        UINT64_MAX,
        [&simulator, kind](const std::shared_ptr<Connection>& connection, const Frame& frame) {
          if (kind == ManagerKind::kUnready ||
              (kind == ManagerKind::kStarting && simulator.now() < 1s)) {
            connection->send_error(frame.request_id,
                                   make_outcome_status(RequestOutcome::kUnknown, "not ready"));
          } else if (kind != ManagerKind::kOutdatedData) {
            connection->send_reply(frame.request_id, RouteDelta{});
          } else {
            connection->send_error(frame.request_id, make_error(EIO, "the data is outdated"));
          }
        });
    if (kind == ManagerKind::kUnreachable) {
      simulator.get_network().isolate(process.get_host());
      heal_timer.start(5s, [&] { simulator.get_network().heal_all(); });
    }
    const ClusterKey key = kind == ManagerKind::kOtherKey ? ClusterKey{7, {4}} : kKey;
    acceptors.push_back(
        Acceptor::listen(runtime, {name + ":1", key},
                         std::bind_front(&ConnectionList::add_connection, &connections.back()))
            .value());
  }
  ManagerChannel channel(simulator.add_process("client").get_runtime(), std::move(options));
  return get_errno(simulator.run_task(channel.call(GetRoutesRequest{}, 10s)).status());
}

TEST(ManagerRefusalTest, IsFinalOnlyIfNoManagerServesAndMostRefuse) {
  using enum ManagerKind;
  for (const auto& [kind, error_number] : {std::pair(kOtherKey, EACCES), {kOutdatedData, EIO}}) {
    EXPECT_EQ(call_managers({kind, kServing, kServing}), 0);
    EXPECT_EQ(call_managers({kind, kind, kServing}), 0);
    EXPECT_EQ(call_managers({kind, kDown, kDown}), ETIMEDOUT);
    EXPECT_EQ(call_managers({kind, kDown, kind}), error_number);
    EXPECT_EQ(call_managers({kind}), error_number);
  }
}

TEST(ManagerRefusalTest, OfOutdatedManagersWaitsForOneThatIsNotReady) {
  using enum ManagerKind;
  EXPECT_EQ(call_managers({kOutdatedData, kOutdatedData, kStarting}), 0);
  EXPECT_EQ(call_managers({kOutdatedData, kOutdatedData, kUnready}), EIO);
}

TEST(ManagerRefusalTest, OfOutdatedManagersWaitsForOneThatDoesNotAnswer) {
  using enum ManagerKind;
  EXPECT_EQ(call_managers({kOutdatedData, kOutdatedData, kUnreachable}), 0);
  EXPECT_EQ(call_managers({kUnreachable, kOutdatedData, kOutdatedData}), 0);
}

}  // namespace
}  // namespace ldfs
