#pragma once

#include "common/file_descriptor.h"
#include "runtime/event_loop.h"
#include "runtime/send_guard.h"

namespace ldfs {

class TcpStream final : public Stream {
 public:
  // Until attach_socket(), the stream behaves like one that is being established.
  explicit TcpStream(EventLoop& loop) : loop_(&loop) {}

  // Takes a connected or connecting socket, or the reason that there is none.
  void attach_socket(StatusOr<FileDescriptor> socket);
  // Follows detach().
  void attach_loop(EventLoop& loop);
  // Expires when the stream is destroyed.
  std::weak_ptr<void> get_lifetime_token() const { return lifetime_token_; }

  void set_handlers(Callback on_readable, Callback on_writable) override;
  void set_reading_enabled(bool is_enabled) override;
  StatusOr<size_t> read(std::span<char> destination) override;
  StatusOr<size_t> read_scattered(std::span<const std::span<char>> targets) override;
  void expect_bytes(size_t size) override;
  StatusOr<size_t> write(std::span<const std::string_view> sources) override;
  StatusOr<size_t> write_borrowed(std::span<const std::string_view> sources,
                                  const SourceSet& borrowed) override;
  bool can_send_pages() override;
  bool is_closed_by_peer() override;
  void raise_priority() override;
  void detach() override;

 private:
  struct Handlers {
    Callback on_readable;
    Callback on_writable;
  };

  // `result` and errno are those of recv().
  StatusOr<size_t> finish_read(ssize_t result);
  // `result` and errno are those of sendmsg().
  StatusOr<size_t> finish_write(std::span<const std::string_view> sources, ssize_t result);
  PageSender* find_page_sender() const;
  uint32_t get_requested_events() const;
  void update_events();
  void handle_events(uint32_t events);
  // Returns the first error, because the kernel reports a cause such as ECONNREFUSED only once.
  Status record_error(int error_number);

  EventLoop* loop_;
  FileDescriptor socket_;
  std::unique_ptr<Watch> watch_;  // Null without a socket.
  std::shared_ptr<Handlers> handlers_;
  Status error_;
  std::optional<Timer> error_timer_;      // Reports an error that left the stream without a socket.
  int low_water_mark_ = 1;                // SO_RCVLOWAT.
  std::optional<Timer> low_water_timer_;  // Pending while `low_water_mark_` exceeds 1.
  std::optional<bool> can_send_pages_;
  SendGuard send_guard_;
  bool is_reading_enabled_ = true;
  bool is_waiting_to_write_ = false;
  std::shared_ptr<void> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace ldfs
