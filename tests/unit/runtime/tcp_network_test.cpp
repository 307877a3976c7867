#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "common/file_descriptor.h"
#include "runtime/event_loop.h"
#include "runtime/tcp_stream.h"

namespace ldfs {
namespace {

std::string get_congestion_control(int descriptor) {
  std::array<char, 16> name{};
  socklen_t size = name.size() - 1;
  EXPECT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
  return name.data();
}

// Opens a connection, and lists the algorithms of the sockets in the TCP `state` for which
// `get_address` returns the listener's port: getpeername selects the connecting end, getsockname
// the accepted one.
std::vector<std::string> list_congestion_controls(int (*get_address)(int, sockaddr*, socklen_t*),
                                                  int state = TCP_ESTABLISHED) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  Network& network = loop->get_runtime().network;
  std::unique_ptr<Stream> accepted;
  const auto listener = network.listen("127.0.0.1:0", [&](std::unique_ptr<Stream> stream) {
    accepted = std::move(stream);
    loop->stop();
  });
  const auto stream = network.connect(fmt::format("127.0.0.1:{}", listener.value()->get_port()));
  loop->run();

  std::vector<std::string> names;
  for (int descriptor = 3; descriptor < 1024; ++descriptor) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
    if (info.tcpi_state != state) continue;
    sockaddr_in address{};
    size = sizeof(address);
    get_address(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
    if (ntohs(address.sin_port) != listener.value()->get_port()) continue;
    names.push_back(get_congestion_control(descriptor));
  }
  return names;
}

TEST(TcpNetworkTest, SocketErrorsResembleNoAnswerOfAPeer) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  const auto read_from = [&](StatusOr<FileDescriptor> socket) {
    TcpStream stream(*loop);
    stream.attach_socket(std::move(socket));
    std::array<char, 1> buffer{};
    return stream.read(buffer).status();
  };
  EXPECT_EQ(read_from(make_error(EACCES, "prohibited")), make_error(EHOSTUNREACH, "prohibited"));
  // recv() gives ENOTCONN.
  EXPECT_EQ(get_errno(read_from(FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)))),
            EHOSTUNREACH);
}

TEST(TcpNetworkTest, FewerBytesThanExpectedAreReportedOnlyAfterADelay) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  Network& network = loop->get_runtime().network;
  std::unique_ptr<Stream> receiver;
  const auto listener = network.listen(
      "127.0.0.1:0", [&](std::unique_ptr<Stream> stream) { receiver = std::move(stream); });
  const auto sender = network.connect(fmt::format("127.0.0.1:{}", listener.value()->get_port()));
  while (!receiver) loop->run_iteration();
  bool is_readable = false;
  receiver->set_handlers([&] { is_readable = true; }, {});

  receiver->expect_bytes(64 * kKiB);
  ASSERT_EQ(sender->write(std::array{std::string_view("abc")}).value(), 3);
  // An iteration polls before it runs its timers.
  loop->run_ready_work();
  EXPECT_FALSE(is_readable);
  while (!is_readable) loop->run_iteration();
  std::array<char, 8> buffer{};
  EXPECT_EQ(receiver->read(buffer).value(), 3);
}

// These three can fail only on a host whose default is BBR.
TEST(TcpNetworkTest, ConnectingSocketDoesNotUseBbr) {
  EXPECT_THAT(list_congestion_controls(getpeername),
              testing::ElementsAre(testing::Not(testing::StartsWith("bbr"))));
}

TEST(TcpNetworkTest, AcceptedSocketDoesNotUseBbr) {
  EXPECT_THAT(list_congestion_controls(getsockname),
              testing::ElementsAre(testing::Not(testing::StartsWith("bbr"))));
}

// A socket that starts with BBR keeps its pacing timers under any later algorithm.
TEST(TcpNetworkTest, ListenerDoesNotPassOnBbr) {
  EXPECT_THAT(list_congestion_controls(getsockname, TCP_LISTEN),
              testing::ElementsAre(testing::Not(testing::StartsWith("bbr"))));
}

}  // namespace
}  // namespace ldfs
