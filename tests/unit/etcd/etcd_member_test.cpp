// Tests of the store and the log reader against a real etcd process.
#include <absl/strings/str_replace.h>

#include <fstream>
#include <thread>

#include "etcd/launcher.h"
#include "etcd/raft_log.h"
#include "unit/etcd/etcd_fixture.h"

namespace ldfs::etcd {
namespace {

namespace fs = std::filesystem;
using namespace std::string_literals;

// Forwards TCP connections to `address`, and can reset one instead of delivering a response.
class ResettingProxy {
 public:
  ResettingProxy(Network& network, const std::string& address)
      : listener_(network
                      .listen("127.0.0.1:0",
                              [this, &network, address](std::unique_ptr<Stream> client) {
                                add_link(std::move(client), network.connect(address));
                              })
                      .value()) {}

  std::string get_address() const { return fmt::format("127.0.0.1:{}", listener_->get_port()); }
  size_t get_connection_count() const { return links_.size(); }
  void drop_next_response() { drops_next_response_ = true; }

 private:
  struct Link {
    std::unique_ptr<Stream> client;
    std::unique_ptr<Stream> server;
  };

  void add_link(std::unique_ptr<Stream> client, std::unique_ptr<Stream> server) {
    Link& link = links_.emplace_back(Link{std::move(client), std::move(server)});
    link.client->set_handlers(
        [&link] {
          if (!forward_bytes(*link.client, *link.server)) link = {};
        },
        [] {});
    link.server->set_handlers(
        [this, &link] {
          if (std::exchange(drops_next_response_, false) ||
              !forward_bytes(*link.server, *link.client)) {
            link = {};
          }
        },
        [] {});
  }

  static bool forward_bytes(Stream& source, Stream& destination) {
    std::string bytes(4 * kKiB, '\0');
    const StatusOr<size_t> size = source.read(bytes);
    return size.ok() && destination.write({{{bytes.data(), *size}}}) == size;
  }

