#include "simulation/swarm/overwrite_workload.h"

#include <absl/cleanup/cleanup.h>

namespace ldfs {
namespace {

constexpr uint64_t kMaxRankCount = 8;
constexpr uint64_t kHeaderSize = 100;
constexpr uint64_t kRecordSize = 1'470;

}  // namespace

Task<> OverwriteWorkload::run_rank(ClientNode& client) {
  HistoryRecorder& recorder = cluster_.get_recorder();
  if (running_rank_count_ == 0) {
    header_tag_ = recorder.allocate_tag();
    started_rank_count_ = 0;
  }
  if (started_rank_count_ == kMaxRankCount) co_return;
  const uint64_t offset = kHeaderSize + started_rank_count_++ * kRecordSize;
  ++running_rank_count_;
  const absl::Cleanup finish_rank = [this] { --running_rank_count_; };
  const auto file = co_await client.create_file("/overwritten", kMinStripeSize, kLongTimeout);
  if (!file.ok()) co_return;
  std::ignore = co_await client.write_range(*file, {0, kHeaderSize}, header_tag_, kLongTimeout);
  std::ignore = co_await client.write_range(*file, {offset, offset + kRecordSize},
                                            recorder.allocate_tag(), kLongTimeout);
  if (random_.draw_bool())
    std::ignore = co_await client.read_range(*file, {0, offset + kRecordSize}, kLongTimeout);
}

}  // namespace ldfs
