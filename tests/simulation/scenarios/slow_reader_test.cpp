// Clients whose links are slow must not hold up the reads of others.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class SlowReaderTest : public Scenario {
 protected:
  static constexpr ByteRange kFileRange{0, 64 * uint64_t{kStripeSize}};

  SlowReaderTest() {
    options_.server_count = options_.manager.replicas = 1;
    options_.topology.shard_count = 1;
    options_.server.read_memory_bytes = kMiB;
  }
};

TEST_F(SlowReaderTest, SlowReadersLeaveMemoryToAFastOne) {
  start_cluster();
  const ClientFile fast_reader = open_file();
  write_range(fast_reader, kFileRange);
  get_network().get_options().buffer_size = 4 * kKiB;
  std::vector<PendingResult<StatusOr<std::string>>> reads;
  for (int index = 0; index < 32; ++index) {
    const ClientFile reader = open_file();
    get_network().set_link_rate(find_member(0).get_host(), reader.client->get_host(), 16 * kKiB);
    reads.push_back(
        reader.client->start_task(reader.client->read_range(reader, kFileRange, 10min)));
  }
  run_for(20s);
  const Duration start_time = get_simulator().now();
  require_ok(read_range(fast_reader, kFileRange).status());
  EXPECT_LT((get_simulator().now() - start_time) / 1ms, 500);
  for (const auto& read : reads) {
    wait_until("a slow read", [&] { return read->has_value(); });
    EXPECT_EQ(read->value().status(), OkStatus());
  }
}

TEST_F(SlowReaderTest, SlowReadersTakeTurnsBesideAnActiveFastOne) {
  options_.server.read_memory_bytes = 128 * kKiB;
  start_cluster();
  const ClientFile fast_reader = open_file();
  write_range(fast_reader, kFileRange);
  get_network().get_options().buffer_size = 4 * kKiB;
  std::vector<int> reply_counts(16);
  std::vector<PendingResult<StatusOr<std::string>>> reads;
  for (int& reply_count : reply_counts) {
    const ClientFile reader = open_file();
    get_network().set_link_rate(find_member(0).get_host(), reader.client->get_host(), 10 * kKiB);
    proxy_->add_observer(
        {.type = MessageType::kRead, .is_reply = true, .destination = reader.client},
        [&reply_count](ObservedMessage& /*message*/) { ++reply_count; });
    reads.push_back(
        reader.client->start_task(reader.client->read_range(reader, kFileRange, 20min)));
  }
  run_for(20s);
  std::ranges::fill(reply_counts, 0);
  const Duration end_time = get_simulator().now() + 60s;
  while (get_simulator().now() < end_time) {
    require_ok(read_range(fast_reader).status());
    run_for(50ms);
  }
  const auto [min_count, max_count] = std::ranges::minmax(reply_counts);
  EXPECT_GT(2 * min_count, max_count) << testing::PrintToString(reply_counts);
  EXPECT_EQ(get_probe_count("server.stalled_reader_closed"), 0);
  run_for(10min);
  for (const auto& read : reads) {
    ASSERT_TRUE(read->has_value());
    EXPECT_EQ(read->value().status(), OkStatus());
  }
}

}  // namespace
}  // namespace ldfs
