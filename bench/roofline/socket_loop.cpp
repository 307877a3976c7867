#include "socket_loop.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

namespace ldfs::roofline {
namespace {

constexpr ssize_t kPipeSize = kMiB;
constexpr ssize_t kMinSplicedSize = 16 * kKiB;

std::array<char, kMiB> zero_bytes;

void remove_sent_bytes(std::deque<iovec>& vectors, size_t size) {
  while (size > 0) {
    iovec& first = vectors.front();
    const size_t sent_size = std::min(size, first.iov_len);
    first = {static_cast<char*>(first.iov_base) + sent_size, first.iov_len - sent_size};
    size -= sent_size;
    if (first.iov_len == 0) vectors.pop_front();
  }
}

}  // namespace

SocketLoop::SocketLoop() : epoll_(epoll_create1(0)), null_device_(open("/dev/null", O_WRONLY)) {
  check_call(pipe2(pipe_.data(), O_NONBLOCK) == 0, "pipe2");
  check_call(fcntl(pipe_[1], F_SETPIPE_SZ, kPipeSize) > 0, "F_SETPIPE_SZ");
}

Connection& SocketLoop::add_connection(int socket) {
  const int is_enabled = 1;
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  fcntl(socket, F_SETFL, O_NONBLOCK);
  Connection& connection = connections_.emplace_back();
  connection.socket = socket;
  watch_descriptor(EPOLL_CTL_ADD, socket, EPOLLIN, &connection);
  return connection;
}

void SocketLoop::watch_descriptor(int operation, int descriptor, uint32_t events,
                                  Connection* connection) const {
  epoll_event event{events, {connection}};
  check_call(epoll_ctl(epoll_, operation, descriptor, &event) == 0, "epoll_ctl");
}

void SocketLoop::queue_bytes(Connection& connection, void* data, size_t size) {
  connection.unsent_vectors.push_back({data, size});
  if (!std::exchange(connection.is_send_scheduled, true))
    scheduled_connections_.push_back(&connection);
}

void SocketLoop::queue_zeros(Connection& connection, size_t size) {
  queue_bytes(connection, zero_bytes.data(), size);
}

void SocketLoop::flush_connections() {
  for (Connection* connection : scheduled_connections_) {
    connection->is_send_scheduled = false;
    if (!connection->is_blocked) send_queued_bytes(*connection);
  }
  scheduled_connections_.clear();
}

size_t SocketLoop::receive_small_messages(Connection& connection, size_t message_size) {
  std::array<char, 4 * kKiB> bytes;
  const size_t size = connection.partial_size +
                      std::max<ssize_t>(recv(connection.socket, bytes.data(), bytes.size(), 0), 0);
  connection.partial_size = size % message_size;
  return size / message_size;
}

void SocketLoop::send_queued_bytes(Connection& connection) {
  const bool was_blocked = std::exchange(connection.is_blocked, false);
  while (!connection.unsent_vectors.empty() && !connection.is_blocked) {
    std::array<iovec, kMaxVectorCount> vectors;
    size_t count = 0;
    ssize_t size = 0;
    for (const iovec& vector : connection.unsent_vectors) {
      if (count == vectors.size() || size >= kPipeSize) break;
      vectors[count++] = vector;
      size += vector.iov_len;
    }
    remove_sent_bytes(connection.unsent_vectors,
                      send_vectors(connection, std::span(vectors).first(count), size));
  }
  if (connection.is_blocked != was_blocked) {
    watch_descriptor(EPOLL_CTL_MOD, connection.socket,
                     connection.is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN, &connection);
  }
}

size_t SocketLoop::send_vectors(Connection& connection, std::span<iovec> vectors,
                                ssize_t offered_size) const {
  const bool is_spliced =
      offered_size >= kMinSplicedSize && vectors.front().iov_base != zero_bytes.data();
  ssize_t size = 0;
  if (is_spliced) {
    offered_size = vmsplice(pipe_[1], vectors.data(), vectors.size(), SPLICE_F_NONBLOCK);
    check_call(offered_size > 0, "vmsplice");
    size = splice(pipe_[0], nullptr, connection.socket, nullptr, offered_size, SPLICE_F_NONBLOCK);
  } else {
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    size = sendmsg(connection.socket, &message, 0);
  }
  check_call(size >= 0 || errno == EAGAIN, "send");
  connection.is_blocked = size < offered_size;
  if (is_spliced && connection.is_blocked)
    splice(pipe_[0], nullptr, null_device_, nullptr, offered_size, 0);
  return std::max<ssize_t>(size, 0);
}

}  // namespace ldfs::roofline
