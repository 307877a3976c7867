#include "namespace/etcd_format.h"
#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

class ListingTest : public NamespaceTest {
 protected:
  void store_entry(const std::string& name) {
    names_.insert(name);
    database_.apply_transaction(
        {.puts = {{make_entry_key({kRootInode, name}), encode_stored_value(StoredAttributes{})}}});
  }

  void expect_complete_listing() {
    std::vector<std::string> names;
    for (bool has_more = true; has_more;) {
      const ReadDirectoryReply page =
          await_value(client_.read_directory({}, {"/"}, names.empty() ? "" : names.back()));
      for (const DirectoryEntry& entry : page.entries) names.push_back(entry.name);
      has_more = page.has_more;
      ASSERT_TRUE(!has_more || !page.entries.empty());
    }
    EXPECT_TRUE(std::ranges::equal(names, names_));
  }

  KeyValueDatabase& database_ = simulator_.get_database();
  std::set<std::string> names_;
};

TEST_F(ListingTest, EtcdVisitsEachKeyAFewTimes) {
  for (int index = 0; index < 60'000; ++index) store_entry(fmt::format("file-{:09}", index));
  expect_complete_listing();
  // Reading each page up to the end of the directory would visit a key 117 times on average.
  EXPECT_LT(database_.get_visited_key_count(), 20 * names_.size());
}

TEST_F(ListingTest, RepeatedListingsSeeNewNamesWithExtremeBytes) {
  SeededRandom& random = simulator_.get_random();
  for (const int count : {5000, 1, 1, 300}) {
    for (int index = 0; index < count; ++index) {
      std::string name(random.draw_between(1, 12), ' ');
      for (char& byte : name) byte = random.draw_choice({'\x01', 'a', '\xfe', '\xff'});
      store_entry(name);
    }
    expect_complete_listing();
  }
}

TEST_F(ListingTest, OtherRequestsDoNotWaitForAListing) {
  managers_[0].store.set_fault_selector([](const Transaction& transaction) {
    const bool is_listing =
        std::ranges::count(transaction.reads, kDirectoryPageSize, &Transaction::Read::limit) != 0;
    return is_listing ? TransactionFault::kHold : TransactionFault::kNone;
  });
  TaskGroup tasks;
  tasks.spawn(forward_result(client_.read_directory({}, {"/"}, ""),
                             Future<StatusOr<ReadDirectoryReply>>(client_process_.get_clock())));
  ASSERT_TRUE(simulator_.run_until([&] { return managers_[0].store.get_held_count() == 1; }));
  context_.timeout = 100ms;
  EXPECT_EQ(create_file("/file"), 0);
}

}  // namespace
}  // namespace ldfs
