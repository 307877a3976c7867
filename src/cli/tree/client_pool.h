#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <memory>
#include <optional>

#include "client/client.h"
#include "runtime/loop_thread.h"

namespace ldfs::cli {

// Several clients, each on its own thread, for callers that block.
class ClientPool {
 public:
  Status start_clients(const ClientConfig& config, size_t client_count);

  // Returns the result of the task `make_task(client)`. Thread-safe.
  template <typename MakeTask>
  auto run_call(MakeTask make_task) {
    using Result = decltype(make_task(std::declval<Client&>()).await_resume());
    Member& member = select_member();
    std::promise<Result> promise;
    std::future<Result> result = promise.get_future();
    member.loop->submit([&, promise = std::move(promise)]() mutable {
      member.tasks.spawn(store_result(make_task(*member.client), std::move(promise)));
    });
    return result.get();
  }

 private:
  struct Member {
    std::unique_ptr<EventLoop> loop;
    std::optional<Client> client;
    TaskGroup tasks;
    std::optional<LoopThread> thread;
  };

  template <typename Result>
  static Task<> store_result(Task<Result> task, std::promise<Result> promise) {
    promise.set_value(co_await task);
  }

  Member& select_member();

  std::deque<Member> members_;
  std::atomic<size_t> next_thread_index_ = 0;
};

}  // namespace ldfs::cli
