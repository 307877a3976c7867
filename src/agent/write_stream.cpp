#include "agent/write_stream.h"

#include <algorithm>
#include <utility>

namespace ldfs {

WriteStream::WriteStream(Clock& clock, AgentFile& file, uint64_t offset,
                         LivenessCheck is_call_running)
    : file_(file),
      call_(file.record_call_start(/*may_overlap=*/false)),
      is_call_running_(std::move(is_call_running)),
      submitted_end_(offset),
      progress_(clock) {}

uint64_t WriteStream::get_durable_end() const {
  const auto part = std::ranges::find(parts_, false, &Part::is_durable);
  return part == parts_.end() ? submitted_end_ : part->offset;
}

bool WriteStream::matches_submitted_bytes(uint64_t offset, std::string_view data) const {
  return std::ranges::all_of(parts_, [&](const Part& part) {
    const ByteRange range = ByteRange{part.offset, part.offset + part.bytes.size()}.intersect(
        {offset, offset + data.size()});
    return range.empty() || part.bytes.view().substr(range.begin - part.offset, range.size()) ==
                                data.substr(range.begin - offset, range.size());
  });
}

void WriteStream::submit_part(Buffer bytes, bool is_bulk) {
  Part& part = parts_.emplace_back(submitted_end_, std::move(bytes));
  submitted_end_ += part.bytes.size();
  if (first_error_.ok()) writes_.spawn(write_part(part, is_bulk));
}

Task<> WriteStream::write_part(Part& part, bool is_bulk) {
  const auto is_caller_alive = [this] {
    return liveness_.is_alive() && (!is_call_running_ || is_call_running_());
  };
  const IoRange range = make_write_range(part.bytes.view(), part.offset);
  ++running_count_;
  const Status status = co_await file_.write_list(
      {&range, 1}, {.is_caller_alive = is_caller_alive, .is_bulk = is_bulk}, call_.get(),
      /*early_reply=*/nullptr);
  --running_count_;
  part.is_durable = status.ok();
  first_error_.Update(status);
  liveness_.set_failed(!first_error_.ok());
  progress_.notify_all();
}

Task<Status> WriteStream::wait_until_durable(uint64_t offset) {
  while (running_count_ > 0 &&
         (!can_run_between_requests() || !first_error_.ok() || get_durable_end() < offset)) {
    co_await progress_.wait();
  }
  co_return first_error_;
}

void WriteStream::release_parts(uint64_t offset) {
  while (!parts_.empty() && parts_.front().is_durable &&
         parts_.front().offset + parts_.front().bytes.size() <= offset) {
    parts_.pop_front();
  }
}

}  // namespace ldfs
