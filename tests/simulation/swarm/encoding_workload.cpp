#include "simulation/swarm/encoding_workload.h"

#include "client/metadata/file_encoding.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr int kEncoderCount = 2;

Task<Status> encode_inode(ClientNode& client, InodeId inode, Duration timeout) {
  return encode_file(client.get_clock(), client.get_namespace(), {timeout}, {.base = inode});
}

}  // namespace

EncodingWorkload::EncodingWorkload(SimulatedCluster& cluster, const WorkloadOptions& options)
    : cluster_(cluster),
      options_(options),
      random_(cluster.get_simulator().get_random().generate_uint64()),
      client_(cluster.add_client()) {
  client_.set_application([this] {
    for (int count = 0; count < kEncoderCount; ++count) client_.spawn_task(run_encoder());
  });
}

EncodingWorkload::~EncodingWorkload() {
  client_.kill();
  client_.set_application(nullptr);
}

// Most files are those of past races, which nobody writes again.
InodeId EncodingWorkload::draw_file() {
  const check::History& history = cluster_.get_recorder().get_history();
  const size_t recent_count = std::min<size_t>(history.operations.size(), 100);
  if (recent_count == 0 || random_.draw_bool(0.1))
    return random_.draw_element(history.stripe_sizes).first;
  return history.operations[history.operations.size() - 1 - random_.draw_below(recent_count)].inode;
}

Task<> EncodingWorkload::run_encoder() {
  while (true) {
    co_await sleep_for(client_.get_clock(), random_.draw_duration(1ms, options_.burst_interval));
    if (!is_enabled_) continue;
    const InodeId inode = draw_file();
    const Status status = co_await encode_inode(client_, inode, 1s);
    log_info("encoding of inode {}: {}", inode, status.ok() ? "done" : get_message(status));
    if (!status.ok()) continue;
    hit_probe<"encoding.file_encoded_amid_faults">();
    const auto file = co_await client_.open_file({.base = inode}, kLongTimeout, {.can_read = true});
    if (!file.ok()) continue;
    const StatusOr<uint64_t> size = co_await client_.get_size(*file, 1s);
    if (size.ok()) (co_await client_.read_range(*file, {0, *size + 1}, 1s)).IgnoreError();
  }
}

Status encode_all_files(SimulatedCluster& cluster, ClientNode& client) {
  for (const auto& [inode, stripe_size] : cluster.get_recorder().get_history().stripe_sizes) {
    const Status status = cluster.get_simulator().run_task(encode_inode(client, inode, 60s));
    if (get_errno(status) != ENOENT)
      LDFS_RETURN_IF_ERROR(add_context(status, fmt::format("encoding of inode {}", inode)));
  }
  return OkStatus();
}

}  // namespace ldfs
