// The fixture of the tests of truncates, extensions and appends. They compare the file's contents
// themselves, since their calls are not recorded.
#pragma once

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace ldfs {

// For example "3*a 2*0", where 0 is a zero byte.
inline std::string describe_runs(std::string_view bytes) {
  std::string runs;
  while (!bytes.empty()) {
    const size_t count = std::min(bytes.find_first_not_of(bytes.front()), bytes.size());
    runs += fmt::format("{}{}*{}", runs.empty() ? "" : " ", count, std::max(bytes.front(), '0'));
    bytes.remove_prefix(count);
  }
  return runs;
}

inline Task<Status> append_bytes(ClientFile file, std::string bytes, Duration timeout) {
  co_return (co_await file.client->get_unrecorded_client().append(file.handle, bytes, {timeout}))
      .status();
}

// The file starts with 15884 bytes 'o', so that a record of the default length crosses a stripe.
class ResizeScenario : public Scenario {
 protected:
  static constexpr size_t kPartSize = 500;  // Of that record, in each of its two stripes.

  void SetUp() override {
    check_options_.reset();
    start_cluster();
    writer_ = open_file();
    other_ = open_file();
    ASSERT_EQ(wait_for_result(start_append(writer_, 'o', kStripeSize - kPartSize)), 0);
  }

  static Mutation start_append(const ClientFile& file, char byte, size_t length = 2 * kPartSize,
                               Duration timeout = kTimeout) {
    return {.result =
                file.client->start_task(append_bytes(file, std::string(length, byte), timeout))};
  }
  void append_record(const ClientFile& file, char byte, size_t length = 2 * kPartSize) {
    ASSERT_EQ(wait_for_result(start_append(file, byte, length)), 0);
  }
  void truncate_file(const ClientFile& file, uint64_t size) {
    ASSERT_EQ(wait_for_result(start_truncate(file, size, kTimeout)), 0);
  }
  Client& get_other_client() const { return other_.client->get_unrecorded_client(); }
  void extend_file(uint64_t size) {
    require_ok(get_simulator().run_task(get_other_client().extend(other_.handle, size, {})));
  }
  void write_bytes(std::string_view bytes, uint64_t offset) {
    require_ok(
        get_simulator().run_task(get_other_client().write(other_.handle, bytes, offset, {})));
  }
  uint64_t get_size() {
    return get_simulator().run_task(other_.client->get_size(other_, kTimeout)).value();
  }
  std::string read_runs() { return describe_runs(read_range(open_file(), {0, 2 * kMiB}).value()); }

  HeldMessages& hold_request(const ClientFile& file, MessageType type) {
    return proxy_->hold_messages({.type = type, .source = file.client});
  }
  // Holds the first positional write of `file` that starts at `offset`.
  HeldMessages& hold_piece(const ClientFile& file, uint64_t offset) {
    return proxy_->hold_messages({.type = MessageType::kWrite,
                                  .source = file.client,
                                  .predicate = [offset](const ObservedMessage& message) {
                                    return message.decode_body<WriteRequest>().range.begin ==
                                           offset;
                                  }});
  }
  HeldMessages& hold_staged_piece(const ClientFile& file, uint64_t offset) {
    return proxy_->hold_messages({.type = MessageType::kStageAppend,
                                  .source = file.client,
                                  .predicate = [offset](const ObservedMessage& message) {
                                    return message.decode_body<StageAppendRequest>().offset ==
                                           offset;
                                  }});
  }

  GroupEntry load_group_at(uint64_t offset) {
    return cluster_->load_map().get_groups().at(locate_group(writer_.get_layout(), offset));
  }
  ServerNode& find_server(const Member& member) {
    return cluster_->find_server(cluster_->load_map().get_servers().at(member.server).name);
  }
  ServerNode& find_primary_at(uint64_t offset) {
    return find_server(load_group_at(offset).members.front());
  }

  ClientFile writer_;
  ClientFile other_;
};

}  // namespace ldfs
