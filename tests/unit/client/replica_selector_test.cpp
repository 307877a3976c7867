#include "client/data/replica_selector.h"

#include <gtest/gtest.h>

#include <array>

#include "common/hash.h"

namespace ldfs {
namespace {

constexpr int kReadCount = 10'000;

// Returns the number of reads of server 0 that go to server 1.
int count_diverted_reads(const auto& get_latency) {
  ReplicaSelector selector(1);
  int count = 0;
  for (uint64_t index = 0; index < kReadCount; ++index) {
    const ServerId server = selector.select_backup(0, std::array<ServerId, 1>{1}, {}).value_or(0);
    count += server == 1 ? 1 : 0;
    selector.record_latency(server, get_latency(server, mix_bits(2 * index)), {});
    selector.record_latency(1, get_latency(1, mix_bits((2 * index) + 1)), {});
  }
  return count;
}

TEST(ReplicaSelectorTest, CacheMissesOfEqualServersDivertFewReads) {
  const auto get_latency = [](ServerId /*server*/, uint64_t draw) -> Duration {
    return draw % 3 == 0 ? 10ms : 300us;
  };
  EXPECT_LT(count_diverted_reads(get_latency), kReadCount / 200);
}

TEST(ReplicaSelectorTest, MostReadsLeaveASlowServer) {
  const auto get_latency = [](ServerId server, uint64_t draw) -> Duration {
    return (server == 0 ? 20ms : 1ms) * (1 + (draw % 3));
  };
  EXPECT_GT(count_diverted_reads(get_latency), kReadCount * 8 / 10);
}

TEST(ReplicaSelectorTest, OldLatenciesDivertNoReads) {
  ReplicaSelector selector(1);
  for (int count = 0; count < 100; ++count) {
    selector.record_latency(0, 1s, {});
    selector.record_latency(1, 1ms, {});
  }
  for (int count = 0; count < 100; ++count)
    EXPECT_EQ(selector.select_backup(0, std::array<ServerId, 1>{1}, TimePoint(1min)), std::nullopt);
}

}  // namespace
}  // namespace ldfs
