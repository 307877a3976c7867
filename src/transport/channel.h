#pragma once

#include <memory>
#include <string>

#include "transport/silence_detector.h"

namespace ldfs {

// Calls one address over a connection that is opened on demand and replaced after a failure. All of
// its connections have the same session. It never resends a request.
class Channel {
 public:
  Channel(Runtime runtime, std::string address, Credential credential,
          Destination destination = {});
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel() { close(); }

  // As Connection::call(). If no byte arrived during a call that timed out, the connection is
  // reset. The task may outlive the channel.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call(
      Request request, Duration timeout, std::optional<Destination> destination = std::nullopt) {
    return call_on(runtime_.clock, get_connection(), std::move(request), timeout, destination);
  }

  // Returns the current connection, or a new one if that is closed.
  std::shared_ptr<Connection> get_connection();
  const std::string& get_address() const { return address_; }
  // Resets the connection, which fails the calls in progress with ECONNRESET.
  void close();

 private:
  template <typename Request>
  static Task<StatusOr<typename Request::Reply>> call_on(Clock& clock,
                                                         std::shared_ptr<Connection> connection,
                                                         Request request, Duration timeout,
                                                         std::optional<Destination> destination) {
    // The caller's deadline has passed, which says nothing about the connection.
    if (timeout <= Duration::zero())
      co_return co_await connection->call(std::move(request), timeout, destination);
    TaskGroup silence_wait;
    silence_wait.spawn(wait_for_silence(clock, connection, timeout * 7 / 8));
    auto reply = co_await connection->call(std::move(request), timeout, destination);
    if (get_errno(reply.status()) == ETIMEDOUT && silence_wait.empty()) {
      connection->close();
    }
    co_return reply;
  }

  Runtime runtime_;
  std::string address_;
  Credential credential_;
  Destination destination_;
  SessionId session_nonce_;
  std::shared_ptr<Connection> connection_;
};

}  // namespace ldfs
