#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace ldfs {
namespace {

struct SimulatedKeyValueStoreTest : testing::Test {
  StatusOr<TransactionResult> execute(Transaction transaction) {
    return simulator.run_task(store.execute(std::move(transaction)));
  }

  Simulator simulator;
  KeyValueDatabase& database = simulator.get_database();
  SimulatedKeyValueStore store{database, simulator.add_process("manager").get_clock()};
};

TEST_F(SimulatedKeyValueStoreTest, ComparisonsGuardTheOperations) {
  const Transaction create{.comparisons = {{"a", 0}}, .puts = {{"a", "1"}, {"b", "2"}}};
  EXPECT_TRUE(execute(create)->succeeded);
  EXPECT_FALSE(execute(create)->succeeded);
  const auto reads = execute({.reads = {{"a"}, {"a", "c"}, {"a", "c", 1}}})->reads;
  EXPECT_EQ(reads.at(0).size(), 1);
  EXPECT_EQ(reads.at(1).size(), 2);
  EXPECT_EQ(reads.at(2).size(), 1);
}

TEST_F(SimulatedKeyValueStoreTest, HeldTransactionRunsAfterItsCallFailed) {
  store.set_fault_selector([](const Transaction&) { return TransactionFault::kHold; });
  EXPECT_EQ(get_errno(execute({.puts = {{"a", "1"}}}).status()), ETIMEDOUT);
  EXPECT_FALSE(database.get_entries().contains("a"));
  store.release_transactions();
  EXPECT_TRUE(database.get_entries().contains("a"));
}

}  // namespace
}  // namespace ldfs
