// Transactions that overlap a handover, a slow read, or the exhaustion of a server's space.

#include "protocol/peer_messages.h"
#include "simulation/scenarios/resize_scenario.h"

namespace ldfs {
namespace {

class TransactionRaceTest : public ResizeScenario {
 protected:
  // The coordinator's timeout for the confirmation is a multiple of the prepare's duration.
  Mutation start_slow_append(const ClientFile& file, char byte, size_t length,
                             const HeldMessages& confirmation) {
    HeldMessages& prepares =
        proxy_->hold_messages({.type = MessageType::kPrepareFile, .is_reply = true}, SIZE_MAX);
    Mutation append = start_append(file, byte, length);
    wait_until_held(prepares);
    run_for(900ms);
    prepares.release();
    wait_until_held(confirmation);
    return append;
  }

  void set_mode(const ServerNode& server, ServerMode mode) {
    const SetServerModeRequest request{server.get_name(), mode};
    require_ok(get_simulator().run_task(cluster_->call_manager(request)).status());
  }
};

TEST_F(TransactionRaceTest, CoordinatorThatRegainsItsGroupAcknowledgesNoDiscardedAppend) {
  ServerNode& first_primary = find_primary_at(0);
  HeldMessages& confirmation = hold_request(writer_, MessageType::kConfirmResize);
  const Mutation append = start_slow_append(writer_, 'a', 2 * kPartSize, confirmation);
  writer_.client->pause();
  set_mode(first_primary, ServerMode::kDraining);
  wait_until("the handover", [&] { return &find_primary_at(0) != &first_primary; });

  // The second primary discards the record, and is replaced during a transaction of its own.
  write_bytes(std::string(kStripeSize, 'w'), kStripeSize - kPartSize);
  const ClientFile third = open_file();
  set_mode(first_primary, ServerMode::kActive);
  start_slow_append(third, 'x', 2 * kPartSize, hold_request(third, MessageType::kConfirmResize));
  third.client->lose_power();
  wait_until("the second handover", [&] { return &find_primary_at(0) == &first_primary; });
  run_for(50ms);
  confirmation.release();
  run_for(50ms);
  writer_.client->resume();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_runs(), "15884*o 16384*w 1000*a");
}

TEST_F(TransactionRaceTest, ReadOfAHolePastTheBoundReturnsNoZerosPastALaterEnd) {
  constexpr uint64_t kOffset = 2 * kStripeSize;
  truncate_file(other_, kMiB);
  HeldMessages& size_reply = proxy_->hold_messages(
      {.type = MessageType::kGetSize, .is_reply = true, .destination = writer_.client});
  const auto bytes = writer_.client->start_task(
      writer_.client->read_range(writer_, {kOffset, kOffset + 1000}, kTimeout));
  wait_until_held(size_reply);
  truncate_file(other_, 0);
  write_bytes(std::string(10, 'w'), kOffset);
  size_reply.release();
  wait_until("the read", [&] { return bytes->has_value(); });
  EXPECT_THAT(describe_runs(bytes->value().value()), testing::AnyOf("1000*0", "", "10*w"));
}

TEST_F(TransactionRaceTest, ReadOfAHoleReturnsNoPartOfAnExtendingPiece) {
  write_bytes("w", kStripeSize);
  truncate_file(other_, 0);
  extend_file(kStripeSize + 3);
  size_t read_count = 0;
  HeldMessages& second_read = proxy_->hold_messages(
      {.type = MessageType::kRead,
       .source = writer_.client,
       .predicate = [&](const ObservedMessage& /*message*/) { return ++read_count == 2; }});
  const auto bytes = writer_.client->start_task(
      writer_.client->read_range(writer_, {kStripeSize, kStripeSize + 10}, kTimeout));
  wait_until_held(second_read);
  write_bytes("wwwww", kStripeSize);
  second_read.release();
  wait_until("the read", [&] { return bytes->has_value(); });
  EXPECT_THAT(describe_runs(bytes->value().value()), testing::AnyOf("3*0", "5*w"));
}

TEST_F(TransactionRaceTest, TruncateThatExhaustsTheReserveLeavesTheFileReadable) {
  write_bytes(std::string(8 * kStripeSize, 'o'), 0);
  for (ServerNode& server : cluster_->get_servers())
    server.get_disk().get_options().capacity = server.get_disk().get_used_bytes();
  int error_number = 0;
  for (int count = 0; count < 20000 && error_number == 0; ++count)
    error_number = wait_for_result(start_truncate(writer_, 8 * kStripeSize, 10s));
  EXPECT_NE(error_number, 0);
  EXPECT_EQ(read_range(other_, {0, 8 * kStripeSize}).status(), OkStatus());
}

class LostHomeGroupTest : public TransactionRaceTest {
 protected:
  LostHomeGroupTest() { options_.server_count = 6; }
};

TEST_F(LostHomeGroupTest, ReadOfAPreparedStripeDoesNotTimeOut) {
  write_bytes(std::string(12 * kStripeSize, 'o'), 0);
  const std::vector<Member> members = load_group_at(0).members;
  uint64_t offset = kStripeSize;
  while (std::ranges::is_permutation(load_group_at(offset).members, members)) offset += kStripeSize;
  const HeldMessages& confirmation = hold_request(writer_, MessageType::kConfirmResize);
  start_truncate(writer_, 0, kTimeout);
  wait_until_held(confirmation);
  writer_.client->lose_power();
  for (const Member& member : members) find_server(member).lose_power();
  run_for(10s);
  for (const Member& member : members) {
    const SetServerModeRequest request{find_server(member).get_name(), ServerMode::kRemoved,
                                       /*accepts_data_loss=*/true};
    require_ok(get_simulator().run_task(cluster_->call_manager(request)).status());
  }
  run_for(10s);
  EXPECT_THAT(get_errno(read_range(other_, {offset, offset + 10}).status()),
              testing::AnyOf(0, EIO));
}

// N871
TEST_F(LostHomeGroupTest, ReadOfAPreparedStripeWaitsWithoutSpinning) {
  write_bytes(std::string(12 * kStripeSize, 'o'), 0);
  const std::vector<Member> members = load_group_at(0).members;
  uint64_t offset = kStripeSize;
  while (std::ranges::is_permutation(load_group_at(offset).members, members)) offset += kStripeSize;
  const HeldMessages& confirmation = hold_request(writer_, MessageType::kConfirmResize);
  start_truncate(writer_, 0, kTimeout);
  wait_until_held(confirmation);
  for (const Member& member : members) find_server(member).pause();
  run_for(3s);
  char byte = 0;
  const auto result = get_simulator().run_task(
      get_other_client().read(other_.handle, std::span(&byte, 1), offset, {2s}));
  EXPECT_EQ(get_errno(result.status()), ETIMEDOUT);
  EXPECT_GT(get_probe_count("server.read_waits_for_transaction"), 0);
  EXPECT_LT(get_probe_count("server.read_waits_for_transaction"), 200);
  for (const Member& member : members) find_server(member).resume();
}

class PagedBackfillTest : public TransactionRaceTest {
 protected:
  PagedBackfillTest() { options_.server.copy_page_bytes = 1; }
};

// As MissedDeletionTest, but the source deletes the file between its data and its registers.
TEST_F(PagedBackfillTest, DeletionDuringTheScanShortensNoFile) {
  write_bytes("w", 4 * kStripeSize);
  const auto later_file =
      get_simulator().run_task(other_.client->create_file("/later", kStripeSize, kTimeout));
  write_range(later_file.value(), {0, 12 * kStripeSize});
  // Only the capability, as after the expiry of a lease, so that the unlink deletes the file.
  const ClientFile file{other_.client, {other_.get_capability()}};
  other_ = writer_ = file;
  const GroupId group = locate_home_group(file.get_layout());
  ServerNode& server = find_primary_at(0);
  HeldMessages& scans = proxy_->hold_messages(
      {.type = MessageType::kScan,
       .predicate =
           [&](const ObservedMessage& message) {
             const auto request = message.decode_body<ScanRequest>();
             return request.group.id == group && request.cursor.inode > file.get_layout().inode;
           }},
      SIZE_MAX);
  server.kill();
  server.wipe_disk();
  server.start();
  wait_until_held(scans);
  proxy_->add_observer({.type = MessageType::kDeleteInodes, .destination = &server},
                       [](ObservedMessage& message) {
                         auto request = message.decode_body<DeleteInodesRequest>();
                         for (auto& [begin, end] : request.inodes.intervals) {
                           begin += UINT32_MAX;
                           end += UINT32_MAX;
                         }
                         message.body = encode_message(request);
                       });
  require_ok(
      get_simulator().run_task(file.client->unlink_file(kPath, file.get_layout().inode, kTimeout)));
  run_for(2s);
  scans.release();
  require_ok(cluster_->wait_until_healthy());
  ASSERT_EQ(&find_primary_at(0), &server);
  const StatusOr<uint64_t> size = get_simulator().run_task(file.client->get_size(file, kTimeout));
  EXPECT_EQ(get_errno(size.status()), ENOENT) << "size " << size.value_or(0);
}

class SlicedReadRaceTest : public TransactionRaceTest {
 protected:
  SlicedReadRaceTest() { options_.server.read_slice_cost = 1; }
};

TEST_F(SlicedReadRaceTest, ReadThatOutlastsATruncateReturnsNoStagedBytes) {
  for (uint64_t offset = 0; offset < kStripeSize; offset += 64)
    write_bytes(std::string(64, 'o'), offset);
  write_bytes("o", kStripeSize);
  for (ServerNode& server : cluster_->get_servers()) server.restart();
  require_ok(cluster_->wait_until_healthy());
  const ClientFile reader = open_file();
  get_size();
  for (ServerNode& server : cluster_->get_servers())
    server.get_disk().get_options() = {.min_latency = 5ms, .max_latency = 5ms};
  const auto bytes =
      reader.client->start_task(reader.client->read_range(reader, {0, kStripeSize}, kTimeout));
  run_for(5ms);
  truncate_file(other_, kStripeSize - kPartSize);
  start_slow_append(writer_, 'a', 2 * kPartSize,
                    hold_request(writer_, MessageType::kConfirmResize));
  writer_.client->lose_power();
  ASSERT_FALSE(bytes->has_value());
  wait_until("the read", [&] { return bytes->has_value(); });
  EXPECT_THAT(describe_runs(bytes->value().value()), testing::AnyOf("16384*o", "15884*o"));
  EXPECT_EQ(read_runs(), "15884*o");
}

}  // namespace
}  // namespace ldfs
