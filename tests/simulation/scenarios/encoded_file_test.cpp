// An encoded file stays an ordinary file.
#include "simulation/harness/list_calls.h"
#include "simulation/harness/usage_check.h"
#include "simulation/scenarios/encoded_file_scenario.h"

namespace ldfs {
namespace {

using EncodedFileTest = EncodedFileScenario;

TEST_F(EncodedFileTest, UsageNeedsNoReportOfTheGroups) {
  start_cluster();
  // The leader's queries name no group.
  proxy_->add_observer({MessageType::kPollUsage}, [](ObservedMessage& message) {
    std::fill_n(message.body.data(), message.body.size(), '\0');
  });
  write_range(open_file(), kWholeFile);
  admin_ = &cluster_->add_client();
  const auto get_usage_bytes = [&] {
    return get_simulator()
        .run_task(admin_->get_namespace().get_usage({}, {kPath}))
        .value()
        .byte_count;
  };
  run_for(3s);
  ASSERT_EQ(get_usage_bytes(), 0);
  require_ok(wait_for_encoding(start_encoding()));
  EXPECT_EQ(get_usage_bytes(), kWholeFile.size());
}

TEST_F(EncodedFileTest, FreesBothCopiesAndKeepsHolesAndUsage) {
  write_file();
  const ByteRange last_range{kWholeFile.end + (2 * uint64_t{kStripeSize}),
                             kWholeFile.end + (3 * uint64_t{kStripeSize})};
  apply_write(write_range(writer_, last_range));
  EXPECT_EQ(get_redundancy(), "2 copies");
  EXPECT_EQ(count_copy_bytes(), 2 * (kWholeFile.size() + last_range.size()));
  const auto find_hole = [&] {
    return get_simulator().run_task(
        writer_.client->get_unrecorded_client().seek(writer_.handle, 0, SEEK_HOLE, {}));
  };
  const StatusOr<uint64_t> hole_offset = find_hole();
  ASSERT_LT(hole_offset.value(), last_range.begin);

  require_ok(wait_for_encoding(start_encoding()));
  EXPECT_EQ(get_redundancy(), "4+2");
  EXPECT_EQ(count_copy_bytes(), 0);
  EXPECT_TRUE(has_contents());
  EXPECT_EQ(find_hole(), hole_offset);
  require_ok(wait_for_exact_usage(*cluster_, *admin_));
  const auto usage = get_simulator().run_task(admin_->get_namespace().get_usage({}, {kPath}));
  EXPECT_EQ(usage.value().byte_count, kWholeFile.size() + last_range.size());
  EXPECT_EQ(get_probe_count("client.clean_file_read_without_group"), 0);

  require_ok(wait_for_encoding(start_encoding()));
  EXPECT_EQ(get_probe_count("manager.encoding_begun"), 1);
}

TEST_F(EncodedFileTest, OldDescriptorRenewsItsCapabilityForEachKindOfChange) {
  write_file();
  const std::vector<std::function<void()>> changes{
      [&] { apply_write(write_range(writer_)); },
      [&] { truncate_file((5 * uint64_t{kStripeSize}) + 3); },
      [&] { truncate_file(9 * uint64_t{kStripeSize}); },
      [&] { apply_write(write_range(writer_, {contents_.size() + 5, contents_.size() + 50})); },
  };
  for (uint64_t count = 0; const auto& change : changes) {
    require_ok(wait_for_encoding(start_encoding()));
    EXPECT_EQ(get_probe_count("namespace.shadow_deleted"), count);
    change();
    EXPECT_EQ(get_probe_count("namespace.clean_flag_cleared"), ++count);
    EXPECT_EQ(get_redundancy(), "2 copies and 4+2");
    EXPECT_TRUE(has_contents());
  }
  run_for(1s);  // The servers free the encoded copies on a timer.
  require_ok(wait_for_encoding(start_encoding()));
  EXPECT_TRUE(has_contents());
  EXPECT_GT(get_probe_count("server.extents_decoded"), 0);
}

TEST_F(EncodedFileTest, AppendsFollowTheEncodedRecords) {
  start_cluster();
  writer_ = open_file();
  admin_ = &cluster_->add_client();
  // Every other record crosses a stripe.
  constexpr uint32_t kRecordSize = kStripeSize * 6 / 10;
  for (uint64_t count = 1; count <= 5; ++count) {
    require_ok(
        get_simulator().run_task(writer_.client->append_record(writer_, kRecordSize, kTimeout)));
    EXPECT_EQ(writer_.client->get_last_append_end(), count * kRecordSize);
    EXPECT_EQ(read_range(writer_, {0, kWholeFile.end}).value().size(), count * kRecordSize);
    require_ok(wait_for_encoding(start_encoding()));
  }
  EXPECT_EQ(get_probe_count("namespace.clean_flag_cleared"), 4);
}

TEST_F(EncodedFileTest, ListsAndSlicedReadsMixEncodedAndNewBytes) {
  options_.server.read_slice_cost = kKiB;
  write_and_encode_file();
  std::vector<ByteRange> written_ranges;
  std::vector<ByteRange> read_ranges;
  for (uint64_t offset = 0; offset < kWholeFile.end; offset += 700) {
    written_ranges.push_back({offset, offset + 100});
    read_ranges.push_back({offset + 50, offset + 300});
  }
  require_ok(get_simulator().run_task(
      write_list(cluster_->get_recorder(), writer_, written_ranges, kTimeout)));
  require_ok(get_simulator().run_task(read_list(writer_, read_ranges, kTimeout)));
  require_ok(read_range(writer_, kWholeFile).status());
  EXPECT_GT(get_probe_count("server.sliced_read"), 0);
  EXPECT_GT(get_probe_count("client.encoded_ranges_read"), 0);
}

// The first attempt of a write is held while another write follows and the file is encoded.
class WriteAcrossEncodingTest : public EncodedFileScenario {
 protected:
  int run_delayed_write(ByteRange younger_range, bool has_equal_bytes) {
    write_file();
    const ClientFile other = open_file();
    HeldMessages& held = proxy_->hold_messages(match_attempts(writer_));
    delayed_ = start_write(writer_);
    wait_until_held(held);
    run_for(20ms);
    const uint64_t tag = has_equal_bytes ? delayed_.tag : cluster_->get_recorder().allocate_tag();
    require_ok(
        get_simulator().run_task(other.client->write_range(other, younger_range, tag, kTimeout)));
    apply_write({tag, younger_range});
    writer_.client->pause();
    require_ok(wait_for_encoding(start_encoding()));
    run_for(1s);
    writer_.client->resume();
    held.release();
    return wait_for_result(delayed_);
  }

