#pragma once

#include <functional>
#include <string>

#include "etcd/key_samples.h"
#include "etcd/launcher_options.h"
#include "etcd/transaction_format.h"
#include "etcd/voter_guard.h"
#include "runtime/future.h"

namespace ldfs::etcd {

// Sends requests to the local etcd member. It does not verify the keys and values in a response.
class MemberClient {
 public:
  // While `allows_single_voter` returns false, a transaction succeeds only on two or more voters.
  MemberClient(EventLoop& loop, const LauncherOptions& options,
               std::function<bool()> allows_single_voter);

  // A transaction that writes is resent only if it certainly had no effect.
  Task<StatusOr<TransactionResult>> execute(MemberTransaction transaction);
  // Reads the member's own copy as of etcd's `revision`, or the latest if that is 0. A learner
  // answers too.
  Task<StatusOr<TransactionResult>> read_range(Transaction::Read read, Revision revision);
  void set_key_samples(KeySamples samples) { samples_ = std::move(samples); }

 private:
  using Reads = std::vector<Transaction::Read>;

  // Calls `send` with shortened `reads`, and again with longer ones until its result is complete.
  Task<StatusOr<TransactionResult>> read_shortened(
      Reads reads, absl::FunctionRef<Task<StatusOr<TransactionResult>>(Reads)> send);
  Task<StatusOr<TransactionResult>> execute_unchanged(MemberTransaction transaction);
  Task<StatusOr<TransactionResult>> send_range(Transaction::Read read, Revision revision);
  Task<StatusOr<std::string>> send_transaction(std::string request, bool is_local,
                                               Duration timeout);
  Task<> fail_after_election(Future<StatusOr<std::string>> response);
  Task<> poll_term();
  void record_term(uint64_t term);

  Clock& clock_;
  Gateway gateway_;
  Gateway status_gateway_;  // Separate, because stalled transactions can occupy all of `gateway_`.
  VoterGuard voter_guard_{gateway_};
  std::string url_;
  bool has_peers_;
  KeySamples samples_;
  std::function<bool()> allows_single_voter_;
  uint64_t term_ = 0;  // The highest raft term in any response.
  Condition term_changed_{clock_};
  TaskGroup polls_;
};

}  // namespace ldfs::etcd
