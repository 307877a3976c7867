#include "client/metadata/access_times.h"

#include <utility>

namespace ldfs {
namespace {

constexpr Duration kUpdateTimeout = 60s;
constexpr size_t kMaxUpdateCount = 4096;

}  // namespace

AccessTimes::Reader::Reader(const Capability& capability, const Attributes& attributes)
    : request_(std::make_shared<MarkAccessedRequest>(
          MarkAccessedRequest{capability.get_signed_part(), attributes.access_time})),
      next_update_time_(attributes.compute_access_update_time()) {}

void AccessTimes::record_read(Reader& reader) {
  if (!reader.request_ || (reader.update_ && !reader.update_->result)) return;
  MarkAccessedRequest& request = *reader.request_;
  if (const std::shared_ptr<Update> update = std::exchange(reader.update_, nullptr)) {
    const StatusOr<Attributes>& result = *update->result;
    const Duration now = clock_.get_wall_time().time_since_epoch();
    // A file that is being written is due again at once, and so is one on a manager with a slow
    // clock. Each read would then send a request.
    reader.next_update_time_ = now + kUpdateTimeout;
    if (result.ok()) {
      request.known_access_time = result->access_time;
      reader.next_update_time_ =
          std::max(reader.next_update_time_, result->compute_access_update_time());
    }
  }
  if (clock_.get_wall_time().time_since_epoch() < reader.next_update_time_ ||
      running_update_count_ >= kMaxUpdateCount) {
    return;
  }
  if (updates_.size() >= kMaxUpdateCount) updates_.clear();
  std::shared_ptr<Update>& update =
      updates_[{request.capability.layout.inode, request.known_access_time.count(),
                request.capability.owner.change_time.count()}];
  if (update && clock_.now() - update->start_time < kUpdateTimeout) {
    reader.update_ = update;
    return;
  }
  reader.update_ = update = std::make_shared<Update>(clock_);
  ++running_update_count_;
  tasks_.spawn(send_update(request, reader.update_));
}

Task<> AccessTimes::wait_for_update(Reader reader, Duration max_age) {
  const std::shared_ptr<Update> update = reader.update_;
  while (update && !update->result && clock_.now() < update->start_time + max_age)
    co_await update->finished.wait_for(update->start_time + max_age - clock_.now());
}

Task<> AccessTimes::send_update(MarkAccessedRequest request, std::shared_ptr<Update> update) {
  update->result = co_await channel_.call(std::move(request), kUpdateTimeout);
  --running_update_count_;
  update->finished.notify_all();
}

}  // namespace ldfs
