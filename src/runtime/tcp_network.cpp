#include "runtime/tcp_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <array>
#include <climits>

#include "common/log.h"
#include "runtime/descriptor_budget.h"
#include "runtime/resolver.h"
#include "runtime/tcp_stream.h"

namespace ldfs {
namespace {

constexpr int kAcceptsPerIteration = 64;
constexpr Duration kAcceptRetryDelay = 100ms;

template <typename T>
bool set_option(const FileDescriptor& socket, int level, int name, T value) {
  return setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
}

// BBR takes heavy loss for a policer, and then sends a few KB/s until long after the loss has
// ended. Reno is the one algorithm that the kernel permits to every process. Call this before the
// handshake, since a socket that BBR has started keeps its pacing timers. A route can select BBR
// too, so call it again after connect() or accept().
void replace_bbr(const FileDescriptor& socket) {
  std::array<char, 16> name{};
  socklen_t size = name.size() - 1;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  if (!std::string_view(name.data()).starts_with("bbr")) return;
  if (!set_option(socket, IPPROTO_TCP, TCP_CONGESTION, std::to_array("cubic")))
    set_option(socket, IPPROTO_TCP, TCP_CONGESTION, std::to_array("reno"));
}

// Accepted sockets inherit these options from their listener. A zero linger time makes close(), and
// so the death of the process, discard unsent bytes. Keepalive probes end the idle connections of a
// host that lost power.
StatusOr<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const bool is_configured = socket.is_open() && set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1) &&
                             set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1) &&
                             set_option(socket, SOL_SOCKET, SO_LINGER, linger{1, 0}) &&
                             set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1) &&
                             set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 300) &&
                             set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 30);
  if (!is_configured) return make_system_error("cannot create a socket");
  replace_bbr(socket);
  return socket;
}

StatusOr<FileDescriptor> start_connecting(SocketAddress address) {
  auto socket = create_socket(address);
  if (socket.ok() && connect(socket->get(), address.get(), address.size) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error("cannot connect");
  }
  if (socket.ok()) replace_bbr(*socket);
  return socket;
}

class TcpListener final : public Listener {
 public:
  TcpListener(EventLoop& loop, FileDescriptor socket, Network::AcceptHandler on_accept)
      : loop_(loop),
        socket_(std::move(socket)),
        on_accept_(std::make_shared<Network::AcceptHandler>(std::move(on_accept))),
        retry_timer_(loop.get_runtime().clock) {}

  Status start_accepting() {
    auto watch =
        loop_.watch_descriptor(socket_.get(), EPOLLIN, [this](uint32_t) { accept_connections(); });
    if (!watch.ok()) return watch.status();
    watch_ = *std::move(watch);
    watch_->raise_priority();
    return OkStatus();
  }

  uint16_t get_port() const override {
    static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
    sockaddr_in6 address{};
    socklen_t size = sizeof(address);
    getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    return ntohs(address.sin6_port);
  }

 private:
  void accept_connections() {
    // Expires if the handler destroys the listener.
    const std::weak_ptr<Network::AcceptHandler> on_accept = on_accept_;
    for (int count = 0; count < kAcceptsPerIteration && !on_accept.expired(); ++count) {
      FileDescriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        if (errno == EAGAIN) has_logged_failure_ = false;
        if (errno != EAGAIN && errno != ECONNABORTED) pause_accepting();
        return;
      }
      // The kernel assigns the lowest free descriptor.
      if (socket.get() >= accept_limit_) {
        log_warning("refusing connections: {} descriptors are open; raise the limit on open files",
                    accept_limit_);
        continue;
      }
      replace_bbr(socket);
      auto stream = std::make_unique<TcpStream>(loop_);
      stream->attach_socket(std::move(socket));
      (*on_accept.lock())(std::move(stream));
    }
  }

  // After EMFILE the socket stays readable, so polling it would spin.
  void pause_accepting() {
    if (!std::exchange(has_logged_failure_, true)) {
      log_warning("{}", get_message(make_system_error("cannot accept connections")));
    }
    watch_->set_events(0);
    retry_timer_.start(kAcceptRetryDelay, [this] { watch_->set_events(EPOLLIN); });
  }

  EventLoop& loop_;
  FileDescriptor socket_;
  std::shared_ptr<Network::AcceptHandler> on_accept_;
  std::unique_ptr<Watch> watch_;
  Timer retry_timer_;
  int accept_limit_ = get_descriptor_budget().accept_limit;
  bool has_logged_failure_ = false;
};

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(EventLoop& loop) : loop_(loop) {}

  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptHandler on_accept) override {
    auto resolved = look_up_address(address);
    if (!resolved.ok()) return resolved.status();
    auto socket = create_socket(*resolved);
    if (!socket.ok()) return socket.status();
    // The kernel lowers the backlog to net.core.somaxconn.
    if (bind(socket->get(), resolved->get(), resolved->size) != 0 ||
        ::listen(socket->get(), INT_MAX) != 0) {
      return make_system_error("cannot listen on " + address);
    }
    auto listener = std::make_unique<TcpListener>(loop_, *std::move(socket), std::move(on_accept));
    LDFS_RETURN_IF_ERROR(listener->start_accepting());
    return listener;
  }

  std::unique_ptr<Stream> connect(const std::string& address) override {
    auto stream = std::make_unique<TcpStream>(loop_);
    loop_.get_resolver().resolve(
        address, [stream = stream.get(),
                  token = stream->get_lifetime_token()](const StatusOr<SocketAddress>& resolved) {
          if (token.expired()) return;
          stream->attach_socket(resolved.ok() ? start_connecting(*resolved) : resolved.status());
        });
    return stream;
  }

  void attach_stream(Stream& stream) override {
    dynamic_cast<TcpStream&>(stream).attach_loop(loop_);
  }

 private:
  EventLoop& loop_;
};

}  // namespace

std::unique_ptr<Network> create_tcp_network(EventLoop& loop) {
  return std::make_unique<TcpNetwork>(loop);
}

}  // namespace ldfs
