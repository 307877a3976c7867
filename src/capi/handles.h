// The state behind the C API's handles, and the conversion of results.
#pragma once

#include <atomic>
#include <optional>

#include "capi/lease_keeper.h"
#include "client/client.h"
#include "client/leases/lock_loss.h"
#include "ldfs/ldfs.h"
#include "runtime/page_sender.h"

namespace ldfs::capi {

struct ClientState {
  ClientState(std::unique_ptr<EventLoop> owned_loop, const ClientConfig& config)
      : event_loop(std::move(owned_loop)),
        client(event_loop->get_runtime(), {.config = config, .accepts_unverified_reads = true}),
        loop(*event_loop),
        timeout(config.timeout) {
    event_loop->set_page_sender(&page_sender);
  }

  PageSender page_sender{PageSender::Owner::kLibrary};
  std::unique_ptr<EventLoop> event_loop;
  Client client;  // For the tasks of `loop` only.
  SharedLoop loop;
  LeaseKeeper lease_keeper{loop, client};
  std::atomic<Duration> timeout;
};

// Changes in the child at each fork().
uint64_t get_fork_count();

// The base of every handle.
struct Handle {
  std::weak_ptr<ClientState> state;
  uint64_t fork_count = get_fork_count();

  bool is_inherited() const { return fork_count != get_fork_count(); }
};

// Fails with EBADF if `handle` is null, was inherited through fork(), or has lost its client.
StatusOr<std::shared_ptr<ClientState>> get_state(const Handle* handle);

// Returns 0, or stores the message for ldfs_get_last_error() and returns the negative errno.
int report_status(const Status& status);
// Returns -EINVAL.
int report_null_argument(std::string_view parameter_names);

// Returns the result of the task `make_task(client, timeout)`.
template <typename MakeTask>
auto run_call(const Handle* handle, MakeTask make_task)
    -> decltype(make_task(std::declval<Client&>(), Duration()).await_resume()) {
  const auto state = get_state(handle);
  if (!state.ok()) return state.status();
  return (*state)->loop.run_task([&] { return make_task((*state)->client, (*state)->timeout); });
}

}  // namespace ldfs::capi

struct ldfs_client : ldfs::capi::Handle {
  std::shared_ptr<ldfs::capi::ClientState> owned_state;
};

struct ldfs_file : ldfs::capi::Handle {
  ldfs::FileHandle file;
  std::optional<ldfs::TimePoint> write_time;  // The end of the last write or truncate.
  ldfs::LockLoss lock_loss;
  ldfs::AccessTimes::Reader access_time_reader;
};

namespace ldfs::capi {

// Runs a write or truncate of `file`, and sets its `write_time`.
inline Task<Status> run_change(Client& client, ldfs_file& file, Task<Status> change) {
  const Status status = co_await std::move(change);
  file.write_time = client.get_clock().now();
  co_return status;
}

// Returns the result of the task `make_call(client, options)`.
template <typename MakeCall>
auto run_file_call(ldfs_file* file, MakeCall make_call) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  return run_call(file, [&](Client& session, Duration timeout) {
    return file->lock_loss.run_call(start_time, {timeout},
                                    std::bind_front(make_call, std::ref(session)));
  });
}

}  // namespace ldfs::capi
