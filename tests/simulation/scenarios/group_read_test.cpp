// Lists whose reads of one group share a request.

#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class GroupReadTest : public Scenario {
 protected:
  static constexpr uint64_t kStripeCount = 24;

  void write_file() {
    start_cluster();
    file_ = open_file();
    write_ = write_range(file_, {0, kStripeCount * kStripeSize});
    for (uint64_t offset = 0; offset < write_.range.end; offset += kStripeSize)
      ranges_.push_back({offset + 100, offset + 9'000});
  }

  ClientFile file_;
  Mutation write_;
  std::vector<ByteRange> ranges_;
};

TEST_F(GroupReadTest, ListSendsOneRequestForEachGroup) {
  write_file();
  size_t request_count = 0;
  proxy_->add_observer({.type = MessageType::kRead}, [&](ObservedMessage&) { ++request_count; });
  require_ok(get_simulator().run_task(read_list(file_, ranges_, kTimeout)));
  EXPECT_EQ(request_count, file_.get_layout().group_count);
  EXPECT_LT(request_count, kStripeCount);
}

TEST_F(GroupReadTest, UnavailableGroupFailsOnlyItsOwnRangesAfterOneTimeout) {
  options_.manager.replicas = 1;
  write_file();
  const ClusterMap map = cluster_->load_map();
  const auto find_primary = [&](uint64_t offset) {
    return map.get_groups()[locate_group(file_.get_layout(), offset)].members.front().server;
  };
  const ServerId failed_server = find_primary(ranges_.back().begin);
  ServerNode& node = cluster_->find_server(map.get_servers()[failed_server].name);
  node.kill();
  std::string memory(write_.range.end, '-');
  std::vector<IoRange> list;
  list.reserve(ranges_.size());
  for (const ByteRange& range : ranges_)
    list.push_back({range.begin, {&memory[range.begin], range.size()}});
  RangeErrors errors;
  Client& client = file_.client->get_unrecorded_client();
  const TimePoint start_time = client.get_clock().now();
  const StatusOr<uint64_t> end_offset = get_simulator().run_task(
      client.read_list(file_.handle, list, {.timeout = 3s, .range_errors = &errors}));
  EXPECT_LT(client.get_clock().now() - start_time, 4s);
  EXPECT_EQ(end_offset.value(), kMaxFileSize);
  for (const IoRange& range : list) {
    const bool is_available = find_primary(range.offset) != failed_server;
    EXPECT_EQ(get_errno(errors.find_error(range)), is_available ? 0 : ETIMEDOUT);
    EXPECT_EQ(std::string(range.bytes.begin(), range.bytes.end()) ==
                  make_content(write_.tag, range.get_range()),
              is_available);
  }
}

}  // namespace
}  // namespace ldfs
