#include "runtime/page_sender.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

namespace ldfs {
namespace {

class PageSenderTest : public testing::Test {
 public:
  PageSenderTest() {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in storage{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    auto* const address = reinterpret_cast<sockaddr*>(&storage);
    socklen_t size = sizeof(storage);
    LDFS_CHECK(bind(listener.get(), address, size) == 0 && listen(listener.get(), 1) == 0 &&
               getsockname(listener.get(), address, &size) == 0 &&
               connect(output.get(), address, size) == 0 &&
               fcntl(output.get(), F_SETFL, O_NONBLOCK) == 0);
    input = FileDescriptor(accept(listener.get(), nullptr, nullptr));
  }

  std::string make_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  }
  std::string receive_bytes(size_t size) const {
    std::string bytes(size, '\0');
    EXPECT_EQ(recv(input.get(), bytes.data(), size, MSG_WAITALL), size);
    return bytes;
  }
  // Only `payload` is borrowed.
  std::optional<ssize_t> send_frame(std::string_view header, std::string_view payload) {
    return sender.try_send(output.get(), {{header, payload}}, 0b10, *guard);
  }

  std::mt19937 random{1};
  FileDescriptor output{socket(AF_INET, SOCK_STREAM, 0)};
  FileDescriptor input;
  PageSender sender;
  PageSender library_sender{PageSender::Owner::kLibrary};
  std::optional<SendGuard> guard{std::in_place};
};

TEST_F(PageSenderTest, ShortSendsDeliverExactlyTheirPrefixWhileTheHeadersChange) {
  const std::string payload = make_bytes(3 * kMiB);
  for (int round = 0; round < 10; ++round) {
    std::string expected;
    for (size_t size = 1, offered_size = 1; size == offered_size;) {
      std::string header = make_bytes(1 + random() % 40'000);
      const std::string_view part = std::string_view(payload).substr(random() % (2 * kMiB));
      const ssize_t result = send_frame(header, part).value();
      ASSERT_TRUE(result > 0 || errno == EAGAIN);
      size = std::max<ssize_t>(result, 0);
      offered_size = header.size() + part.size();
      expected += (header + std::string(part)).substr(0, size);
      std::ranges::fill(header, '\0');
    }
    ASSERT_TRUE(receive_bytes(expected.size()) == expected) << "round=" << round;
  }
}

TEST_F(PageSenderTest, LeavesSmallOrMostlyOwnedSourcesToTheCaller) {
  EXPECT_EQ(send_frame("header", make_bytes(31 * kKiB)), std::nullopt);
  EXPECT_EQ(library_sender.try_send(output.get(), {{"header", make_bytes(47'008)}}, 0b10, *guard),
            std::nullopt);
  EXPECT_EQ(send_frame(make_bytes(kMiB), make_bytes(kMiB)), std::nullopt);
}

TEST_F(PageSenderTest, ServerSendsOneRecordByReference) {
  const std::string payload = make_bytes(47'008);
  const ssize_t size = send_frame("header", payload).value();
  EXPECT_TRUE(receive_bytes(size) == ("header" + payload).substr(0, size));
}

TEST_F(PageSenderTest, ResetByThePeerIsAnError) {
  const auto old_handler = std::signal(SIGPIPE, SIG_IGN);
  const linger no_linger{1, 0};
  setsockopt(input.get(), SOL_SOCKET, SO_LINGER, &no_linger, sizeof(no_linger));
  input = {};
  pollfd request{output.get(), POLLIN};
  ASSERT_EQ(poll(&request, 1, -1), 1);
  const std::string payload = make_bytes(kMiB);
  EXPECT_EQ(send_frame("header", payload), -1);
  EXPECT_EQ(errno, ECONNRESET);
  std::signal(SIGPIPE, old_handler);
}

TEST_F(PageSenderTest, LibraryRaisesNoSigpipe) {
  shutdown(output.get(), SHUT_WR);
  const std::string payload = make_bytes(kMiB);
  EXPECT_EQ(library_sender.try_send(output.get(), {{"header", payload}}, 0b10, *guard), -1);
  EXPECT_EQ(errno, EPIPE);
  sigset_t signals;
  pthread_sigmask(SIG_BLOCK, nullptr, &signals);
  EXPECT_EQ(sigismember(&signals, SIGPIPE), 0);
}

TEST_F(PageSenderTest, GuardChangesTheUnreadByteAfterBorrowedOnes) {
  const std::string payload = make_bytes(64 * kKiB);
  const auto send_sources = [&](std::vector<std::string_view> sources, const SourceSet& borrowed) {
    return library_sender.try_send(output.get(), sources, borrowed, *guard).value_or(0);
  };
  ASSERT_EQ(send_sources({"header", payload, "tail"}, 0b010), payload.size() + 10);
  EXPECT_TRUE(receive_bytes(payload.size() + 10) == "header" + payload + "tail");

  // After a short write, the rest of a frame is too small to be worth sending by page reference.
  ASSERT_EQ(send_sources({payload}, 0b1), payload.size());
  EXPECT_TRUE(receive_bytes(payload.size()) == payload);
  ASSERT_EQ(send_sources({"rest", "tail"}, 0b01), 5);
  EXPECT_EQ(send_sources({"ail"}, 0), 0);
  const pid_t child = fork();
  if (child == 0) _exit(pause());
  guard.reset();
  EXPECT_EQ(receive_bytes(5), std::string("rest") + static_cast<char>(~'t'));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace ldfs
