#pragma once

#include <mutex>

#include "runtime/loop_group.h"
#include "transport/frame_reader.h"
#include "transport/frame_writer.h"

namespace ldfs {

// Reads and writes the frames of a main loop's connection on another loop. Call its functions on
// the main loop, and end it with stop() or a successful try_stop().
class FrameRelay : public std::enable_shared_from_this<FrameRelay> {
 public:
  // An established stream, with the bytes that were read from it but are not a whole frame yet.
  struct Input {
    std::unique_ptr<Stream> stream;
    FrameReader reader;
  };
  struct Arrivals {
    std::vector<Frame> frames;
    Status error;  // Follows the frames.
  };
  // Runs on the main loop after bytes have arrived, even if they do not complete a frame.
  using Handler = std::function<void(Arrivals)>;

  FrameRelay(LoopGroup& group, size_t loop_index, Handler on_arrival)
      : group_(group), loop_index_(loop_index), on_arrival_(std::move(on_arrival)) {}

  void start(Input input);
  void send_frames(FrameWriter frames);
  size_t get_unsent_bytes() const { return unsent_bytes_.load(std::memory_order_relaxed); }

  // Destroys the stream. After it returns, no buffer of a frame is read.
  void stop();
  // Returns the input to the main loop, unless frames are on their way in either direction.
  std::optional<Input> try_stop();

 private:
  // These run on the other loop.
  void write_frames();
  void read_frames();
  // Returns whether any bytes arrived.
  bool receive_frames(Arrivals& arrivals);

  void deliver_arrivals();

  LoopGroup& group_;
  size_t loop_index_;
  Handler on_arrival_;  // Belongs to the main loop.
  std::atomic<size_t> unsent_bytes_ = 0;

  // These belong to the other loop.
  Input input_;
  FrameWriter writer_;

  std::mutex mutex_;
  std::optional<Arrivals> arrivals_;  // Guarded by `mutex_`. Set while a delivery is pending.
};

}  // namespace ldfs
