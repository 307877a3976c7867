#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

class ListingTest : public NamespaceTest {
 protected:
  void store_entry(const std::string& name) {
    names_.insert(name);
    journal_.put_key(make_entry_key({kRootInode, name}), encode_record(EntryRecord{kRootInode}));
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

  std::set<std::string> names_;
};

TEST_F(ListingTest, ListingVisitsEachKeyAFewTimes) {
  for (int index = 0; index < 60'000; ++index) store_entry(fmt::format("file-{:09}", index));
  expect_complete_listing();
  EXPECT_GE(journal_.get_visited_key_count(), names_.size());
  // Reading each page up to the end of the directory would visit a key 117 times on average.
  EXPECT_LT(journal_.get_visited_key_count(), 20 * names_.size());
}

TEST_F(ListingTest, FullPagesNeedNoEmptyLastPage) {
  while (names_.size() < 2 * kDirectoryPageSize) store_entry(std::to_string(names_.size()));
  const std::string& start_after = *std::next(names_.begin(), kDirectoryPageSize - 1);
  const ReadDirectoryReply page = await_value(client_.read_directory({}, {"/"}, start_after));
  EXPECT_EQ(page.entries.size(), kDirectoryPageSize);
  EXPECT_FALSE(page.has_more);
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

}  // namespace
}  // namespace ldfs
