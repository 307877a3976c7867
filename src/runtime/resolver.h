#pragma once

#include <sys/socket.h>

#include <map>
#include <string>
#include <vector>

#include "runtime/event_loop.h"

namespace ldfs {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
};

// Calls getaddrinfo() with `flags`, which may block. Prefers IPv4 if the host has both families.
StatusOr<SocketAddress> look_up_address(const std::string& address, int flags = 0);

// Resolves host names without blocking its loop. An expired result is still used while it is being
// refreshed, and if the refresh fails.
class Resolver {
 public:
  using ResultHandler = absl::AnyInvocable<void(const StatusOr<SocketAddress>&)>;

  explicit Resolver(EventLoop& loop) : loop_(loop) {}

  // Calls `on_result` before returning if `address` is numeric or cached.
  void resolve(const std::string& address, ResultHandler on_result);

 private:
  struct Entry {
    StatusOr<SocketAddress> result;
    TimePoint expiry_time;
    bool is_refreshing = false;
    std::vector<ResultHandler> waiters;
  };

  void refresh_entry(const std::string& address, Entry& entry);
  void store_result(Entry& entry, const StatusOr<SocketAddress>& result);

  EventLoop& loop_;
  std::map<std::string, Entry> entries_;
};

}  // namespace ldfs
