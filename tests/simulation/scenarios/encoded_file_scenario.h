// The fixture of the tests of encoded files.
#pragma once

#include "client/metadata/file_encoding.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {

// kPath has a stripe in each group, and `writer_` has it open.
class EncodedFileScenario : public Scenario {
 protected:
  static constexpr ByteRange kWholeFile{0, (16 * uint64_t{kStripeSize}) + 777};

  EncodedFileScenario() { options_.server_count = 7; }

  void write_file() {
    start_cluster();
    writer_ = open_file();
    contents_ = make_content(write_range(writer_, kWholeFile).tag, kWholeFile);
    admin_ = &cluster_->add_client();
  }
  void write_and_encode_file() {
    write_file();
    require_ok(wait_for_encoding(start_encoding()));
    run_for(1s);  // The members free their copies.
  }
  PendingResult<Status> start_encoding() {
    return admin_->start_task(
        encode_file(admin_->get_clock(), admin_->get_namespace(), {kTimeout}, {kPath}));
  }
  Status wait_for_encoding(const PendingResult<Status>& result) {
    wait_until("the end of the encoding", [&] { return result->has_value(); });
    return result->value();
  }

  // These two also change `contents_`.
  void apply_write(const Mutation& write) {
    contents_.resize(std::max(contents_.size(), write.range.end));
    contents_.replace(write.range.begin, write.range.size(), make_content(write.tag, write.range));
  }
  void truncate_file(uint64_t size) {
    require_ok(get_simulator().run_task(writer_.client->truncate_file(writer_, size, kTimeout)));
    contents_.resize(size);
  }

  ClientFile open_for_reading() {
    const auto file = get_simulator().run_task(
        cluster_->add_client().open_file({kPath}, kTimeout, {.can_read = true}));
    require_ok(file.status());
    return *file;
  }
  // Compares the size and all bytes with `contents_`.
  testing::AssertionResult has_contents(const ClientFile& file) {
    const StatusOr<std::string> bytes = read_range(file, {0, contents_.size() + 1});
    if (!bytes.ok()) return testing::AssertionFailure() << get_message(bytes.status());
    const auto size = get_simulator().run_task(file.client->get_size(file, kTimeout));
    if (!size.ok()) return testing::AssertionFailure() << get_message(size.status());
    return testing::AssertionResult(*bytes == contents_ && *size == contents_.size())
           << "read " << bytes->size() << " bytes of a file of " << *size;
  }
  testing::AssertionResult has_contents() { return has_contents(open_for_reading()); }

  std::string get_redundancy() {
    const auto entry = get_simulator().run_task(admin_->get_namespace().look_up({}, {kPath}));
    require_ok(entry.status());
    const auto encoding = get_simulator().run_task(admin_->get_namespace().get_channel().call(
        GetEncodingRequest{entry->capability}, kTimeout));
    require_ok(encoding.status());
    return format_redundancy(*encoding);
  }
  // The payload that the members of the file's groups have of it.
  uint64_t count_copy_bytes() {
    run_for(1s);  // The backups learn of the last commits.
    uint64_t byte_count = 0;
    const ClusterMap map = cluster_->load_map();
    for (const ServerEntry& server : map.get_servers()) {
      auto inode_bytes = cluster_->scan_server(server);
      require_ok(inode_bytes.status());
      byte_count += (*inode_bytes)[writer_.get_layout().inode];
    }
    return byte_count;
  }
  void wait_for_probe(const std::string& name, uint64_t count = 1) {
    for (const Duration deadline = get_simulator().now() + 3 * kTimeout;
         get_probe_count(name) < count; run_for(50ms)) {
      if (get_simulator().now() > deadline)
        require_ok(make_error(ETIMEDOUT, "{} has not reached {}", name, count));
    }
  }
  // Matches the requests for the group of kRange.
  template <typename Request>
  MessageFilter match_group_requests() const {
    return {.type = Request::kType, .predicate = [group = group_](const ObservedMessage& message) {
              return message.decode_body<Request>().target.group == group;
            }};
  }

  ClientFile writer_;
  ClientNode* admin_ = nullptr;
  std::string contents_;
};

}  // namespace ldfs
