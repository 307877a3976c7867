// Clients whose links are slow must not hold up the reads of others.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class SlowReaderTest : public Scenario {
 protected:
  static constexpr ByteRange kFileRange{0, 64 * uint64_t{kStripeSize}};

  SlowReaderTest() : Scenario(PayloadRoute::kForward) {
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

}  // namespace
}  // namespace ldfs
