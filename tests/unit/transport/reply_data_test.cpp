#include "unit/transport/transport_fixture.h"

namespace ldfs {
namespace {

class ReplyDataTest : public TransportFixture {
 protected:
  struct Call {
    std::string memory;
    std::shared_ptr<ReplyDestination> destination;
    std::optional<Status> status;
    TaskGroup task;
  };

  // The destination has `size` bytes, in spans of `span_size`.
  Call& start_call(size_t size, size_t span_size) {
    Call& call = calls_.emplace_back(std::string(size, '-'));
    ReplyDestination::Spans spans;
    for (size_t offset = 0; offset < size; offset += span_size)
      spans.emplace_back(&call.memory[offset], std::min(span_size, size - offset));
    call.destination = std::make_shared<ReplyDestination>(std::move(spans));
    call.task.spawn(run_call(call));
    EXPECT_TRUE(run_until([&] { return held_frames.size() == calls_.size(); }));
    return call;
  }
  void send_reply(size_t call_index, const std::vector<Payload>& data) {
    FrameWriter frames;
    frames.append_reply_data(held_frames[call_index].request_id, data);
    frames.append_frame(MessageType::kReply, held_frames[call_index].request_id, EmptyReply{});
    accepted[0]->send_frames(std::move(frames));
  }
  void wait_for_reply(const Call& call) {
    ASSERT_TRUE(run_until([&] { return call.status.has_value(); }));
    EXPECT_EQ(call.status, OkStatus());
  }

  const std::shared_ptr<Connection> connection_ = connect();
  const HeldRequest request_;
  std::deque<Call> calls_;

 private:
  Task<> run_call(Call& call) {
    call.status =
        (co_await connection_->call_borrowed(request_, kTimeout, {}, call.destination)).status();
  }
};

INSTANTIATE_TEST_SUITE_P(, ReplyDataTest, testing::Bool(), get_network_name);

TEST_P(ReplyDataTest, ScattersPipelinedRepliesOfMixedSizes) {
  SeededRandom& random = simulator.get_random();
  std::vector<std::vector<Payload>> data(100);
  std::vector<std::string> expected;
  for (std::vector<Payload>& parts : data) {
    std::string& bytes = expected.emplace_back();
    for (int count = random.draw_between(1, 4); count > 0; --count) {
      Buffer part = Buffer::allocate(random.draw_between(1, 1 << random.draw_between(0, 19)));
      random.fill_bytes(part.span());
      bytes += parts.emplace_back(make_payload(std::move(part))).data.view();
    }
    start_call(bytes.size() + 10, random.draw_choice({100U, 47'008U}));
  }
  for (size_t index = data.size(); index-- > 0;) send_reply(index, data[index]);
  for (size_t index = 0; index < data.size(); ++index) {
    wait_for_reply(calls_[index]);
    EXPECT_EQ(calls_[index].destination->find_verified_size(), expected[index].size());
    EXPECT_TRUE(calls_[index].memory == expected[index] + "----------") << "index=" << index;
  }
}

TEST_P(ReplyDataTest, WrongChecksumKeepsTheConnection) {
  const Call& call = start_call(50'000, 50'000);
  send_reply(0, {{1, make_filled_buffer(50'000)}});
  wait_for_reply(call);
  EXPECT_EQ(call.destination->find_verified_size(), std::nullopt);
  EXPECT_EQ(call_echo(connection_), OkStatus());
}

TEST_P(ReplyDataTest, DropsDataThatExceedsTheDestination) {
  const Call& call = start_call(50'000, 50'000);
  send_reply(0, {make_payload(make_filled_buffer(50'001))});
  wait_for_reply(call);
  EXPECT_EQ(call.destination->find_verified_size(), std::nullopt);
  EXPECT_EQ(call.memory.find('x'), std::string::npos);
}

TEST_P(ReplyDataTest, CancelledCallGetsNoFurtherBytes) {
  Call& call = start_call(32 * kMiB, kMiB);
  send_reply(0, {make_payload(make_filled_buffer(32 * kMiB))});
  while (call.memory.front() != 'x') run_task(sleep_for(client_runtime.clock, 1us));
  ASSERT_EQ(call.memory.back(), '-');
  call.task.cancel_all();
  std::ranges::fill(call.memory, '-');
  EXPECT_EQ(call_echo(connection_), OkStatus());
  EXPECT_EQ(call.memory.find('x'), std::string::npos);
}

}  // namespace
}  // namespace ldfs
