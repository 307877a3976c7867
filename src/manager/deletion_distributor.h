// Gets the deleted inodes to the servers.
#pragma once

#include <deque>

#include "manager/deletion_log.h"
#include "manager/server_monitor.h"

namespace ldfs {

// Stores the deleted inodes, sends new ones to every server, and sends the whole set to each new
// process, for which it then sets ServerView::boot_id_with_deletions and calls `on_server_ready`.
class DeletionDistributor {
 public:
  DeletionDistributor(Clock& clock, KeyValueStore& store, ServerMonitor& monitor,
                      Duration poll_interval, Callback on_server_ready);

  DeletionDistributor(const DeletionDistributor&) = delete;
  DeletionDistributor& operator=(const DeletionDistributor&) = delete;

  // Returns once `inodes` are in the stored set. The task must not outlive the distributor.
  Task<Status> delete_inodes(InodeSet inodes);
  // Returns the part of `inodes` whose deletion every answering server has recorded durably.
  InodeSet select_delivered(const InodeSet& inodes) const;
  // Whether the servers that were up at the start have had the time to become ready.
  bool is_initialized() const;
  // Call it when a server may have restarted.
  void check_servers();

 private:
  struct Recipient {
    // The process that `unsent` is for. It was running before the last read of the log began.
    std::optional<BootId> boot_id;
    InodeSet unsent;
    InodeSet unconfirmed;                     // Of the request in progress.
    std::optional<BootId> completed_boot_id;  // Of the last request that succeeded.
    bool is_sending = false;
  };

  Task<> run();
  Task<Status> store_new_inodes();
  bool has_new_process() const;
  Task<Status> distribute_deletions();
  Task<> send_unsent(ServerId server);

  Clock& clock_;
  KeyValueStore& store_;
  ServerMonitor& monitor_;
  Duration poll_interval_;
  Callback on_server_ready_;
  DeletionLog log_;
  std::deque<Recipient> recipients_;  // Indexed by ServerId.
  std::optional<TimePoint> initialization_deadline_;
  InodeSet unstored_inodes_;
  std::vector<Future<Status>> store_results_;
  bool is_repaired_ = false;  // No repair of the namespace is pending.
  Condition round_due_;
  TaskGroup tasks_;
};

}  // namespace ldfs
