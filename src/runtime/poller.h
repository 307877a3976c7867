#pragma once

#include <absl/container/flat_hash_map.h>
#include <poll.h>
#include <sys/epoll.h>

#include <vector>

#include "common/file_descriptor.h"
#include "runtime/event_loop.h"

namespace ldfs {

// The epoll instance of an event loop, with the handlers of its descriptors.
class Poller {
 public:
  explicit Poller(FileDescriptor epoll) : epoll_(std::move(epoll)) {}

  // Readable while a watched descriptor is ready.
  int get_descriptor() const { return epoll_.get(); }
  StatusOr<std::unique_ptr<Watch>> add_watch(int descriptor, uint32_t events,
                                             EventLoop::WatchHandler handler);
  // Collects up to `max_event_count` ready descriptors, which the kernel takes in round-robin
  // order.
  void wait_for_events(size_t max_event_count, bool should_block);
  // Runs the handlers of the collected descriptors, and those of all ready priority descriptors.
  void dispatch_events();

 private:
  class Registration;

  void dispatch_priority_events();
  void run_handler(uint64_t watch_id, uint32_t events);

  FileDescriptor epoll_;
  // Ids are never reused, so an event cannot reach a later watch of the same descriptor number.
  uint64_t next_watch_id_ = 0;
  absl::flat_hash_map<uint64_t, std::shared_ptr<EventLoop::WatchHandler>> handlers_;
  absl::flat_hash_map<uint64_t, const pollfd*> priority_requests_;
  std::vector<epoll_event> events_;
  size_t event_count_ = 0;
  bool may_have_more_events_ = false;
};

}  // namespace ldfs
