#include <gmock/gmock.h>

#include "transport/channel.h"
#include "unit/transport/transport_fixture.h"

namespace ldfs {
namespace {

using ConnectionTest = TransportFixture;
INSTANTIATE_TEST_SUITE_P(, ConnectionTest, testing::Bool(), get_network_name);
using PausedServerTest = TransportFixture;
INSTANTIATE_TEST_SUITE_P(, PausedServerTest, testing::Values(false), get_network_name);

static_assert(sizeof(Connection) <= 512);

TEST_P(ConnectionTest, EchoesPipelinedFramesOfMixedSizesInOrder) {
  SeededRandom& random = simulator.get_random();
  const auto connection = connect();
  constexpr size_t kCallCount = 600;
  size_t reply_count = 0;
  for (size_t index = 0; index < kCallCount; ++index) {
    EchoRequest request{std::to_string(index), std::vector<Buffer>(index % 4)};
    for (Buffer& buffer : request.buffers) {
      buffer = Buffer::allocate(random.draw_between(0, 1 << random.draw_between(0, 20)));
      random.fill_bytes(buffer.span());
    }
    connection->start_call(request, [&, request, index](const StatusOr<EchoRequest>& reply) {
      EXPECT_EQ(reply_count++, index);
      EXPECT_TRUE(reply.ok() && *reply == request) << reply.status();
    });
  }
  ASSERT_TRUE(run_until([&] { return reply_count == kCallCount; }));
  EXPECT_EQ(connection->get_unsent_bytes(), 0);
}

// So many connections are ready at once that a real loop passes transfers to its socket threads.
TEST_P(ConnectionTest, EchoesOnManyBusyConnectionsWhileOthersClose) {
  SeededRandom& random = simulator.get_random();
  std::vector<std::shared_ptr<Connection>> connections(100);
  for (auto& connection : connections) connection = connect();
  for (size_t round = 0; round < 20; ++round) {
    std::vector<size_t> pending_counts(connections.size());
    for (size_t call_index = 0; call_index < 2 * connections.size(); ++call_index) {
      const size_t index = random.draw_between(size_t{0}, connections.size() - 1);
      EchoRequest request{"", {Buffer::allocate(random.draw_between(0, 50'000))}};
      random.fill_bytes(request.buffers[0].span());
      ++pending_counts[index];
      connections[index]->start_call(request, [&, request, index](const auto& reply) {
        EXPECT_TRUE(reply.ok() && *reply == request) << reply.status();
        --pending_counts[index];
      });
    }
    run_task(sleep_for(client_runtime.clock, 0ms));
    connections[round] = connect();
    pending_counts[round] = 0;
    ASSERT_TRUE(run_until([&] { return std::ranges::max(pending_counts) == 0; }));
  }
}

TEST_P(ConnectionTest, ErrorReplyKeepsErrnoAndConnection) {
  const auto connection = connect();
  Status status;
  connection->start_call(HeldRequest{}, [&](const auto& reply) { status = reply.status(); });
  ASSERT_TRUE(run_until([&] { return !held_frames.empty(); }));
  accepted[0]->send_error(held_frames[0].request_id, make_error(ENOSPC, "full"));
  ASSERT_TRUE(run_until([&] { return !status.ok(); }));
  EXPECT_EQ(status, make_error(ENOSPC, "full"));
  EXPECT_EQ(call_echo(connection), OkStatus());
}

TEST_P(ConnectionTest, SessionDependsOnCredentialAndNonce) {
  for (const auto& [role, nonce] : std::vector<std::pair<Role, SessionId>>{
           {Role::kUser, {1}}, {Role::kUser, {1}}, {Role::kUser, {2}}, {Role::kNode, {1}}}) {
    ASSERT_EQ(call_echo(connect(make_credential(role), nonce)), OkStatus());
    EXPECT_EQ(accepted.back()->get_peer_identity(), make_credential(role).identity);
  }
  EXPECT_EQ(accepted[0]->get_session(), accepted[1]->get_session());
  EXPECT_NE(accepted[0]->get_session(), accepted[2]->get_session());
  EXPECT_NE(accepted[0]->get_session(), accepted[3]->get_session());
}

TEST_P(ConnectionTest, RejectsInvalidCredentials) {
  std::vector credentials(5, make_credential());
  credentials[0].identity.role = Role::kServer;
  credentials[1].identity.uid = 0;
  credentials[2].secret[0] ^= 1;
  credentials[3].cluster_public_key = {};
  credentials[4] = issue_credential({8, kClusterKey.key}, {});
  for (const Credential& credential : credentials) {
    const auto connection = connect(credential);
    EXPECT_EQ(get_errno(call_echo(connection)), EACCES);
    EXPECT_FALSE(connection->is_established());
  }
  EXPECT_TRUE(accepted.empty());
}

TEST_P(ConnectionTest, ReportsRefusedConnection) {
  acceptor.reset();
  const auto connection = connect();
  EXPECT_EQ(get_errno(call_echo(connection)), ECONNREFUSED);
  EXPECT_EQ(get_errno(call_echo(connection)), ECONNREFUSED);
}

TEST_P(ConnectionTest, FrameLimitDependsOnRole) {
  EXPECT_EQ(call_echo(connect(make_credential(Role::kServer)), 9 * kMiB), OkStatus());
  const auto client = connect();
  EXPECT_EQ(call_echo(client, kMaxStripeSize), OkStatus());
  EXPECT_FALSE(call_echo(client, kMaxClientFrameSize).ok());
  EXPECT_THAT(server_errors, testing::Contains(testing::ResultOf(get_errno, EMSGSIZE)));
}

TEST_P(ConnectionTest, CloseFailsCallsAndDropsCallbacks) {
  const auto connection = connect();
  connection->start_call(HeldRequest{}, [](const auto&) { ADD_FAILURE(); });
  Timer timer(client_runtime.clock);
  timer.start(5ms, [&] { connection->close(); });
  EXPECT_EQ(get_errno(run_task(connection->call(HeldRequest{}, kTimeout)).status()), ECONNRESET);
}

TEST_P(ConnectionTest, ReportsReset) {
  const auto connection = connect();
  ASSERT_EQ(call_echo(connection), OkStatus());
  accepted[0]->close();
  EXPECT_EQ(get_errno(call_echo(connection)), ECONNRESET);
  EXPECT_TRUE(connection->is_closed());
}

struct HeldRequestView {
  static constexpr MessageType kType = HeldRequest::kType;

  BufferView data;
};

TEST_P(ConnectionTest, ReadsNoBorrowedBufferAfterClose) {
  const auto connection = connect();
  ASSERT_EQ(call_echo(connection), OkStatus());
  std::string bytes(64 * kKiB, 'x');
  for (size_t index = 0; index < 500; ++index) {
    connection->send(HeldRequestView{BufferView::borrow(bytes)});
  }
  ASSERT_TRUE(run_until([&] { return !held_frames.empty(); }));
  connection->close();
  std::ranges::fill(bytes, 'y');
  ASSERT_TRUE(run_until([&] { return !server_errors.empty(); }));
  for (const Frame& frame : held_frames) {
    EXPECT_EQ(decode<HeldRequest>(frame.body)->data, make_filled_buffer(bytes.size()));
  }
}

TEST_P(ConnectionTest, NoCallbackRunsAfterLastReferenceIsDropped) {
  for (const bool is_refused : {false, true}) {
    if (is_refused) acceptor.reset();
    auto connection = connect();
    connection->set_handlers({.on_close = [](const Status&) { ADD_FAILURE(); }});
    connection->start_call(EchoRequest{}, [&](const auto&) { connection.reset(); });
    connection->start_call(EchoRequest{}, [](const auto&) { ADD_FAILURE(); });
    ASSERT_TRUE(run_until([&] { return !connection; }));
  }
}

TEST_P(ConnectionTest, FullMemoryPausesOnlyLargeClientFrames) {
  simulator.get_network().get_options().buffer_size = 64 * kKiB;
  start_server({.cluster_key = kClusterKey, .request_memory_bytes = 100'000});
  const auto paused = connect();
  for (int index = 0; index < 5; ++index) paused->send(HeldRequest{make_filled_buffer(47'008)});
  ASSERT_TRUE(run_until([&] { return acceptor->is_memory_exhausted(); }));

  EXPECT_EQ(call_echo(connect()), OkStatus());
  EXPECT_EQ(call_echo(connect(make_credential(Role::kServer)), kMiB), OkStatus());
  const TimePoint start_time = client_runtime.clock.now();
  EXPECT_TRUE(run_until([&] {
    return paused->get_idle_time() + 100ms < client_runtime.clock.now() - start_time;
  })) << "no keepalive arrived";
  EXPECT_EQ(held_frames.size(), 3);

  // The fourth frame may keep a buffer that fills the memory before the fifth has arrived whole.
  size_t frame_count = 0;
  ASSERT_TRUE(run_until([&] {
    frame_count += std::exchange(held_frames, {}).size();
    return frame_count == 5;
  }));
  EXPECT_FALSE(acceptor->is_memory_exhausted());
}

TEST_P(PausedServerTest, SeriesOfShortWaitsForMemoryGetsKeepalives) {
  start_server({.cluster_key = kClusterKey, .request_memory_bytes = 1});
  const auto connection = connect();
  for (int index = 0; index < 30; ++index)
    connection->send(HeldRequest{make_filled_buffer(47'008)});
  for (int index = 0; index < 20; ++index) {
    simulator.run_for(60ms);
    ASSERT_TRUE(acceptor->is_memory_exhausted());
    ASSERT_LE(connection->get_idle_time(), 150ms);
    held_frames.clear();
  }
}

TEST_P(PausedServerTest, MemoryLimitCountsTheBufferThatOneFrameOfABatchKeeps) {
  constexpr size_t kBatchBytes = 5 * 47'008;
  constexpr size_t kLimitBytes = 8 * kBatchBytes;
  start_server({.cluster_key = kClusterKey, .request_memory_bytes = kLimitBytes});
  const auto connection = connect();
  std::vector<Frame> kept_frames;
  size_t shared_buffer_count = 0;
  while (!acceptor->is_memory_exhausted()) {
    for (int index = 0; index < 5; ++index)
      connection->send(HeldRequest{make_filled_buffer(47'008)});
    simulator.run_for(10ms);
    if (held_frames.size() < 5) break;
    const Buffer& first = held_frames.front().body;
    const size_t distance = held_frames.back().body.data() - first.data();
    // In one buffer only frame headers lie between the bodies. Separate blocks may be near too.
    if (distance > 4 * first.size() && distance <= 4 * (first.size() + 64)) ++shared_buffer_count;
    kept_frames.push_back(std::move(held_frames.front()));
    held_frames.clear();
  }
  EXPECT_GT(shared_buffer_count, 0);
  EXPECT_LE(shared_buffer_count * kBatchBytes, kLimitBytes);
}

TEST_P(ConnectionTest, PausedConnectionDetectsReset) {
  start_server({.cluster_key = kClusterKey, .request_memory_bytes = 1});
  const auto paused = connect();
  for (int index = 0; index < 2; ++index) paused->send(HeldRequest{make_filled_buffer(20'000)});
  ASSERT_TRUE(run_until([&] { return acceptor->is_memory_exhausted(); }));
  paused->close();
  ASSERT_TRUE(run_until([&] { return !server_errors.empty(); }));
  EXPECT_FALSE(acceptor->is_memory_exhausted());
  EXPECT_EQ(held_frames.size(), 1);
}

TEST_P(ConnectionTest, DropsUnreadFramesOfClosedClientButNotOfClosedServer) {
  for (const Role role : {Role::kUser, Role::kServer}) {
    const auto connection = connect(make_credential(role));
    ASSERT_EQ(call_echo(connection), OkStatus());
    server_process.pause();
    connection->send(HeldRequest{});
    if (GetParam()) {
      client_runtime.clock.post_flush([&] { connection->close(); });
    } else {
      simulator.run_for(1s);
      connection->close();
      simulator.run_for(1s);
    }
    server_process.resume();
    ASSERT_TRUE(run_until([&] { return accepted.back()->is_closed(); }));
    EXPECT_EQ(held_frames.size(), role == Role::kServer ? 1 : 0);
  }
}

TEST_P(ConnectionTest, ChannelReconnectsWithSameSession) {
  Channel channel(client_runtime, address, make_credential());
  const auto first = channel.get_connection();
  ASSERT_TRUE(run_task(channel.call(EchoRequest{}, kTimeout)).ok());
  accepted[0]->close();
  ASSERT_TRUE(run_until([&] { return first->is_closed(); }));
  ASSERT_TRUE(run_task(channel.call(EchoRequest{}, kTimeout)).ok());
  EXPECT_EQ(accepted.at(1)->get_session(), accepted[0]->get_session());
}

TEST_P(ConnectionTest, ChannelKeepsItsConnectionAfterACallWithAnExpiredTimeout) {
  Channel channel(client_runtime, address, make_credential());
  const auto connection = channel.get_connection();
  ASSERT_TRUE(run_task(channel.call(EchoRequest{}, kTimeout)).ok());
  for (const Duration timeout : {Duration(-20ms), -5ns, 0ns}) {
    EXPECT_EQ(get_errno(run_task(channel.call(HeldRequest{}, timeout)).status()), ETIMEDOUT);
    ASSERT_FALSE(connection->is_closed()) << timeout.count();
  }
}

TEST_P(PausedServerTest, ChannelResetsOnlySilentConnection) {
  Channel channel(client_runtime, address, make_credential());
  const auto connection = channel.get_connection();
  ASSERT_EQ(call_echo(connection), OkStatus());
  EXPECT_EQ(get_errno(run_task(channel.call(HeldRequest{}, 1s)).status()), ETIMEDOUT);
  EXPECT_FALSE(connection->is_closed());
  server_process.pause();
  EXPECT_EQ(get_errno(run_task(channel.call(HeldRequest{}, 1s)).status()), ETIMEDOUT);
  EXPECT_TRUE(connection->is_closed());
}

}  // namespace
}  // namespace ldfs
