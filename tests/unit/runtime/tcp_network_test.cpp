#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "runtime/event_loop.h"

namespace ldfs {
namespace {

// It can fail only on a host whose default is BBR.
TEST(TcpNetworkTest, ConnectingSocketDoesNotUseBbr) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  Network& network = loop->get_runtime().network;
  std::unique_ptr<Stream> accepted;
  const auto listener = network.listen("127.0.0.1:0", [&](std::unique_ptr<Stream> stream) {
    accepted = std::move(stream);
    loop->stop();
  });
  const auto stream = network.connect(fmt::format("127.0.0.1:{}", listener.value()->get_port()));
  loop->run();

  int socket_count = 0;
  for (int descriptor = 3; descriptor < 1024; ++descriptor) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
    if (info.tcpi_state != TCP_ESTABLISHED) continue;
    sockaddr_in peer{};
    size = sizeof(peer);
    getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size);
    if (ntohs(peer.sin_port) != listener.value()->get_port()) continue;
    std::array<char, 16> name{};
    size = name.size() - 1;
    ASSERT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
    EXPECT_THAT(name.data(), testing::Not(testing::StartsWith("bbr")));
    ++socket_count;
  }
  EXPECT_EQ(socket_count, 1);
}

}  // namespace
}  // namespace ldfs
