#include "runtime/tcp_stream.h"

#include <absl/container/inlined_vector.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <climits>
#include <system_error>

#include "runtime/page_sender.h"

namespace ldfs {
namespace {

// Fewer bytes often arrive in one coalesced packet, and the mark makes TCP acknowledge earlier.
constexpr size_t kMinLowWaterMark = 64 * kKiB;
// The kernel grows the receive buffer to hold the mark.
constexpr size_t kMaxLowWaterMark = 256 * kKiB;
// Bytes below the mark are unnoticed for this long, which is far below any timeout for silence.
constexpr Duration kLowWaterTimeout = 10ms;

// Callers would take an errno such as a firewall's EACCES for an answer of the peer.
Status convert_socket_error(const Status& status) {
  const int error_number = get_errno(status);
  if (status.ok() || error_number == ECONNREFUSED || error_number == ECONNRESET) return status;
  return make_status(EHOSTUNREACH, get_message(status));
}

}  // namespace

void TcpStream::attach_socket(StatusOr<FileDescriptor> socket) {
  error_ = convert_socket_error(socket.status());
  if (socket.ok()) {
    socket_ = *std::move(socket);
    auto watch = loop_->watch_descriptor(socket_.get(), get_requested_events(),
                                         [this](uint32_t events) { handle_events(events); });
    error_ = convert_socket_error(watch.status());
    if (watch.ok()) watch_ = *std::move(watch);
  }
  update_events();
}

void TcpStream::detach() {
  expect_bytes(0);
  watch_.reset();
  handlers_.reset();
  error_timer_.reset();
}

void TcpStream::attach_loop(EventLoop& loop) {
  loop_ = &loop;
  attach_socket(std::move(socket_));
}

void TcpStream::set_handlers(Callback on_readable, Callback on_writable) {
  handlers_ = std::make_shared<Handlers>(std::move(on_readable), std::move(on_writable));
  update_events();
}

void TcpStream::set_reading_enabled(bool is_enabled) {
  is_reading_enabled_ = is_enabled;
  update_events();
}

StatusOr<size_t> TcpStream::read(std::span<char> destination) {
  if (!watch_ || destination.empty()) return error_.ok() ? StatusOr<size_t>(0) : error_;
  return finish_read(recv(socket_.get(), destination.data(), destination.size(), 0));
}

StatusOr<size_t> TcpStream::read_scattered(std::span<const std::span<char>> targets) {
  if (!watch_ || targets.empty()) return read({});
  absl::InlinedVector<iovec, 16> vectors;
  for (const std::span<char> target : targets) vectors.push_back({target.data(), target.size()});
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return finish_read(recvmsg(socket_.get(), &message, 0));
}

void TcpStream::expect_bytes(size_t size) {
  const int mark = size < kMinLowWaterMark ? 1 : static_cast<int>(std::min(size, kMaxLowWaterMark));
  if (!watch_ || std::exchange(low_water_mark_, mark) == mark) return;
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof(mark));
  if (mark == 1) {
    low_water_timer_.reset();
  } else {
    low_water_timer_.emplace(loop_->get_runtime().clock).start(kLowWaterTimeout, [this] {
      expect_bytes(0);
    });
  }
}

StatusOr<size_t> TcpStream::finish_read(ssize_t result) {
  if (result > 0) return result;
  if (result == 0 || errno != EAGAIN) return record_error(result == 0 ? ECONNRESET : errno);
  return error_.ok() ? StatusOr<size_t>(0) : error_;
}

StatusOr<size_t> TcpStream::write(std::span<const std::string_view> sources) {
  if (!error_.ok()) return error_;
  absl::InlinedVector<iovec, 64> vectors;
  for (const std::string_view source : sources) {
    vectors.push_back({const_cast<char*>(source.data()), source.size()});
  }
  const msghdr message{.msg_iov = vectors.data(),
                       .msg_iovlen = std::min<size_t>(vectors.size(), IOV_MAX)};
  return finish_write(sources, watch_ ? sendmsg(socket_.get(), &message, MSG_NOSIGNAL) : 0);
}

StatusOr<size_t> TcpStream::write_borrowed(std::span<const std::string_view> sources,
                                           const SourceSet& borrowed) {
  if ((borrowed.none() && !send_guard_.is_pending()) || !can_send_pages()) return write(sources);
  const std::optional<ssize_t> result =
      find_page_sender()->try_send(socket_.get(), sources, borrowed, send_guard_);
  return result ? finish_write(sources, *result) : write(sources);
}

PageSender* TcpStream::find_page_sender() const {
  PageSender* const sender = loop_->get_page_sender();
  return sender ? sender : PageSender::find_for_thread();
}

bool TcpStream::can_send_pages() {
  if (!watch_ || !error_.ok() || !find_page_sender()) return false;
  if (!can_send_pages_) can_send_pages_ = PageSender::is_suitable(socket_.get());
  return *can_send_pages_;
}

StatusOr<size_t> TcpStream::finish_write(std::span<const std::string_view> sources,
                                         ssize_t result) {
  if (result < 0 && errno != EAGAIN) {
    const int error_number = errno == EPIPE ? ECONNRESET : errno;
    // Makes the socket readable even after an error that is not fatal to it, such as ENOMEM.
    shutdown(socket_.get(), SHUT_RD);
    return record_error(error_number);
  }
  const size_t size = std::max<ssize_t>(result, 0);
  size_t total_size = 0;
  for (const std::string_view source : sources) total_size += source.size();
  if (size < total_size) {
    is_waiting_to_write_ = true;
    update_events();
  }
  return size;
}

bool TcpStream::is_closed_by_peer() {
  if (!error_.ok()) return true;
  pollfd request{socket_.get(), POLLRDHUP};
  return TEMP_FAILURE_RETRY(poll(&request, 1, 0)) != 0;
}

void TcpStream::raise_priority() {
  if (watch_) watch_->raise_priority();
}

uint32_t TcpStream::get_requested_events() const {
  return EPOLLRDHUP | (is_reading_enabled_ ? EPOLLIN : 0) | (is_waiting_to_write_ ? EPOLLOUT : 0);
}

void TcpStream::update_events() {
  if (watch_) {
    watch_->set_events(get_requested_events());
  } else if (!error_.ok()) {
    error_timer_.emplace(loop_->get_runtime().clock).start(0s, [this] { handle_events(EPOLLERR); });
  }
}

void TcpStream::handle_events(uint32_t events) {
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (!handlers) return;
  const std::weak_ptr<void> lifetime_token = lifetime_token_;
  const bool has_failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
  if (is_waiting_to_write_ && (has_failed || (events & EPOLLOUT) != 0)) {
    is_waiting_to_write_ = false;
    if (handlers->on_writable) handlers->on_writable();
    if (lifetime_token.expired()) return;
  }
  if (has_failed || (events & get_requested_events() & ~EPOLLOUT) != 0) {
    if (handlers == handlers_ && handlers->on_readable) handlers->on_readable();
    if (lifetime_token.expired()) return;
  }
  update_events();
}

Status TcpStream::record_error(int error_number) {
  error_.Update(convert_socket_error(
      make_status(error_number, std::generic_category().message(error_number))));
  return error_;
}

}  // namespace ldfs
