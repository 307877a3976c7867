#pragma once

#include "simulator/event_queue.h"
#include "simulator/seeded_random.h"

namespace ldfs {

// The clock of one process: a random monotonic origin, and a rate within 50 ppm of virtual time.
class SimulatedClock final : public Clock {
 public:
  SimulatedClock(EventQueue& events, EventOwner& owner, SeededRandom& random)
      : events_(events),
        owner_(owner),
        origin_(random.draw_duration(1min, 1000h)),
        drift_ppm_(static_cast<int64_t>(random.draw_between(0, 100)) - 50) {}

  TimePoint now() const override {
    origin_ += reading_duration_;
    return to_local_time(events_.now());
  }
  std::chrono::system_clock::time_point get_wall_time() const override {
    return std::chrono::system_clock::time_point(wall_origin_ + events_.now());
  }
  void post(Callback callback) override { events_.schedule(0ns, std::move(callback), &owner_); }

  TimerId start_timer(Duration delay, Callback callback) override {
    delay = std::clamp<Duration>(delay, 0ns, kMaxDelay);
    const TimePoint deadline = now() + delay;
    Duration virtual_delay = delay - compute_drift(delay);
    // Rounding must never fire a timer before its deadline.
    while (to_local_time(events_.now() + virtual_delay) < deadline) {
      virtual_delay += deadline - to_local_time(events_.now() + virtual_delay);
    }
    return {deadline, events_.schedule(virtual_delay, std::move(callback), &owner_)};
  }
  void cancel_timer(TimerId timer) override { events_.cancel(timer.sequence); }

  // A reboot gives the clock an unrelated origin.
  void change_origin() { origin_ += 100h; }
  void step_wall_time(Duration step) { wall_origin_ += step; }
  // Lets time pass within an event.
  void set_reading_duration(Duration duration) { reading_duration_ = duration; }

 private:
  static constexpr Duration kMaxDelay = 100'000h;

  Duration compute_drift(Duration elapsed) const { return elapsed / 1000 * drift_ppm_ / 1000; }
  TimePoint to_local_time(Duration time) const { return origin_ + time + compute_drift(time); }

  EventQueue& events_;
  EventOwner& owner_;
  mutable TimePoint origin_;
  Duration reading_duration_{};
  int64_t drift_ppm_;
  Duration wall_origin_ = 1'800'000'000s;
};

}  // namespace ldfs
