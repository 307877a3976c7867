// Tests of etcd format 2 against a real etcd process.
#include "etcd/cluster_creation.h"
#include "etcd/member_files.h"
#include "unit/etcd/etcd_fixture.h"

namespace ldfs::etcd {
namespace {

using testing::HasSubstr;

class IntegrityTest : public EtcdFixture {
 protected:
  Transaction::Put read_stored_entry(const std::string& key) {
    return {key, execute_on_member({.reads = {{key}}}).reads[0].at(0).value};
  }

  void expect_contents(const std::vector<Transaction::Put>& puts) {
    std::map<std::string, std::string> expected;
    for (const auto& [key, value] : puts) expected[key] = value;
    std::map<std::string, std::string> actual;
    const TransactionResult result = execute_transaction({.reads = {{"a", "z"}}});
    for (const KeyValue& record : result.reads[0]) actual[record.key] = record.value;
    EXPECT_EQ(actual, expected);
  }
};

// More than two pages of a scan, with shared prefixes that end in 0xff.
std::vector<Transaction::Put> make_many_puts() {
  std::vector<Transaction::Put> puts{{"placement/head", "head"}, {"namespace/empty", ""}};
  for (int index = 0; index < 9000; ++index) {
    puts.push_back({fmt::format("namespace/\xff\xff{:x}", index * 7), std::to_string(index)});
  }
  return puts;
}

TEST(KeySamplesTest, ShortensOnlyReadsWithALimit) {
  const KeySamples samples({"b", "d", "f"});
  EXPECT_EQ(samples.shorten_read({"a", "z", 1}, 1).end_key, "d");
  EXPECT_EQ(samples.shorten_read({"b", "z", 1}, 1).end_key, "f");
  EXPECT_EQ(samples.shorten_read({"a", "c", 1}, 1).end_key, "c");
  EXPECT_EQ(samples.shorten_read({"a", "z", 1}, 4).end_key, "z");
  EXPECT_EQ(samples.shorten_read({"a", "z", 0}, 1).end_key, "z");
}

TEST_F(IntegrityTest, ObsoleteKeySamplesChangeNoResult) {
  execute_transaction({.puts = {{"a", ""}, {"m", ""}, {"n", ""}, {"y", ""}}});
  std::vector<std::string> samples;
  for (char letter = 'a'; letter <= 'z'; ++letter) samples.push_back(make_data_key({&letter, 1}));
  client_->set_key_samples(KeySamples(samples));
  const TransactionResult result =
      execute_transaction({.reads = {{"a", "z", 2}, {"b", "z", 9}, {"o", "x", 1}, {"y"}}});
  std::vector<std::string> keys;
  for (const std::vector<KeyValue>& records : result.reads) {
    keys.emplace_back();
    for (const KeyValue& record : records) keys.back() += record.key;
  }
  EXPECT_THAT(keys, testing::ElementsAre("am", "mny", "", "y"));
}

TEST_F(IntegrityTest, AChangeToAnyByteOfARecordFailsReadsAndWrites) {
  execute_transaction({.puts = {{"key", "value"}}});
  for (const std::string& key : {make_data_key("key"), std::string(kHeadKey)}) {
    const Transaction::Put original = read_stored_entry(key);
    for (size_t index = 0; index < original.value.size(); ++index) {
      Transaction::Put damaged = original;
      ++damaged.value[index];
      execute_on_member({.puts = {damaged}});
      EXPECT_EQ(get_transaction_errno({.reads = {{"key"}}}), EAGAIN);
      EXPECT_EQ(get_transaction_errno({.removals = {"key"}}), EAGAIN);
      EXPECT_THAT(get_message(std::exchange(damage_, {})), HasSubstr("wrong checksum"));
    }
    execute_on_member({.puts = {original}});
  }
  EXPECT_EQ(verify_records(), OkStatus());
}

TEST_F(IntegrityTest, VerificationFindsMissingObsoleteSurplusAndRenamedRecords) {
  execute_transaction({.puts = {{"changed", "1"}, {"removed", "2"}}});
  const Transaction::Put obsolete = read_stored_entry(make_data_key("changed"));
  const Transaction::Put surplus = read_stored_entry(make_data_key("removed"));
  const Revision revision =
      execute_transaction({.puts = {{"changed", "1"}}, .removals = {"removed"}}).revision;
  const Transaction::Put current = read_stored_entry(obsolete.key);
  const Transaction::Put head = read_stored_entry(kHeadKey);
  const Transaction::Put token = read_stored_entry(make_token_key(revision));
  for (const MemberTransaction& damage : std::vector<MemberTransaction>{
           {.removals = {current.key}},
           {.removals = {head.key}},
           {.removals = {token.key}},
           {.puts = {obsolete}},
           {.puts = {surplus}},
           {.puts = {{surplus.key, current.value}}, .removals = {current.key}}}) {
    execute_on_member(damage);
    EXPECT_EQ(get_errno(verify_records()), kDamageErrno);
    execute_on_member({.puts = {current, head, token}, .removals = {surplus.key}});
    EXPECT_EQ(verify_records(), OkStatus());
  }
}

TEST_F(IntegrityTest, ADamagedTokenDoesNotMakeTheMemberSkipACommit) {
  execute_on_member({.puts = {{make_token_key(execute_transaction({}).revision), "damaged"}}});
  EXPECT_TRUE(execute_transaction({.puts = {{"key", "value"}}}).succeeded);
  EXPECT_EQ(verify_records(), OkStatus());
}

TEST_F(IntegrityTest, AMemberThatSkipsCommitsAnswersNoRead) {
  execute_on_member({.removals = {make_token_key(execute_transaction({}).revision)}});
  EXPECT_EQ(get_transaction_errno({.puts = {{"key", "value"}}}), EAGAIN);
  EXPECT_EQ(get_transaction_errno({.reads = {{"key"}}}), EAGAIN);
  EXPECT_THAT(get_message(damage_), HasSubstr("has skipped"));
}

TEST_F(IntegrityTest, ASourceMustReachTheRevisionOfItsLog) {
  const Revision revision = execute_transaction({.puts = {{"key", "value"}}}).revision;
  execute_transaction({});
  member_->kill_process();
  EXPECT_EQ(read_log_summary(member_directory_).value().revision, revision);
  EXPECT_EQ(get_errno(start_member({}, revision + 1)), kDamageErrno);
  EXPECT_EQ(start_member({}, revision), OkStatus());
}

TEST_F(IntegrityTest, AReplacedDatabaseFileIsNotVerified) {
  EXPECT_EQ(member_->get_auditor().check_database(), OkStatus());
  ASSERT_EQ(write_private_file(get_database_path(member_directory_), ""), OkStatus());
  EXPECT_EQ(get_errno(member_->get_auditor().check_database()), EAGAIN);
}

TEST_F(IntegrityTest, APortInUseIsNotDamage) {
  member_->kill_process();
  const auto listener =
      runtime_.network.listen(options_.listen.peer_address, [](std::unique_ptr<Stream>) {});
  ASSERT_EQ(listener.status(), OkStatus());
  EXPECT_EQ(get_errno(start_member()), EAGAIN);
}

Task<> commit_repeatedly(KeyValueStore& store) {
  while (true) EXPECT_TRUE((co_await store.execute({.puts = {{"busy", ""}}})).ok());
}

TEST_F(IntegrityTest, ALargeTransactionCommitsWhileAnotherManagerCommitsBackToBack) {
  const std::unique_ptr<EtcdStore> other_store = create_store("manager-1");
  TaskGroup tasks;
  tasks.spawn(commit_repeatedly(*other_store));
  std::vector<Transaction::Put> puts = make_many_puts();
  puts.resize(kMaxTransactionOperations);
  EXPECT_TRUE(execute_transaction({.puts = puts}).succeeded);
  EXPECT_EQ(verify_records(), OkStatus());
}

TEST_F(IntegrityTest, AnInterruptedMigrationFromFormat1Resumes) {
  const std::string token_key = make_token_key(execute_transaction({}).revision);
  execute_on_member({.removals = {kHeadKey, token_key}});
  const std::vector<Transaction::Put> puts = make_many_puts();
  for (auto put = puts.begin(); put != puts.end();) {
    const auto end = put + std::min<ptrdiff_t>(puts.end() - put, kMaxTransactionOperations);
    execute_on_member({.puts = {std::exchange(put, end), end}});
  }
  {
    TaskGroup migration;
    migration.spawn(
        forward_result(member_->get_contents().migrate_format(), Future<Status>(runtime_.clock)));
    while (execute_on_member({.reads = {{"data/", "data0", 1}}}).reads[0].empty()) {
    }
  }
  ASSERT_EQ(start_member(), OkStatus());
  expect_contents(puts);
  EXPECT_THAT(execute_on_member({.reads = {{"namespace/", "placement0"}}}).reads[0],
              testing::IsEmpty());
}

TEST_F(IntegrityTest, ACreatedClusterHasItsContentsAndALogOfItsGeneration) {
  member_->kill_process();
  const std::vector<Transaction::Put> puts = make_many_puts();
  ASSERT_EQ(
      loop_->run_task(create_cluster(*loop_, options_, data_directory_, puts, 3, /*ballot=*/1)),
      OkStatus());
  member_directory_ = data_directory_.get_current_member().value();
  EXPECT_EQ(read_log_summary(member_directory_).value().end.term >> 32U, 3);
  ASSERT_EQ(start_member(), OkStatus());
  expect_contents(puts);
  EXPECT_EQ(execute_transaction({}).revision >> 32U, 3);
}

}  // namespace
}  // namespace ldfs::etcd
