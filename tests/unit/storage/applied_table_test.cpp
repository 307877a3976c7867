#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class AppliedTableTest : public StoreFixture {
 public:
  // Session n has the entry with version (2, n).
  void merge_sessions(uint64_t session_count) {
    for (uint64_t session = 1; session <= session_count; ++session) {
      store->merge_applied(kGroup, {{{{session, 0}, 1}, {2, session}}}, {});
    }
  }
};

TEST_F(AppliedTableTest, LowWaterMarkDropsEntriesAcrossIncrementalCheckpoints) {
  open_store();
  merge_sessions(100);
  while (last_index < 40) {
    write_data(kInode, {0, 1});
    sync_store();
    reopen_store();
    EXPECT_EQ(store->find_applied(kGroup, {{1, 1}, last_index}), (Version{1, last_index}));
    EXPECT_EQ(store->list_applied(kGroup).size(), 101);
  }
  EXPECT_EQ(store->get_expired_version(kGroup), Version{});
}

TEST_F(AppliedTableTest, FullTableExpiresItsLowestVersions) {
  options.max_applied_entries = 16;
  open_store();
  merge_sessions(100);
  const std::vector<AppliedWrite> writes = store->list_applied(kGroup);
  EXPECT_THAT(writes.size(), testing::AllOf(testing::Ge(14), testing::Le(16)));
  EXPECT_EQ(store->get_expired_version(kGroup), (Version{2, 100 - writes.size()}));
}

TEST_F(AppliedTableTest, EntriesExpireAfterTheirLifetime) {
  open_store();
  merge_sessions(3);
  simulator.run_for(59min);
  EXPECT_EQ(store->list_applied(kGroup).size(), 3);
  simulator.run_for(10min);
  reopen_store();
  EXPECT_TRUE(store->list_applied(kGroup).empty());
  EXPECT_EQ(store->get_expired_version(kGroup), (Version{2, 3}));
}

}  // namespace
}  // namespace ldfs
