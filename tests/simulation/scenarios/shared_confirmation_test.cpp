// The epoch confirmations of list reads that wait in queues. All times are virtual.
#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class SharedConfirmationTest : public Scenario {
 protected:
  static constexpr uint32_t kGroupCount = 48;
  static constexpr ByteRange kFileRange{0, uint64_t{kGroupCount} * kStripeSize};

  void SetUp() override {
    options_.manager.groups_per_server = kGroupCount / options_.server_count;
    start_cluster();
    write_range(open_file(), kFileRange);
    for (const MessageType type : {MessageType::kRead, MessageType::kConfirmEpochs}) {
      proxy_->add_observer({.type = type},
                           [this, type](const ObservedMessage& /*message*/) { ++counts_[type]; });
    }
  }

  // Reads one record from each group.
  static Task<Status> read_records(const ClientFile& file, uint64_t first_offset = 0) {
    std::vector<ByteRange> ranges;
    for (uint64_t offset = first_offset; offset < kFileRange.end; offset += kStripeSize)
      ranges.push_back({offset, offset + kKiB});
    return read_list(file, std::move(ranges), kTimeout);
  }

  std::map<MessageType, size_t> counts_;
};

TEST_F(SharedConfirmationTest, ListThatDoesNotQueueIsNotDelayed) {
  require_ok(get_simulator().run_task(read_records(open_file())));
  EXPECT_EQ(get_probe_count("server.confirmation_delayed"), 0);
}

TEST_F(SharedConfirmationTest, ReadsOfLongCallsShareConfirmations) {
  // The pieces of a call then arrive one at a time.
  cluster_->get_client_options().call_window_bytes = 1;
  std::vector<Task<Status>> calls;
  calls.reserve(24);
  while (calls.size() < 24) {
    const ClientFile file = open_file();
    file.client->get_host().set_receive_rate((200 + (10 * calls.size())) * kKiB);
    calls.push_back(read_records(file));
  }
  Clock& clock = open_file().client->get_process().get_clock();
  for (const Status& status : get_simulator().run_task(wait_for_all(clock, std::move(calls))))
    require_ok(status);
  EXPECT_LT(3 * counts_[MessageType::kConfirmEpochs], counts_[MessageType::kRead]);
}

TEST_F(SharedConfirmationTest, QueuedPiecesReuseAConfirmationButLaterCallsDoNot) {
  const ClientFile reader = open_file();
  reader.client->get_host().set_receive_rate(200 * kKiB);
  std::vector<Task<Status>> calls;
  for (uint64_t offset = 0; offset < kStripeSize; offset += kKiB)
    calls.push_back(read_records(reader, offset));
  Clock& clock = reader.client->get_process().get_clock();
  for (const Status& status : get_simulator().run_task(wait_for_all(clock, std::move(calls))))
    require_ok(status);
  EXPECT_GT(2 * get_probe_count("server.confirmation_reused"), counts_[MessageType::kRead]);

  ServerNode& primary = find_member(0);
  cluster_->partition_nodes({&primary, reader.client});
  wait_for_failover(primary);
  write_range(open_file());
  std::string bytes(kRange.size(), '.');
  const StatusOr<size_t> size =
      get_simulator().run_task(reader.client->get_unrecorded_client().read(
          reader.handle, bytes, kRange.begin, {.timeout = 5s, .is_bulk = true}));
  EXPECT_EQ(get_errno(size.status()), ETIMEDOUT);
  get_network().heal_all();
}

}  // namespace
}  // namespace ldfs