  Mutation delayed_;
};

TEST_F(WriteAcrossEncodingTest, SucceedsBesideAYoungerEncodedWrite) {
  EXPECT_EQ(run_delayed_write(kNeighborRange, /*has_equal_bytes=*/false), 0);
  apply_write(delayed_);
  EXPECT_TRUE(has_contents());
}

TEST_F(WriteAcrossEncodingTest, DoesNotReplaceAYoungerEncodedWrite) {
  EXPECT_EQ(run_delayed_write(kRange, /*has_equal_bytes=*/false), ESTALE);
  EXPECT_TRUE(has_contents());
}

TEST_F(WriteAcrossEncodingTest, SucceedsIfTheEncodedBytesAreEqual) {
  EXPECT_EQ(run_delayed_write(kRange, /*has_equal_bytes=*/true), 0);
  EXPECT_GT(get_probe_count("server.extents_decoded"), 0);
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodedFileTest, ReadAsksAgainIfItsShadowIsReplaced) {
  write_and_encode_file();
  const ClientFile reader = open_for_reading();
  HeldMessages& held = proxy_->hold_messages(
      {.type = MessageType::kRead, .is_reply = true, .destination = reader.client});
  const auto bytes = reader.client->start_task(reader.client->read_range(reader, kRange, kTimeout));
  wait_until_held(held);
  reader.client->pause();
  held.release();
  write_range(writer_, kNeighborRange);
  require_ok(wait_for_encoding(start_encoding()));
  run_for(3s);
  reader.client->resume();
  wait_until("the read", [&] { return bytes->has_value(); });
  EXPECT_EQ(bytes->value().value(), contents_.substr(kRange.begin, kRange.size()));
  EXPECT_GT(get_probe_count("client.shadow_reference_rechecked"), 0);
}

TEST_F(EncodedFileTest, ShadowIsDeletedOnceNoByteNeedsIt) {
  write_and_encode_file();
  apply_write(write_range(writer_, {0, kWholeFile.end - 1}));
  run_for(10s);
  EXPECT_EQ(get_probe_count("namespace.shadow_deleted"), 0);
  EXPECT_TRUE(has_contents());
  truncate_file(kWholeFile.end - 1);
  wait_for_probe("namespace.shadow_deleted");
  run_for(3s);
  EXPECT_EQ(get_redundancy(), "2 copies");
  EXPECT_TRUE(has_contents());
}

// No group has released its copies yet, so the managers do not hear of the change.
class OvertakenEncodingTest : public EncodedFileScenario {
 protected:
  void change_file_during_encoding(absl::FunctionRef<void()> change) {
    write_file();
    const auto result = start_encoding();
    wait_until("the shadow", [&] { return get_probe_count("manager.encoding_begun") > 0; });
    cluster_->get_managers().front().pause();
    change();
    cluster_->get_managers().front().resume();
    EXPECT_EQ(get_errno(wait_for_encoding(result)), EBUSY);
    EXPECT_NE(get_redundancy(), "4+2");
    EXPECT_TRUE(has_contents());
    require_ok(wait_for_encoding(start_encoding()));
    EXPECT_TRUE(has_contents());
  }
};

TEST_F(OvertakenEncodingTest, WriteEndsIt) {
  change_file_during_encoding([&] { apply_write(write_range(writer_)); });
}

TEST_F(OvertakenEncodingTest, TruncateEndsIt) {
  change_file_during_encoding([&] { truncate_file(kRange.end); });
}

TEST_F(EncodedFileTest, OpenForWritingDuringTheReleaseKeepsTheFileFromBeingClean) {
  write_file();
  ClientNode& client = cluster_->add_client();
  HeldMessages& held = proxy_->hold_messages(match_group_requests<ReleaseCopiesRequest>());
  const auto result = start_encoding();
  wait_until_held(held);
  const auto file = client.start_task(client.open_file({kPath}, kTimeout));
  run_for(20ms);
  held.release();
  EXPECT_EQ(get_errno(wait_for_encoding(result)), EBUSY);
  wait_until("the open", [&] { return file->has_value(); });
  apply_write(write_range(file->value().value()));
  EXPECT_EQ(get_probe_count("client.capability_renewed"), 0);
  EXPECT_EQ(get_redundancy(), "2 copies and 4+2");
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodedFileTest, IdleFilesAreEncodedIfTheSettingIsOn) {
  options_.manager.idle_encoding = {.idle_time = 10s, .min_file_bytes = kWholeFile.size()};
  write_file();
  const auto small_file =
      get_simulator().run_task(admin_->create_file("/small", kStripeSize, kTimeout));
  write_range(small_file.value());
  for (int count = 0; count < 3; ++count) {
    run_for(5s);
    apply_write(write_range(writer_));
  }
  EXPECT_EQ(get_redundancy(), "2 copies");
  run_for(30s);
  EXPECT_EQ(get_redundancy(), "4+2");
  EXPECT_EQ(get_probe_count("manager.idle_file_selected"), 1);
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodedFileTest, EncodingYieldsToARunningCheckpoint) {
  options_.manager.control.busy_bytes_per_second = kKiB;
  write_file();
  const auto other = get_simulator().run_task(admin_->create_file("/other", kStripeSize, kTimeout));
  const Duration start_time = get_simulator().now();
  PendingResult<Status> result;
  while (!result || !result->has_value()) {
    write_range(other.value(), {0, kStripeSize});
    run_for(10ms);
    if (!result && get_simulator().now() > start_time + 500ms) result = start_encoding();
  }
  require_ok(result->value());
  EXPECT_GT(get_probe_count("manager.encoding_yielded"), 0);
}

TEST_F(EncodedFileTest, RefusesOtherUsersAndSparseFiles) {
  write_file();
  ClientNode* const owner = std::exchange(
      admin_, &cluster_->add_client(cluster_->issue_credential(Role::kUser, /*uid=*/1000)));
  EXPECT_EQ(get_errno(wait_for_encoding(start_encoding())), EACCES);
  admin_ = owner;
  truncate_file(65 * kMiB);
  EXPECT_EQ(get_errno(wait_for_encoding(start_encoding())), EINVAL);
  EXPECT_EQ(get_redundancy(), "2 copies");
}

TEST_F(EncodedFileTest, RefusesInASmallCluster) {
  options_.server_count = 5;
  write_file();
  EXPECT_EQ(get_errno(wait_for_encoding(start_encoding())), EOPNOTSUPP);
  EXPECT_EQ(count_copy_bytes(), 2 * kWholeFile.size());
}

}  // namespace
}  // namespace ldfs
