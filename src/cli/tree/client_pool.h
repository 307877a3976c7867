#pragma once

#include <absl/cleanup/cleanup.h>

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

  // Returns the result of the task `make_task(client)`. All of these are thread-safe.
  template <typename MakeTask>
  auto run_call(MakeTask make_task) {
    return run_call_on(select_member(), make_task);
  }
  // The file stays in the pool's lease until the last copy of the result is destroyed.
  StatusOr<std::shared_ptr<const FileHandle>> open_file(CallContext context, Location location,
                                                        OpenParameters parameters);
  // Makes the running and all later calls fail with ECANCELED.
  void cancel_calls();
  void end_lease();

 private:
  struct Member {
    std::unique_ptr<EventLoop> loop;
    std::optional<Client> client;
    TaskGroup tasks;
    bool is_cancelled = false;
    std::optional<LoopThread> thread;
  };

  template <typename MakeTask>
  static auto run_call_on(Member& member, MakeTask make_task, bool is_cancellable = true) {
    using Result = decltype(make_task(std::declval<Client&>()).await_resume());
    std::promise<Result> promise;
    std::future<Result> result = promise.get_future();
    member.loop->submit([&, promise = std::move(promise)]() mutable {
      if (member.is_cancelled && is_cancellable) return promise.set_value(make_cancel_error());
      member.tasks.spawn(store_result(make_task(*member.client), std::move(promise)));
    });
    return result.get();
  }

  // The task may refer to its caller's memory, so it is destroyed before that caller continues.
  template <typename Result>
  static Task<> store_result(Task<Result> task, std::promise<Result> promise) {
    Result result = make_cancel_error();
    const absl::Cleanup publish_result = [&] { promise.set_value(std::move(result)); };
    Task<Result> running_task = std::move(task);
    result = co_await running_task;
  }

  static Status make_cancel_error() { return make_error(ECANCELED, "the copy has stopped"); }
  Member& select_member();

  std::deque<Member> members_;
  std::atomic<size_t> next_thread_index_ = 0;
};

}  // namespace ldfs::cli
