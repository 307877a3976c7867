#pragma once

#include <list>
#include <map>

#include "runtime/loop_group.h"
#include "transport/silence_detector.h"

namespace ldfs {

// The connections for file transactions: one to each other server process, which all disks and
// shards of this process share. They belong to the main loop.
//
// A slow reply is no failure, so a connection is reset only if the peer has sent no byte for
// seconds, not even the answer to a keepalive.
class ProcessLinks {
 public:
  struct Target {
    std::string address;
    ServerId server = 0;
  };

  // Both run on the caller's loop, but any thread may destroy them.
  template <typename Reply>
  struct Handlers {
    absl::AnyInvocable<void(StatusOr<Reply>)> on_reply;
    // May be empty. Runs at most once, before `on_reply`, if the link may be broken.
    Callback on_silence;
  };

  ProcessLinks(LoopGroup& loops, Credential credential)
      : loops_(loops), runtime_(loops.get_runtime(0)), credential_(std::move(credential)) {}

  // Call it on loop `loop_index`. It never resends `request`.
  template <typename Request>
  void start_call(size_t loop_index, Target target, Request request, Duration timeout,
                  Handlers<typename Request::Reply> handlers) {
    loops_.send(loop_index, 0,
                [this, loop_index, target = std::move(target), request = std::move(request),
                 timeout, handlers = std::move(handlers)]() mutable {
                  calls_.spawn(run_call(loop_index, std::move(target), std::move(request), timeout,
                                        std::move(handlers)));
                });
  }

 private:
  struct PendingCall {
    size_t loop_index = 0;
    Callback on_silence;
  };

  struct Link {
    explicit Link(Clock& clock) : timer(clock) {}

    std::shared_ptr<Connection> connection;
    std::list<PendingCall> calls;
    SilenceDetector detector;
    Duration reset_timeout{};
    bool is_silent = false;  // It outlasts the connection, until bytes arrive on a later one.
    bool is_checked = false;
    Timer timer;  // For the next check, or else for the removal of the link.
  };

  template <typename Request>
  Task<> run_call(size_t loop_index, Target target, Request request, Duration timeout,
                  Handlers<typename Request::Reply> handlers) {
    Link& link = open_link(target.address);
    const std::shared_ptr<Connection> connection = link.connection;
    const auto call =
        link.calls.emplace(link.calls.end(), loop_index, std::move(handlers.on_silence));
    if (link.is_silent) report_silence(*call);
    auto reply =
        co_await connection->call(std::move(request), timeout, Destination::make(target.server));
    link.is_silent = connection->is_closed() || connection->get_idle_time() >= kSilenceTimeout;
    if (connection->is_closed()) report_silence(*call);
    link.calls.erase(call);
    loops_.send(0, loop_index, std::bind_front(std::move(handlers.on_reply), std::move(reply)));
  }

  // The result stays valid while it has a call.
  Link& open_link(const std::string& address);
  void schedule_check(const std::string& address, Link& link);
  void check_link(const std::string& address, Link& link);
  void report_silence(PendingCall& call);

  static constexpr Duration kSilenceTimeout = 250ms;

  LoopGroup& loops_;
  Runtime runtime_;
  Credential credential_;
  std::map<std::string, Link> links_;  // By address.
  TaskGroup calls_;
};

}  // namespace ldfs
