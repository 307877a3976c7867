#include "server/capability_cache.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

class CapabilityCacheTest : public testing::Test {
 protected:
  Capability sign_inode(InodeId inode) const {
    return sign_capability(key_, holder_,
                           {.layout = {.inode = inode, .group_count = 4}, .can_read = true});
  }

  const ClusterKey key_{1, {2}};
  const Identity holder_{.cluster_id = 1, .credential_id = 3, .uid = 4, .gids = {5}};
  CapabilityCache cache_;
};

TEST_F(CapabilityCacheTest, RanksShareOneEntry) {
  Capability capability = sign_inode(7);
  for (uint32_t pid = 1; pid <= 3; ++pid) {
    capability.opener_pid = pid;
    EXPECT_TRUE(cache_.verify_capability(key_, holder_, capability));
  }
  EXPECT_EQ(cache_.size(), 1);
}

TEST_F(CapabilityCacheTest, EntryAdmitsNoOtherHolderSignatureOrField) {
  const Capability capability = sign_inode(7);
  ASSERT_TRUE(cache_.verify_capability(key_, holder_, capability));
  std::vector holders(3, holder_);
  ++holders[0].credential_id;
  ++holders[1].uid;
  holders[2].gids.push_back(0);
  for (const Identity& holder : holders)
    EXPECT_FALSE(cache_.verify_capability(key_, holder, capability));
  std::vector capabilities(4, capability);
  ++capabilities[0].signature.back();
  capabilities[1].can_write = true;
  capabilities[2].can_compare = true;
  ++capabilities[3].layout.group_count;
  for (const Capability& changed : capabilities)
    EXPECT_FALSE(cache_.verify_capability(key_, holder_, changed));
  EXPECT_TRUE(cache_.verify_capability(key_, holder_, capability));
  EXPECT_EQ(cache_.size(), 1);
}

TEST_F(CapabilityCacheTest, CapabilitiesWithTwoChangeTimesDoNotEvictEachOther) {
  const Capability first = sign_inode(7);
  Capability second = first;
  second.owner.change_time = 1s;
  second = sign_capability(key_, holder_, second);
  for (const Capability& capability : {first, second, first})
    EXPECT_TRUE(cache_.verify_capability(key_, holder_, capability));
  EXPECT_EQ(cache_.size(), 2);
}

TEST_F(CapabilityCacheTest, SizeIsLimited) {
  for (InodeId inode = 0; inode <= CapabilityCache::kMaxEntryCount; ++inode)
    ASSERT_TRUE(cache_.verify_capability(key_, holder_, sign_inode(inode)));
  EXPECT_LE(cache_.size(), CapabilityCache::kMaxEntryCount);
}

}  // namespace
}  // namespace ldfs
