#include "runtime/resolver.h"

#include <netdb.h>

#include <csignal>
#include <cstring>
#include <system_error>
#include <thread>

#include "common/address.h"

namespace ldfs {
namespace {

constexpr Duration kResultLifetime = 30s;
constexpr Duration kFailureLifetime = 1s;

}  // namespace

StatusOr<SocketAddress> look_up_address(const std::string& address, int flags) {
  const auto parsed = parse_address(address);
  if (!parsed.ok()) return parsed.status();
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int error =
      getaddrinfo(parsed->host.c_str(), std::to_string(parsed->port).c_str(), &hints, &entries);
  if (error != 0) {
    return make_error(EHOSTUNREACH, "cannot resolve {:?}: {}", parsed->host, gai_strerror(error));
  }
  const addrinfo* entry = entries;
  while (entry && entry->ai_family != AF_INET) entry = entry->ai_next;
  if (!entry) entry = entries;
  SocketAddress result{.size = entry->ai_addrlen};
  std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  freeaddrinfo(entries);
  return result;
}

void Resolver::resolve(const std::string& address, ResultHandler on_result) {
  Entry& entry = entries_[address];
  if (!entry.is_refreshing && entry.expiry_time <= loop_.get_runtime().clock.now()) {
    refresh_entry(address, entry);
  }
  if (entry.is_refreshing && !entry.result.ok()) {
    entry.waiters.push_back(std::move(on_result));
  } else {
    on_result(entry.result);
  }
}

void Resolver::refresh_entry(const std::string& address, Entry& entry) {
  if (const auto numeric = look_up_address(address, AI_NUMERICHOST); numeric.ok()) {
    store_result(entry, numeric);
    return;
  }
  entry.is_refreshing = true;
  // The thread inherits this mask, and so never takes a signal that the application waits for.
  sigset_t mask{};
  sigset_t previous_mask{};
  sigfillset(&mask);
  pthread_sigmask(SIG_SETMASK, &mask, &previous_mask);
  try {
    // Detached, because getaddrinfo() cannot be cancelled.
    std::thread([this, &entry, address, submit = loop_.get_submitter()] {
      submit([this, &entry, result = look_up_address(address)] { store_result(entry, result); });
    }).detach();
  } catch (const std::system_error& error) {
    store_result(entry, make_error(EHOSTUNREACH, "cannot resolve {:?}: {}", address, error.what()));
  }
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

void Resolver::store_result(Entry& entry, const StatusOr<SocketAddress>& result) {
  entry.is_refreshing = false;
  entry.expiry_time =
      loop_.get_runtime().clock.now() + (result.ok() ? kResultLifetime : kFailureLifetime);
  if (result.ok() || !entry.result.ok()) entry.result = result;
  for (ResultHandler& waiter : std::exchange(entry.waiters, {})) waiter(entry.result);
}

}  // namespace ldfs
