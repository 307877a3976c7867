#include "transport/frame_relay.h"

#include "runtime/io_loops.h"

namespace ldfs {
namespace {

// The main loop gets the frames after this much, so that it works while more are read.
constexpr size_t kReadQuantum = 256 * kKiB;

}  // namespace

void FrameRelay::start(Input input) {
  input_ = std::move(input);
  input_.stream->detach();
  group_.send(IoLoops::kMainLoop, loop_index_, [this, self = shared_from_this()] {
    if (!input_.stream) return;
    group_.get_runtime(loop_index_).network.attach_stream(*input_.stream);
    input_.stream->set_handlers([this] { read_frames(); }, [this] { write_frames(); });
  });
}

void FrameRelay::send_frames(FrameWriter frames) {
  unsent_bytes_ += frames.get_size();
  group_.send(IoLoops::kMainLoop, loop_index_,
              [self = shared_from_this(), frames = std::move(frames)]() mutable {
                if (!self->input_.stream) return;
                const bool is_blocked = self->writer_.get_size() > 0;
                self->writer_.append_frames(std::move(frames));
                if (!is_blocked) self->write_frames();
              });
}

void FrameRelay::stop() {
  on_arrival_ = nullptr;
  group_.run_and_wait(loop_index_, [this] {
    input_ = {};
    writer_ = {};
  });
}

std::optional<FrameRelay::Input> FrameRelay::try_stop() {
  std::optional<Input> input;
  if (unsent_bytes_ > 0) return input;
  group_.run_and_wait(loop_index_, [&] {
    const std::lock_guard lock(mutex_);
    if (arrivals_ || !input_.stream) return;
    input_.stream->detach();
    input = std::exchange(input_, {});
  });
  if (input) group_.get_runtime(IoLoops::kMainLoop).network.attach_stream(*input->stream);
  return input;
}

void FrameRelay::write_frames() {
  const size_t queued_size = writer_.get_size();
  // The reading side reports a failure, after the frames that arrived before it.
  if (!writer_.write_to(*input_.stream).ok()) writer_ = {};
  unsent_bytes_ -= queued_size - writer_.get_size();
}

void FrameRelay::read_frames() {
  Arrivals arrivals;
  if (!receive_frames(arrivals) && arrivals.error.ok()) return;
  if (!arrivals.error.ok()) input_ = {};
  const std::lock_guard lock(mutex_);
  if (arrivals_) {
    std::ranges::move(arrivals.frames, std::back_inserter(arrivals_->frames));
    arrivals_->error = arrivals.error;
    return;
  }
  arrivals_ = std::move(arrivals);
  group_.send(loop_index_, IoLoops::kMainLoop,
              [self = shared_from_this()] { self->deliver_arrivals(); });
}

bool FrameRelay::receive_frames(Arrivals& arrivals) {
  size_t total_size = 0;
  while (total_size < kReadQuantum && arrivals.error.ok()) {
    const std::span<char> destination = input_.reader.prepare_read();
    const StatusOr<size_t> size = input_.stream->read(destination);
    input_.reader.commit_read(size.value_or(0));
    total_size += size.value_or(0);
    auto frame = input_.reader.take_frame(kMaxServerFrameSize);
    for (; frame.ok() && *frame; frame = input_.reader.take_frame(kMaxServerFrameSize)) {
      arrivals.frames.push_back(**std::move(frame));
    }
    arrivals.error = size.ok() ? frame.status() : size.status();
    if (size.value_or(0) < destination.size()) break;
  }
  return total_size > 0;
}

void FrameRelay::deliver_arrivals() {
  std::unique_lock lock(mutex_);
  Arrivals arrivals = std::exchange(arrivals_, std::nullopt).value();
  lock.unlock();
  // The copy stays alive if the handler calls stop().
  if (const Handler handler = on_arrival_) handler(std::move(arrivals));
}

}  // namespace ldfs
