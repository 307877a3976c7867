#include <gtest/gtest.h>

#include <set>

#include "simulator/simulator.h"

namespace ldfs {
namespace {

struct SimulatedDiskTest : testing::Test {
  SimulatedDiskTest() {
    disk.get_options().keep_probability = 0;
    EXPECT_TRUE(simulator.run_task(disk.sync_directory()).ok());
  }
  Task<Status> start_write(char value, Durability durability) const {
    Buffer block = Buffer::allocate_aligned(kBlockSize);
    std::ranges::fill(block.span(), value);
    return file->write(0, block, durability);
  }
  void write_block(char value, Durability durability) {
    ASSERT_TRUE(simulator.run_task(start_write(value, durability)).ok());
  }
  std::set<char> read_distinct_bytes() {
    const Buffer block = simulator.run_task(file->read(0, kBlockSize)).value();
    return {block.view().begin(), block.view().end()};
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("server");
  SimulatedDisk& disk = process.get_disk();
  std::shared_ptr<File> file =
      simulator.run_task(disk.open_file("log", OpenMode::kCreateIfMissing)).value();
};

TEST_F(SimulatedDiskTest, UnsyncedDataSurvivesKillButNotPowerLoss) {
  write_block('a', Durability::kUnsynced);
  ASSERT_TRUE(simulator.run_task(file->sync()).ok());
  write_block('b', Durability::kUnsynced);
  process.kill();
  EXPECT_EQ(read_distinct_bytes(), std::set{'b'});
  process.lose_power();
  EXPECT_EQ(read_distinct_bytes(), std::set{'a'});
}

TEST_F(SimulatedDiskTest, PowerLossKeepsDropsOrTearsWriteInFlight) {
  disk.get_options().keep_probability = 0.5;
  std::set<std::set<char>> outcomes;
  for (int iteration = 0; iteration < 100; ++iteration) {
    write_block('a', Durability::kSynced);
    TaskGroup tasks;
    tasks.spawn([](Task<Status> task) -> Task<> {
      std::ignore = co_await task;
    }(start_write('b', Durability::kSynced)));
    process.lose_power();
    outcomes.insert(read_distinct_bytes());
  }
  EXPECT_EQ(outcomes, (std::set<std::set<char>>{{'a'}, {'b'}, {'a', 'b'}}));
}

TEST_F(SimulatedDiskTest, PowerLossUndoesUnsyncedRename) {
  ASSERT_TRUE(simulator.run_task(disk.rename_file("log", "renamed")).ok());
  process.lose_power();
  EXPECT_TRUE(disk.get_files().contains("log"));
  EXPECT_FALSE(disk.get_files().contains("renamed"));
}

TEST_F(SimulatedDiskTest, SnapshotIsUnaffectedByLaterDamage) {
  write_block('a', Durability::kSynced);
  const DiskSnapshot snapshot = disk.take_snapshot();
  disk.get_files().at("log")->flip_bit(7, 1);
  EXPECT_EQ(read_distinct_bytes(), (std::set{'a', 'c'}));
  disk.restore_snapshot(snapshot);
  file = simulator.run_task(disk.open_file("log", OpenMode::kExisting)).value();
  EXPECT_EQ(read_distinct_bytes(), std::set{'a'});
}

TEST_F(SimulatedDiskTest, AllocationBeyondCapacityFails) {
  disk.get_options().capacity = kMiB;
  EXPECT_TRUE(simulator.run_task(file->allocate(kMiB)).ok());
  EXPECT_EQ(get_errno(simulator.run_task(file->allocate(kMiB + kBlockSize))), ENOSPC);
}

}  // namespace
}  // namespace ldfs
