#include "runtime/poller.h"

namespace ldfs {

static_assert(EPOLLIN == POLLIN && EPOLLOUT == POLLOUT && EPOLLRDHUP == POLLRDHUP &&
              EPOLLERR == POLLERR && EPOLLHUP == POLLHUP);

class Poller::Registration final : public Watch {
 public:
  Registration(Poller& poller, uint64_t id, int descriptor, uint32_t events)
      : poller_(poller), id_(id), request_{descriptor, static_cast<int16_t>(events)} {}
  Registration(const Registration&) = delete;
  Registration& operator=(const Registration&) = delete;

  ~Registration() override {
    epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_DEL, request_.fd, nullptr);
    poller_.priority_requests_.erase(id_);
    // The handler is destroyed after the table is updated, since it may own other watches.
    const auto node = poller_.handlers_.extract(id_);
  }

  void set_events(uint32_t events) override {
    const auto poll_events = static_cast<int16_t>(events);
    if (std::exchange(request_.events, poll_events) == poll_events) return;
    epoll_event event{events, {.u64 = id_}};
    const int result = epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_MOD, request_.fd, &event);
    LDFS_CHECK(result == 0, "epoll_ctl: descriptor={} errno={}", request_.fd, errno);
  }

  void raise_priority() override { poller_.priority_requests_[id_] = &request_; }

 private:
  Poller& poller_;
  uint64_t id_;
  pollfd request_;
};

StatusOr<std::unique_ptr<Watch>> Poller::add_watch(int descriptor, uint32_t events,
                                                   EventLoop::WatchHandler handler) {
  const uint64_t id = next_watch_id_++;
  epoll_event event{events, {.u64 = id}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_system_error("epoll_ctl");
  }
  handlers_[id] = std::make_shared<EventLoop::WatchHandler>(std::move(handler));
  return std::make_unique<Registration>(*this, id, descriptor, events);
}

void Poller::wait_for_events(size_t max_event_count, bool should_block) {
  const size_t capacity = std::min(max_event_count, handlers_.size() + 1);
  if (events_.size() < capacity) events_.resize(capacity);
  const int count =
      epoll_wait(epoll_.get(), events_.data(), static_cast<int>(capacity), should_block ? -1 : 0);
  LDFS_CHECK(count >= 0 || errno == EINTR, "epoll_wait: errno={}", errno);
  event_count_ = std::max(count, 0);
  may_have_more_events_ = event_count_ == capacity;
}

void Poller::dispatch_events() {
  for (size_t index = 0; index < event_count_; ++index) {
    run_handler(events_[index].data.u64, events_[index].events);
  }
  if (may_have_more_events_) dispatch_priority_events();
}

void Poller::dispatch_priority_events() {
  std::vector<uint64_t> ids;
  std::vector<pollfd> requests;
  for (const auto& [id, request] : priority_requests_) {
    ids.push_back(id);
    requests.push_back(*request);
  }
  if (requests.empty() || poll(requests.data(), requests.size(), 0) <= 0) return;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (requests[index].revents != 0) run_handler(ids[index], requests[index].revents);
  }
}

void Poller::run_handler(uint64_t watch_id, uint32_t events) {
  const auto found = handlers_.find(watch_id);
  if (found == handlers_.end()) return;
  // The copy keeps the handler alive if it destroys its watch.
  const std::shared_ptr<EventLoop::WatchHandler> handler = found->second;
  (*handler)(events);
}

}  // namespace ldfs
