// The cells of an encoded file count toward quotas.
#include "simulation/harness/usage_check.h"
#include "simulation/scenarios/encoded_file_scenario.h"

namespace ldfs {
namespace {

class EncodingQuotaTest : public EncodedFileScenario {
 protected:
  static constexpr uint64_t kShadowSize = 17 * uint64_t{kStripeSize};  // Of kWholeFile.

  void set_byte_limit(uint64_t byte_limit) {
    ClientNode& client = cluster_->add_client(cluster_->issue_credential(Role::kAdmin, /*uid=*/0));
    require_ok(get_simulator().run_task(
        client.get_namespace().set_quota({}, {.location = {"/"}, .byte_limit = byte_limit})));
  }
  uint64_t get_usage_bytes() {
    require_ok(wait_for_exact_usage(*cluster_, *admin_));
    return get_simulator()
        .run_task(admin_->get_namespace().get_usage({}, {"/"}))
        .value()
        .byte_count;
  }
};

TEST_F(EncodingQuotaTest, SparseFileIsEncodedOnlyWithinTheLimit) {
  write_file();
  truncate_file(1);
  truncate_file(kWholeFile.end);
  ASSERT_EQ(get_usage_bytes(), 1);
  set_byte_limit((kShadowSize / 2) - 1);
  EXPECT_EQ(get_errno(wait_for_encoding(start_encoding())), EDQUOT);
  EXPECT_EQ(get_usage_bytes(), 1);
  set_byte_limit(kShadowSize / 2);
  require_ok(wait_for_encoding(start_encoding()));
  EXPECT_EQ(get_usage_bytes(), kShadowSize / 2);
}

TEST_F(EncodingQuotaTest, DenseFileIsEncodedAtTheLimit) {
  write_file();
  set_byte_limit(get_usage_bytes());
  require_ok(wait_for_encoding(start_encoding()));
  EXPECT_EQ(get_usage_bytes(), kWholeFile.size());
}

TEST_F(EncodingQuotaTest, TruncatedFileCountsItsShadowUntilItsDeletion) {
  write_and_encode_file();
  truncate_file(1);
  EXPECT_EQ(get_usage_bytes(), kShadowSize / 2);
  require_ok(wait_for_encoding(start_encoding()));
  EXPECT_EQ(get_usage_bytes(), kStripeSize / 2);
  truncate_file(0);
  wait_for_probe("namespace.shadow_deleted", 2);
  EXPECT_EQ(get_usage_bytes(), 0);
}

}  // namespace
}  // namespace ldfs
