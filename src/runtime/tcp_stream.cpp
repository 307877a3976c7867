#include "runtime/tcp_stream.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <system_error>

namespace ldfs {

TcpStream::TcpStream(EventLoop& loop, SocketOffload* offload)
    : loop_(loop), offload_(offload), error_timer_(loop.get_runtime().clock) {}

TcpStream::~TcpStream() {
  if (background_read_) background_read_->cancel();
  if (background_write_) {
    // A write() would have passed these bytes to the kernel already.
    background_write_->send_remainder();
    background_write_->cancel();
  }
}

void TcpStream::attach_socket(StatusOr<FileDescriptor> socket) {
  error_ = socket.status();
  if (socket.ok()) {
    socket_ = *std::move(socket);
    auto watch = loop_.watch_descriptor(socket_.get(), get_requested_events(),
                                        [this](uint32_t events) { handle_events(events); });
    error_ = watch.status();
    if (watch.ok()) watch_ = *std::move(watch);
  }
  update_events();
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
  const auto [size, error_number] = background_read_
                                        ? std::exchange(background_read_, nullptr)->receive_once()
                                        : receive_bytes(socket_.get(), destination);
  if (error_number != 0) return record_error(error_number);
  return size > 0 || error_.ok() ? StatusOr<size_t>(size) : error_;
}

StatusOr<size_t> TcpStream::write(std::span<const std::string_view> sources) {
  if (!error_.ok()) return error_;
  if (!finish_background_write()) return error_.ok() ? StatusOr<size_t>(0) : error_;
  const auto [size, error_number] = watch_ ? send_bytes(socket_.get(), sources) : TransferResult{};
  if (error_number != 0) return record_write_error(error_number);
  size_t total_size = 0;
  for (const std::string_view source : sources) total_size += source.size();
  if (size < total_size) wait_until_writable();
  return size;
}

bool TcpStream::start_read(std::span<char> destination) {
  if (offload_ == nullptr || !error_.ok() || !offload_->admit_read()) return false;
  background_read_ = std::make_shared<BackgroundRead>(socket_.get(), destination);
  offload_->submit_read(background_read_);
  return true;
}

bool TcpStream::start_write(absl::FunctionRef<std::vector<Buffer>()> take_buffers) {
  if (offload_ == nullptr || !watch_ || !error_.ok() || !offload_->admit_write()) return false;
  if (background_write_ && background_write_->try_append(take_buffers)) return true;
  if (!finish_background_write()) return false;
  background_write_ = std::make_shared<BackgroundWrite>(socket_.get(), take_buffers());
  offload_->submit_write(background_write_, [this, token = get_lifetime_token()] {
    if (!token.expired()) finish_background_write();
  });
  return true;
}

bool TcpStream::finish_background_write() {
  const int error_number = background_write_ ? background_write_->send_remainder() : 0;
  if (error_number == 0) {
    background_write_.reset();
  } else if (error_number == EAGAIN) {
    wait_until_writable();
  } else {
    record_write_error(error_number).IgnoreError();
  }
  return error_number == 0;
}

void TcpStream::wait_until_writable() {
  is_waiting_to_write_ = true;
  update_events();
}

Status TcpStream::record_write_error(int error_number) {
  // Makes the socket readable even after an error that is not fatal to it, such as ENOMEM.
  shutdown(socket_.get(), SHUT_RD);
  return record_error(error_number);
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
    error_timer_.start(0s, [this] { handle_events(EPOLLERR); });
  }
}

void TcpStream::handle_events(uint32_t events) {
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (!handlers) return;
  const std::weak_ptr<void> lifetime_token = lifetime_token_;
  const bool has_failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
  if (is_waiting_to_write_ && (has_failed || (events & EPOLLOUT) != 0)) {
    is_waiting_to_write_ = false;
    const bool is_blocked = !finish_background_write() && error_.ok();
    if (!is_blocked && handlers->on_writable) handlers->on_writable();
    if (lifetime_token.expired()) return;
  }
  if (has_failed || (events & get_requested_events() & ~EPOLLOUT) != 0) {
    if (handlers == handlers_ && handlers->on_readable) handlers->on_readable();
    if (lifetime_token.expired()) return;
  }
  update_events();
}

Status TcpStream::record_error(int error_number) {
  error_.Update(make_status(error_number, std::generic_category().message(error_number)));
  return error_;
}

}  // namespace ldfs
