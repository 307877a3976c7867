#include "runtime/io_loops.h"
#include "runtime/threaded_loop_group.h"
#include "unit/transport/transport_fixture.h"

namespace ldfs {
namespace {

class FrameRelayTest : public TransportFixture {
 public:
  FrameRelayTest() {
    keep_loops_active();
    connection->set_io_loops(&active_loops);
  }

  void keep_loops_active() {
    const IoLoops::Call call(&active_loops);
    timer.start(10ms, [this] { keep_loops_active(); });
  }

  Timer timer{client_runtime.clock};
  std::unique_ptr<ThreadedLoopGroup> group = ThreadedLoopGroup::create(*loop, 3).value();
  IoLoops active_loops{*group, /*min_call_count=*/1};
  IoLoops inactive_loops{*group};
  std::shared_ptr<Connection> connection = connect();
};

INSTANTIATE_TEST_SUITE_P(, FrameRelayTest, testing::Values(true), get_network_name);

TEST_P(FrameRelayTest, KeepsOrderWhileTheSocketMovesBetweenLoops) {
  SeededRandom& random = simulator.get_random();
  constexpr size_t kCallCount = 600;
  size_t reply_count = 0;
  for (size_t index = 0; index < kCallCount; ++index) {
    EchoRequest request{
        "", {Buffer::allocate(random.draw_between(0, 1 << random.draw_between(0, 22)))}};
    random.fill_bytes(request.buffers[0].span());
    connection->start_call(request, [&, request, index](const StatusOr<EchoRequest>& reply) {
      EXPECT_EQ(reply_count++, index);
      EXPECT_TRUE(reply.ok() && *reply == request) << reply.status();
    });
    connection->set_io_loops(random.draw_bool(0.5) ? &active_loops : &inactive_loops);
    run_task(sleep_for(client_runtime.clock, random.draw_duration(0ms, 1ms)));
  }
  ASSERT_TRUE(run_until([&] { return reply_count == kCallCount; }));
  EXPECT_EQ(connection->get_unsent_bytes(), 0);
}

TEST_P(FrameRelayTest, ReportsReset) {
  ASSERT_EQ(call_echo(connection), OkStatus());
  accepted[0]->close();
  EXPECT_EQ(get_errno(call_echo(connection)), ECONNRESET);
  EXPECT_TRUE(connection->is_closed());
}

struct HeldRequestView {
  static constexpr MessageType kType = HeldRequest::kType;

  BufferView data;
};

TEST_P(FrameRelayTest, ReadsNoBorrowedBufferAfterClose) {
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

}  // namespace
}  // namespace ldfs
