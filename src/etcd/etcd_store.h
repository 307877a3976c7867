#pragma once

#include <functional>
#include <string>
#include <vector>

#include "etcd/voter_guard.h"
#include "runtime/future.h"
#include "runtime/key_value_store.h"

namespace ldfs::etcd {

// Runs transactions on whichever member answers. A transaction that writes moves on to another
// member only if it certainly had no effect.
class EtcdStore final : public KeyValueStore {
 public:
  // `urls` are the members' client URLs, the nearest first. While `allows_single_voter` returns
  // false, a transaction succeeds only on two or more voters.
  EtcdStore(EventLoop& loop, const TlsFiles& tls_files, std::vector<std::string> urls,
            std::function<bool()> allows_single_voter);

  Task<StatusOr<TransactionResult>> execute(Transaction transaction) override;

 private:
  Task<StatusOr<std::string>> send_transaction(size_t url_index, std::string request,
                                               Duration timeout);
  Task<> fail_after_election(Future<StatusOr<std::string>> response);
  Task<> poll_term();
  void record_term(uint64_t term);

  Clock& clock_;
  Gateway gateway_;
  Gateway status_gateway_;  // Separate, because stalled transactions can occupy all of `gateway_`.
  VoterGuard voter_guard_{gateway_};
  std::vector<std::string> urls_;
  std::function<bool()> allows_single_voter_;
  size_t preferred_index_ = 0;
  uint64_t term_ = 0;  // The highest raft term in any response.
  Condition term_changed_{clock_};
  TaskGroup polls_;
};

}  // namespace ldfs::etcd
