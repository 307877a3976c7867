#pragma once

#include <functional>
#include <map>

#include "runtime/key_value_store.h"
#include "simulator/event_queue.h"
#include "simulator/seeded_random.h"

namespace ldfs {

struct KeyValueDatabaseOptions {
  // Of the request, and again of the reply.
  Duration min_latency = 200us;
  Duration max_latency = 2ms;
  // etcd 3.4 visits every key of a range, whatever the limit. This delays the reply.
  Duration key_visit_time{};
  // A call whose request or reply is lost fails with ETIMEDOUT after this time.
  Duration timeout = 2s;
  // False models the loss of the quorum.
  bool is_available = true;
  // Of a failed call whose transaction never runs, runs at once, or runs after the failure.
  double unknown_outcome_probability = 0;
};

// The linearizable state that all SimulatedKeyValueStore objects of a simulation share.
class KeyValueDatabase {
 public:
  KeyValueDatabase(EventQueue& events, uint64_t seed) : events_(events), random_(seed) {}

  KeyValueDatabaseOptions& get_options() { return options_; }
  const std::map<std::string, KeyValue>& get_entries() const { return entries_; }
  Revision get_revision() const { return revision_; }
  uint64_t get_transaction_count() const { return transaction_count_; }
  uint64_t get_visited_key_count() const { return visited_key_count_; }

  // Runs `transaction` at once. Aborts if it violates a limit of runtime/key_value_store.h.
  TransactionResult apply_transaction(const Transaction& transaction);
  // As a restored backup, or a new etcd cluster. The transactions in flight never run.
  void replace_contents(std::map<std::string, KeyValue> entries, Revision revision);

 private:
  friend class SimulatedKeyValueStore;

  std::vector<KeyValue> read_range(const Transaction::Read& read);

  EventQueue& events_;
  SeededRandom random_;
  KeyValueDatabaseOptions options_;
  std::map<std::string, KeyValue> entries_;
  Revision revision_ = 1;
  uint64_t transaction_count_ = 0;
  uint64_t visited_key_count_ = 0;
  uint64_t replacement_count_ = 0;
};

enum class TransactionFault : uint8_t {
  kNone,
  kLoseRequest,
  kLoseReply,
  kRunAfterTimeout,
  kHold,  // Until release_transactions(). The call times out unless that happens first.
};

// One process's connection to the database.
class SimulatedKeyValueStore final : public KeyValueStore {
 public:
  using FaultSelector = std::function<TransactionFault(const Transaction&)>;

  SimulatedKeyValueStore(KeyValueDatabase& database, Clock& clock)
      : database_(database), clock_(clock) {}

  Task<StatusOr<TransactionResult>> execute(Transaction transaction) override;
  StoreHealth get_health() const override { return health_; }
  void set_health(StoreHealth health) { health_ = std::move(health); }

  // `selector`, unless it is null, chooses the fault of each later transaction.
  void set_fault_selector(FaultSelector selector) { fault_selector_ = std::move(selector); }
  size_t get_held_count() const { return held_transactions_.size(); }
  void release_transactions();

 private:
  TransactionFault select_fault(const Transaction& transaction);
  Duration draw_latency();

  KeyValueDatabase& database_;
  Clock& clock_;
  StoreHealth health_;
  FaultSelector fault_selector_;
  std::vector<Callback> held_transactions_;
};

}  // namespace ldfs
