// The fixture of the scripted tests. Each ends with a check of the
// history of all its calls.
#pragma once

#include <gtest/gtest.h>

#include "protocol/data_messages.h"
#include "simulation/harness/message_proxy.h"
#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

// A write or truncate that has started.
struct Mutation {
  uint64_t tag = 0;
  ByteRange range;
  PendingResult<Status> result;
};

// A step that fails throws, which ends the test.
class Scenario : public testing::Test {
 protected:
  static constexpr const char* kPath = "/file";
  static constexpr uint32_t kStripeSize = 16 * kKiB;
  static constexpr ByteRange kRange{100, 1100};
  static constexpr ByteRange kNeighborRange{1100, 2100};  // In the same page as kRange.
  static constexpr Duration kTimeout = 60s;

  // The environment variable LDFS_SCENARIO_SEED replaces the default seed.
  Scenario();
  void TearDown() override;

  // Starts a cluster with `options_` and creates kPath.
  void start_cluster();
  Simulator& get_simulator() { return cluster_->get_simulator(); }
  SimulatedNetwork& get_network() { return get_simulator().get_network(); }
  void run_for(Duration duration) { get_simulator().run_for(duration); }
  void wait_until(std::string_view description, absl::FunctionRef<bool()> condition);
  void wait_until_held(const HeldMessages& held, size_t count = 1);
  static void require_ok(const Status& status);
  // Since the start of the test.
  uint64_t get_probe_count(const std::string& name) const;

  // Of the group that stores kRange.
  GroupEntry load_group();
  ServerNode& find_member(size_t index);
  void wait_for_group(absl::FunctionRef<bool(const GroupEntry&)> condition);
  // Until the group has a writable epoch without `server`.
  void wait_for_failover(const ServerNode& server);

  // Opens kPath on a new client, which learns the current fences.
  ClientFile open_file();
  Mutation start_write(const ClientFile& file, ByteRange range = kRange,
                       Duration timeout = kTimeout);
  static Mutation start_truncate(const ClientFile& file, uint64_t size, Duration timeout);
  // Returns the errno.
  int wait_for_result(const Mutation& mutation);
  // Requires success.
  Mutation write_range(const ClientFile& file, ByteRange range = kRange);
  StatusOr<std::string> read_range(const ClientFile& file, ByteRange range = kRange,
                                   Duration timeout = kTimeout);
  // Reads on a new client.
  testing::AssertionResult is_stored(const Mutation& write);
  testing::AssertionResult are_replicas_equal();

  // Match the attempts of `file`'s client in the group of kRange, and the replies that it gets.
  MessageFilter match_attempts(const ClientFile& file, bool needs_ticket = false) const;
  static MessageFilter match_write_replies(const ClientFile& file);

  ClusterOptions options_;
  // Unset in tests that check the history themselves.
  std::optional<check::CheckOptions> check_options_ = check::CheckOptions{};
  std::optional<SimulatedCluster> cluster_;
  std::optional<MessageProxy> proxy_;
  GroupId group_ = 0;

 private:
  std::map<std::string, uint64_t> initial_probe_counts_;
};

// `Variant` has a `name`.
template <typename Variant>
class VariantScenario : public testing::WithParamInterface<Variant>, public Scenario {
 protected:
  Variant variant_ = this->GetParam();
};

struct NamedVariant {
  std::string name;

  friend std::ostream& operator<<(std::ostream& stream, const NamedVariant& variant) {
    return stream << variant.name;
  }
};

#define LDFS_INSTANTIATE_VARIANTS(Suite, variants) \
  INSTANTIATE_TEST_SUITE_P(, Suite, variants, [](const auto& info) { return info.param.name; })

}  // namespace ldfs
