// Gets the deleted inodes to the servers.
#pragma once

#include <deque>

#include "manager/deletion_log.h"
#include "manager/server_monitor.h"

namespace ldfs {

// Sends `inodes` to the servers that answer, and waits briefly for them. This makes a deletion
// prompt; the leader's DeletionDistributor makes it certain.
Task<> announce_deletions(Clock& clock, ServerMonitor& monitor, InodeSet inodes, Duration timeout);

// Folds the deletion records, sends new ones to every server, and sends the whole set to each new
// process, for which it then sets ServerView::boot_id_with_deletions and calls `on_server_ready`.
class DeletionDistributor {
 public:
  DeletionDistributor(Clock& clock, KeyValueStore& store, ServerMonitor& monitor,
                      Duration poll_interval, Callback on_server_ready);

  // Whether the servers that were up at the start have had the time to become ready.
  bool is_initialized() const;
  // Call it when a server may have restarted.
  void check_servers();

 private:
  struct Recipient {
    // The process that `unsent` is for. It was running before the last read of the log began.
    std::optional<BootId> boot_id;
    InodeSet unsent;
    std::optional<BootId> completed_boot_id;  // Of the last request that succeeded.
    bool is_sending = false;
  };

  Task<> run();
  bool has_new_process() const;
  Task<Status> distribute_deletions();
  Task<> send_unsent(ServerId server);

  Clock& clock_;
  ServerMonitor& monitor_;
  Duration poll_interval_;
  Callback on_server_ready_;
  DeletionLog log_;
  std::deque<Recipient> recipients_;  // Indexed by ServerId.
  std::optional<TimePoint> initialization_deadline_;
  Condition process_started_;
  TaskGroup tasks_;
};

}  // namespace ldfs
