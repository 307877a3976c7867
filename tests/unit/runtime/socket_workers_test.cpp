#include "runtime/socket_workers.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

class SocketWorkersTest : public testing::Test {
 protected:
  SocketWorkersTest() {
    Network& network = loop_->get_runtime().network;
    const auto listener =
        network.listen("127.0.0.1:0", [this](auto stream) { server_ = std::move(stream); }).value();
    client_ = network.connect(fmt::format("127.0.0.1:{}", listener->get_port()));
    while (!server_) loop_->run_iteration();
    server_->set_handlers({}, {});
  }

  // The first offers of a loop iteration are declined.
  void write_in_background(std::string_view bytes) {
    while (!server_->start_write([&] { return std::vector{Buffer::copy_from(bytes)}; })) {
    }
  }

  // Runs the loop once, and appends what the client has received to `received_`.
  Status receive_on_client() {
    loop_->run_task(sleep_for(loop_->get_runtime().clock, 0ms));
    Buffer buffer = Buffer::allocate(kMiB);
    const StatusOr<size_t> size = client_->read(buffer.span());
    received_.append(buffer.data(), size.value_or(0));
    return size.status();
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::create(/*socket_thread_count=*/2).value();
  std::unique_ptr<Stream> server_;
  std::unique_ptr<Stream> client_;
  std::string large_text_ = std::string(48 * kMiB, 'a') + "b";  // Exceeds the socket buffers.
  std::string received_;
};

TEST_F(SocketWorkersTest, BackgroundWriteFinishesWithoutFurtherWrites) {
  write_in_background(large_text_);
  while (received_.size() < large_text_.size()) ASSERT_EQ(receive_on_client(), OkStatus());
  EXPECT_TRUE(received_ == large_text_);
}

TEST_F(SocketWorkersTest, LaterWriteFollowsBackgroundWrite) {
  write_in_background(large_text_);
  const std::string_view suffix = "c";
  while (server_->write({&suffix, 1}).value() == 0) ASSERT_EQ(receive_on_client(), OkStatus());
  while (received_.size() <= large_text_.size()) ASSERT_EQ(receive_on_client(), OkStatus());
  EXPECT_TRUE(received_ == large_text_ + "c");
}

TEST_F(SocketWorkersTest, ConsecutiveWritesArriveInOrderAndStopAtAFullSocket) {
  constexpr size_t kOfferCount = 100'000;
  std::string expected;
  for (size_t index = 0; index < kOfferCount; ++index) {
    server_->start_write([&] {
      const std::string text = fmt::format("{:1000}", index);
      expected += text;
      return std::vector{Buffer::copy_from(text)};
    });
  }
  EXPECT_GT(expected.size(), 10'000);
  EXPECT_LT(expected.size(), large_text_.size());
  while (received_.size() < expected.size()) ASSERT_EQ(receive_on_client(), OkStatus());
  EXPECT_TRUE(received_ == expected);
}

TEST_F(SocketWorkersTest, DestructionDuringTransfersResetsTheConnection) {
  std::vector<char> destination(100);
  while (!server_->start_read(destination)) {
  }
  write_in_background(large_text_);
  server_.reset();
  Status status;
  while (status.ok()) status = receive_on_client();
  EXPECT_EQ(get_errno(status), ECONNRESET);
  EXPECT_LT(received_.size(), large_text_.size());
}

}  // namespace
}  // namespace ldfs
