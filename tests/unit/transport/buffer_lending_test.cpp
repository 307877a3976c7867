// On loopback, the receiver's queue refers to the pages of a lent buffer until it reads them.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "common/file_descriptor.h"
#include "runtime/page_sender.h"
#include "unit/transport/transport_fixture.h"

namespace ldfs {
namespace {

// AddressSanitizer builds have no pooled blocks.
constexpr bool kCanLend = __has_feature(address_sanitizer) == 0;
constexpr size_t kSize = 160 * kKiB;

// The client has a loop of its own, so it reads only while a test runs that loop.
class BufferLendingTest : public TransportFixture {
 public:
  BufferLendingTest() { PageSender::enable_for_process(); }

  void connect_client(Role role) {
    client = Connection::connect(client_loop->get_runtime(), address, make_credential(role), {1, 2},
                                 {.on_message = [this](const Frame& frame) {
                                   received.push_back(decode<HeldRequest>(frame.body)->data);
                                 }});
    run_both_until([&] { return !accepted.empty() && client->is_established(); });
  }

  void run_both_until(absl::FunctionRef<bool()> condition) {
    ASSERT_TRUE(run_until([&] {
      client_loop->run_ready_work();
      return condition();
    }));
  }

  // Returns a function that tells whether the server's connection still holds the buffer.
  auto send_buffer() {
    Buffer buffer = make_filled_buffer(kSize, 'a');
    const char* const block = buffer.data();
    accepted.front()->send(HeldRequest{std::exchange(buffer, {})});
    EXPECT_TRUE(run_until([&] { return accepted.front()->get_unsent_bytes() == 0; }));
    // The pool returns the block that was released last, and this overwrites it.
    return [block] { return make_filled_buffer(kSize, 'b').data() != block; };
  }

  std::unique_ptr<EventLoop> client_loop = EventLoop::create().value();
  std::shared_ptr<Connection> client;
  std::vector<Buffer> received;
};

INSTANTIATE_TEST_SUITE_P(Networks, BufferLendingTest, testing::Values(true), get_network_name);

TEST_P(BufferLendingTest, BufferIsReusedOnlyAfterTheReceipt) {
  connect_client(Role::kNode);
  const auto is_held = send_buffer();
  EXPECT_TRUE(is_held() || !kCanLend);
  run_both_until([&] { return !received.empty(); });
  EXPECT_TRUE(received.front() == make_filled_buffer(kSize, 'a'));
  // These take the other free blocks, so that the lent one is the next.
  const std::array<Buffer, 2> others{Buffer::allocate(kSize), Buffer::allocate(kSize)};
  run_both_until([&] { return !kCanLend || !is_held(); });
}

TEST_P(BufferLendingTest, UserGetsACopy) {
  connect_client(Role::kUser);
  const auto is_held = send_buffer();
  EXPECT_FALSE(is_held() && kCanLend);
  run_both_until([&] { return !received.empty(); });
  EXPECT_TRUE(received.front() == make_filled_buffer(kSize, 'a'));
}

// vmsplice(2) stands for a socket that still refers to the pages after its connection has closed.
TEST(BlockLoanTest, AbandonedLoanLeavesItsPagesToTheKernel) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  {
    Buffer buffer = make_filled_buffer(kSize, 'a');
    const std::optional<BlockLoan> loan = BufferView(buffer).try_lend();
    ASSERT_EQ(loan.has_value(), kCanLend);
    if (!loan) return;
    const iovec vector{buffer.data(), kBlockSize};
    ASSERT_EQ(vmsplice(write_end.get(), &vector, 1, 0), kBlockSize);
  }
  make_filled_buffer(kSize, 'b');
  std::string bytes(kBlockSize, '\0');
  ASSERT_EQ(read(read_end.get(), bytes.data(), bytes.size()), kBlockSize);
  EXPECT_EQ(bytes, std::string(kBlockSize, 'a'));
}

TEST(BlockLoanTest, LentBlocksAreLimited) {
  const auto try_lend = [] { return BufferView(Buffer::allocate(16 * kMiB)).try_lend(); };
  std::vector<BlockLoan> loans;
  while (std::optional<BlockLoan> loan = try_lend()) loans.push_back(*std::move(loan));
  EXPECT_EQ(loans.size(), kCanLend ? 8 : 0);
  loans.clear();
  EXPECT_EQ(try_lend().has_value(), kCanLend);
}

}  // namespace
}  // namespace ldfs