  std::unique_ptr<Listener> listener_;
  std::list<Link> links_;
  bool drops_next_response_ = false;
};

using EtcdMemberTest = EtcdFixture;

TEST_F(EtcdMemberTest, StoresArbitraryBytesAndReadsRangesBeforeWriting) {
  const Revision revision =
      execute_transaction({.puts = {{"a\0\xff\""s, "\0\n\xfe"s}, {"b", ""}, {"c", "3"}}}).revision;
  const TransactionResult result = execute_transaction(
      {.reads = {{"a", "z", 2}, {"missing"}, {"c"}}, .puts = {{"c", "4"}}, .removals = {"b"}});
  using testing::ElementsAre;
  using testing::FieldsAre;
  EXPECT_THAT(result.reads, ElementsAre(ElementsAre(FieldsAre("a\0\xff\""s, "\0\n\xfe"s, revision),
                                                    FieldsAre("b", "", revision)),
                                        ElementsAre(), ElementsAre(FieldsAre("c", "3", revision))));
  EXPECT_THAT(execute_transaction({.reads = {{"b", "z"}}}).reads[0],
              ElementsAre(FieldsAre("c", "4", result.revision)));
}

TEST_F(EtcdMemberTest, RunsOperationsOnlyIfAllComparisonsHold) {
  const Transaction create{.comparisons = {{"key", 0}}, .puts = {{"key", "value"}}};
  const TransactionResult first = execute_transaction(create);
  const TransactionResult second = execute_transaction(create);
  EXPECT_TRUE(first.succeeded);
  EXPECT_FALSE(second.succeeded);
  EXPECT_EQ(second.revision, first.revision);
  EXPECT_TRUE(execute_transaction({.comparisons = {{"key", first.revision}}}).succeeded);
  EXPECT_FALSE(
      execute_transaction({.comparisons = {{"key", first.revision}, {"other", 1}}}).succeeded);
}

TEST_F(EtcdMemberTest, AcceptsTheLargestTransactionsAndReturnsLargeRanges) {
  constexpr size_t kTransactionCount = 6;
  for (size_t number = 0; number < kTransactionCount; ++number) {
    Transaction transaction;
    for (size_t index = 0; index < kMaxTransactionOperations; ++index) {
      const std::string key = fmt::format("k{}/{:04}", number, index);
      transaction.comparisons.push_back({key, 0});
      transaction.puts.push_back(
          {key, std::string(kMaxTransactionBytes / kMaxTransactionOperations, 'v')});
    }
    EXPECT_TRUE(execute_transaction(transaction).succeeded);
  }
  EXPECT_EQ(execute_transaction({.reads = {{"k", "l"}}}).reads[0].size(),
            kTransactionCount * kMaxTransactionOperations);
}

TEST_F(EtcdMemberTest, ExactlyOneOfManyConcurrentCreatesSucceeds) {
  std::vector<Task<StatusOr<TransactionResult>>> tasks;
  std::generate_n(std::back_inserter(tasks), 100, [this] {
    return store_->execute({.comparisons = {{"key", 0}}, .puts = {{"key", "value"}}});
  });
  const auto results = loop_->run_task(wait_for_all(runtime_.clock, std::move(tasks)));
  EXPECT_EQ(std::ranges::count_if(results, [](auto& result) { return result.value().succeeded; }),
            1);
}

// etcd's linearizable reads, which add no log entry, can be stale after a process pause.
TEST_F(EtcdMemberTest, OrdersReadsAndFailedComparisonsThroughTheLog) {
  for (const Transaction& transaction :
       {Transaction{.reads = {{"key"}}},
        Transaction{.comparisons = {{"key", 1}}, .puts = {{"key", "value"}}}}) {
    const uint64_t index = loop_->run_task(member_->wait_until_serving()).value().commit_index;
    execute_transaction(transaction);
    EXPECT_GT(loop_->run_task(member_->wait_until_serving()).value().commit_index, index);
  }
}

TEST_F(EtcdMemberTest, ResendsAReadButNeverAWriteWhoseResponseWasLost) {
  ResettingProxy proxy(runtime_.network, options_.local.client_address);
  connect_store(proxy.get_address());
  execute_on_member({});
  const size_t connection_count = proxy.get_connection_count();
  const Revision revision = execute_on_member({}).revision;
  EXPECT_EQ(proxy.get_connection_count(), connection_count);

  proxy.drop_next_response();
  EXPECT_EQ(get_errno(loop_->run_task(client_->execute({.puts = {{"key", "value"}}})).status()),
            EIO);
  EXPECT_EQ(execute_on_member({}).revision, revision + 1);
  proxy.drop_next_response();
  EXPECT_EQ(execute_on_member({.reads = {{"key"}}}).reads[0].size(), 1);
}

TEST_F(EtcdMemberTest, SendsNoTransactionToASingleVoterUnlessAllowed) {
  allows_single_voter_ = false;
  EXPECT_EQ(get_transaction_errno({.puts = {{"key", "value"}}}), EAGAIN);
  allows_single_voter_ = true;
  EXPECT_THAT(execute_transaction({.reads = {{"key"}}}).reads[0], testing::IsEmpty());
}

TEST_F(EtcdMemberTest, WithholdsTheResponseIfTheSecondVoterWasRemoved) {
  LauncherOptions options = create_deployment("peer");
  options.tls_files = options_.tls_files;
  options.local.name = "peer";
  DataDirectory directory = DataDirectory::open(directory_ / "peer-data", 0, "peer").value();
  LocalMember peer(*loop_, options, directory, [] { return true; });
  Membership& membership = member_->get_membership();
  const std::string url = options_.local.get_client_url();
  const auto retry_call = [&](const auto& make_call) {
    for (int count = 0; count < 600; ++count) {
      if (loop_->run_task(make_call()).ok()) return true;
      std::this_thread::sleep_for(100ms);
    }
    return false;
  };
  ASSERT_TRUE(loop_->run_task(membership.add_learner(url, options.local.get_peer_url())).ok());
  const std::string members =
      fmt::format("--initial-cluster=peer={},{}={}", options.local.get_peer_url(),
                  options_.local.name, options_.local.get_peer_url());
  ASSERT_EQ(peer.start_process(directory.prepare_next_member().value(),
                               {"--initial-cluster-state=existing", members}),
            OkStatus());
  const uint64_t id = loop_->run_task(peer.wait_until_serving()).value().id;
  ASSERT_TRUE(retry_call([&] { return membership.promote_member(url, id); }));
  allows_single_voter_ = false;
  ASSERT_TRUE(retry_call([&] { return client_->execute({}); }));

  ASSERT_TRUE(retry_call([&] { return membership.remove_member(url, id); }));
  EXPECT_EQ(get_errno(loop_->run_task(client_->execute({.puts = {{"key", "value"}}})).status()),
            EIO);
}

TEST_F(EtcdMemberTest, RefusesTheCertificateOfAnotherCluster) {
  const TlsFiles other = create_deployment("other").tls_files;
  fs::copy_file(options_.tls_files.get_authority_path(), other.get_authority_path(),
                fs::copy_options::overwrite_existing);
  Membership membership(*loop_, {.tls_files = other});
  EXPECT_FALSE(loop_->run_task(membership.check_quorum(options_.local.get_client_url())).ok());
}

TEST_F(EtcdMemberTest, ReachesTheIpv6WildcardWithoutIpv6Loopback) {
  LauncherOptions options = options_;
  const std::string& address = options.local.client_address;
  options.listen.client_address = "[::]" + address.substr(address.rfind(':'));
  Membership membership(*loop_, options);
  EXPECT_EQ(loop_->run_task(membership.check_quorum(options.local.get_client_url())), OkStatus());
}

TEST_F(EtcdMemberTest, LauncherRepeatsAStartThatTimesOutDuringAPause) {
  LauncherOptions options = create_deployment("paused");
  options.min_start_timeout = 1s;
  const Future<Status> result(runtime_.clock);
  Launcher launcher(
      *loop_, options, DataDirectory::open(directory_ / "paused-data", 0, "manager-0").value(),
      [result](bool) { result.set_value(OkStatus()); },
      [](KeyValueStore&) -> Task<Status> { co_return OkStatus(); });
  TaskGroup tasks;
  tasks.spawn(forward_result(launcher.run(), result));
  loop_->run_task(sleep_for(runtime_.clock, 1ms));
  std::this_thread::sleep_for(options.min_start_timeout + 2 * options.election_timeout);

  Timer timer(runtime_.clock);
  timer.start(60s, [&] { result.set_value(launcher.get_wait_reason()); });
  const auto await_result = [](Future<Status> future) -> Task<Status> {
    co_return co_await future;
  };
  EXPECT_EQ(loop_->run_task(await_result(result)), OkStatus());
  EXPECT_EQ(launcher.get_store().get_health().damage_count, 0);
}

// etcd skips the entries up to its `consistent_index`, and sends no reply for them.
TEST_F(EtcdMemberTest, MemberThatSkipsAllEntriesFailsBeforeTheStartTimeout) {
  execute_transaction({.puts = {{"key", "value"}}});
  loop_->run_task(member_->shut_down());
  member_->kill_process();
  const fs::path path = member_directory_ / "member/snap/db";
  std::string database = read_local_file(path).value();
  ASSERT_GT(absl::StrReplaceAll({{"consistent_index\0"s, "consistent_index\1"}}, &database), 0);
  std::ofstream(path) << database;

  ASSERT_EQ(member_->start_process(member_directory_), OkStatus());
  const auto status = loop_->run_task(run_with_timeout(
      runtime_.clock, member_->wait_until_serving(), 60s, make_error(ETIMEDOUT, "timed out")));
  ASSERT_EQ(status.status(), OkStatus());
  options_.min_start_timeout = 14s;
  const TimePoint start_time = runtime_.clock.now();
  EXPECT_EQ(get_errno(loop_->run_task(member_->verify_first_member(member_directory_, 0))), ETIME);
  EXPECT_LT(runtime_.clock.now() - start_time, options_.min_start_timeout);
}

// etcd stores a commit index without syncing it, so a power loss can cut it off the log.
TEST_F(EtcdMemberTest, ForcedStartKeepsAnEntryWhoseCommitIndexWasLost) {
  const std::string marker = "the last acknowledged value";
  execute_transaction({.puts = {{"key", marker}}});
  execute_transaction({});
  member_->kill_process();
  const LogPosition position = read_log_summary(member_directory_).value().end;

  const fs::path path = member_directory_ / "member/wal/0000000000000000-0000000000000000.wal";
  const std::string log = read_local_file(path).value();
  size_t size = log.rfind(marker);
  do {
    std::ofstream(path) << log.substr(0, ++size) << "torn";
  } while (read_log_summary(member_directory_).value().end < position);

  ASSERT_EQ(prepare_forced_start(member_directory_), OkStatus());
  EXPECT_GT(read_log_summary(member_directory_).value().end, position);
  ASSERT_EQ(start_member({"--force-new-cluster"}), OkStatus());
  EXPECT_EQ(execute_transaction({.reads = {{"key"}}}).reads[0].at(0).value, marker);
}

}  // namespace
}  // namespace ldfs::etcd
