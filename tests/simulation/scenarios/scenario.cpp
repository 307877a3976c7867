#include "simulation/scenarios/scenario.h"

#include <cstdlib>
#include <stdexcept>

#include "common/probe.h"
#include "simulation/harness/epoch_log.h"
#include "simulation/harness/retry_observer.h"

namespace ldfs {

Scenario::Scenario() {
  if (const char* seed = std::getenv("LDFS_SCENARIO_SEED")) options_.seed = std::stoull(seed);
}

void Scenario::TearDown() {
  if (!cluster_ || !check_options_) return;
  const Status status = cluster_->check_history(*check_options_);
  EXPECT_TRUE(status.ok()) << get_message(status);
}

void Scenario::start_cluster() {
  initial_probe_counts_ = get_probe_counts();
  cluster_.emplace(options_);
  if (std::getenv("LDFS_SCENARIO_VERBOSE") != nullptr) get_simulator().enable_logging();
  proxy_.emplace(get_network());
  log_epoch_changes(*proxy_);
  observe_retries(*proxy_, cluster_->get_recorder());
  require_ok(cluster_->wait_until_healthy());
  const auto file =
      get_simulator().run_task(cluster_->add_client().create_file(kPath, kStripeSize, kTimeout));
  require_ok(file.status());
  group_ = locate_group(file->get_layout(), kRange.begin);
}

void Scenario::wait_until(std::string_view description, absl::FunctionRef<bool()> condition) {
  if (!get_simulator().run_until(condition, 2 * kTimeout)) {
    require_ok(make_error(ETIMEDOUT, "timeout while waiting for {}", description));
  }
}

void Scenario::wait_until_held(const HeldMessages& held, size_t count) {
  wait_until("a message to hold", [&] { return held.messages.size() >= count; });
}

void Scenario::require_ok(const Status& status) {
  if (!status.ok()) throw std::runtime_error(get_message(status));
}

uint64_t Scenario::get_probe_count(const std::string& name) const {
  return get_probe_counts().at(name) - initial_probe_counts_.at(name);
}

GroupEntry Scenario::load_group() { return cluster_->load_map().get_groups().at(group_); }

ServerNode& Scenario::find_member(size_t index) {
  const ClusterMap map = cluster_->load_map();
  const ServerId server = map.get_groups().at(group_).members.at(index).server;
  return cluster_->find_server(map.get_servers().at(server).name);
}

void Scenario::wait_for_group(absl::FunctionRef<bool(const GroupEntry&)> condition) {
  for (const Duration deadline = get_simulator().now() + kTimeout; !condition(load_group());) {
    if (get_simulator().now() > deadline) {
      require_ok(make_error(ETIMEDOUT, "group {} did not reach the expected state", group_));
    }
    run_for(10ms);
  }
}

void Scenario::wait_for_failover(const ServerNode& server) {
  const ClusterMap map = cluster_->load_map();
  const ServerId id =
      std::ranges::find(map.get_servers(), server.get_name(), &ServerEntry::name)->id;
  wait_for_group([&](const GroupEntry& group) {
    return group.is_writable() && std::ranges::count(group.members, id, &Member::server) == 0;
  });
}

ClientFile Scenario::open_file() {
  const auto file = get_simulator().run_task(cluster_->add_client().open_file({kPath}, kTimeout));
  require_ok(file.status());
  return *file;
}

Mutation Scenario::start_write(const ClientFile& file, ByteRange range, Duration timeout) {
  const uint64_t tag = cluster_->get_recorder().allocate_tag();
  return {tag, range, file.client->start_task(file.client->write_range(file, range, tag, timeout))};
}

Mutation Scenario::start_truncate(const ClientFile& file, uint64_t size, Duration timeout) {
  return {.range = {size, kMaxFileSize},
          .result = file.client->start_task(file.client->truncate_file(file, size, timeout))};
}

int Scenario::wait_for_result(const Mutation& mutation) {
  wait_until("the result of a call", [&] { return mutation.result->has_value(); });
  return get_errno(**mutation.result);
}

Mutation Scenario::write_range(const ClientFile& file, ByteRange range) {
  Mutation write = start_write(file, range);
  wait_for_result(write);
  require_ok(**write.result);
  return write;
}

StatusOr<std::string> Scenario::read_range(const ClientFile& file, ByteRange range,
                                           Duration timeout) {
  return get_simulator().run_task(file.client->read_range(file, range, timeout));
}

testing::AssertionResult Scenario::is_stored(const Mutation& write) {
  const StatusOr<std::string> bytes = read_range(open_file(), write.range);
  if (!bytes.ok()) return testing::AssertionFailure() << get_message(bytes.status());
  return testing::AssertionResult(*bytes == make_content(write.tag, write.range))
         << "read " << bytes->size() << " bytes at offset " << write.range.begin;
}

testing::AssertionResult Scenario::are_replicas_equal() {
  const StatusOr<ScrubReply> total = cluster_->scrub_servers();
  require_ok(total.status());
  const auto [checked, repaired, unrecoverable, mismatched] =
      std::tuple(total->checked_bytes, total->repaired_bytes, total->unrecoverable_bytes,
                 total->mismatched_bytes);
  return testing::AssertionResult(checked > 0 && repaired + unrecoverable + mismatched == 0)
         << fmt::format("bytes: checked={} repaired={} unrecoverable={} mismatched={}", checked,
                        repaired, unrecoverable, mismatched);
}

MessageFilter Scenario::match_attempts(const ClientFile& file, bool needs_ticket) const {
  return {.type = MessageType::kWrite,
          .source = file.client,
          .predicate = [needs_ticket, group = group_](const ObservedMessage& message) {
            const auto request = message.decode_body<WriteRequest>();
            return request.group == group && (!needs_ticket || request.ticket != 0);
          }};
}

MessageFilter Scenario::match_write_replies(const ClientFile& file) {
  return {.type = MessageType::kWrite, .is_reply = true, .destination = file.client};
}

}  // namespace ldfs
