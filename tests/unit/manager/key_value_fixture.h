#pragma once

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace ldfs {

struct KeyValueFixture : testing::Test {
  // Applies `fault` to the next transaction that writes.
  void inject_fault(TransactionFault fault) {
    key_value_store.set_fault_selector([fault](const Transaction& transaction) mutable {
      return transaction.puts.empty() ? TransactionFault::kNone
                                      : std::exchange(fault, TransactionFault::kNone);
    });
  }

  // Returns the errno of the task's result.
  int run_task(Task<Status> task) { return get_errno(simulator.run_task(std::move(task))); }

  Simulator simulator;
  Clock& clock = simulator.add_process("manager").get_clock();
  KeyValueDatabase& database = simulator.get_database();
  SimulatedKeyValueStore key_value_store{database, clock};
};

}  // namespace ldfs
