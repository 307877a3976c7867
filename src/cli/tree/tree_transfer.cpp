#include "cli/tree/tree_transfer.h"

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "cli/file/interrupt_watch.h"
#include "cli/progress_line.h"
#include "cli/tree/cluster_tree.h"
#include "cli/tree/local_tree.h"
#include "common/units.h"
#include "runtime/threaded_loop_group.h"
#include "runtime/worker_pool.h"

namespace ldfs::cli {
namespace {

// Each client has a connection to each server.
constexpr size_t kMaxClientCount = 16;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kCleanupTimeout = 5s;

// `source_clients` is null for an upload, which needs its clients to remove the temporary files.
Task<> monitor_copy(Clock& clock, TreeCopier& copier, InterruptWatch& interrupts,
                    ProgressLine& line, ClientPool* source_clients) {
  const CopyProgress& progress = copier.get_progress();
  while (interrupts.check_signals().ok()) {
    co_await sleep_for(clock, kPollInterval);
    line.show_bytes(progress.copied_bytes, /*total_bytes=*/0,
                    fmt::format("{} of {} entries, ", progress.finished_entry_count.load(),
                                progress.found_entry_count.load()));
  }
  copier.stop_copy(interrupts.check_signals());
  if (source_clients != nullptr) source_clients->cancel_calls();
  co_await sleep_for(clock, kCleanupTimeout);
  // The threads wait for the cluster or for a device, and cannot be cancelled.
  line.print_message(fmt::format("ldfs: {}; temporary files remain until the command is repeated",
                                 get_message(interrupts.check_signals())));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

Task<Status> transfer_tree(const FileSession& session, TreeTransfer transfer) {
  InterruptWatch interrupts(session.loop);
  LDFS_CO_RETURN_IF_ERROR(interrupts.install_handlers());
  std::signal(SIGXFSZ, SIG_IGN);  // A write past RLIMIT_FSIZE then fails with EFBIG.
  umask(0);                       // Each mode is explicit.
  ClientPool clients;
  LDFS_CO_RETURN_IF_ERROR(clients.start_clients(
      session.config,
      std::min({size_t{(transfer.options.job_count + 1) / 2}, get_core_count(), kMaxClientCount})));
  const auto local = open_local_base();
  const auto cluster = open_cluster_base({clients, session.context.timeout, transfer.stripe_size});

  ProgressLine line(transfer.is_upload ? "put" : "get");
  TreeCopier copier(transfer.options, [&](const Status& error) {
    session.loop.submit([&line, error] { line.print_message("ldfs: " + get_message(error)); });
  });
  TaskGroup monitor;
  monitor.spawn(monitor_copy(session.loop.get_runtime().clock, copier, interrupts, line,
                             transfer.is_upload ? nullptr : &clients));
  WorkerPool worker(session.loop, 1);
  co_return co_await worker.run([&] {
    const uint32_t mode = ACCESSPERMS & ~session.context.umask;
    const Status status =
        transfer.is_upload
            ? copier.copy_tree(local, transfer.local_path, *cluster, transfer.cluster_path, mode)
            : copier.copy_tree(cluster, transfer.cluster_path, *local, transfer.local_path, mode);
    clients.end_lease();
    return status;
  });
}

}  // namespace ldfs::cli
