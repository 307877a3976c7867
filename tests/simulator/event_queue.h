#pragma once

#include <queue>
#include <string>
#include <vector>

#include "runtime/clock.h"

namespace ldfs {

using EventId = uint64_t;

// The scheduling state of a process.
struct EventOwner {
  std::string name;
  uint32_t incarnation = 0;  // The events of earlier incarnations are dropped.
  bool is_paused = false;
  std::vector<EventId> overdue_events;  // They became due during the pause.
};

// Runs callbacks in the order of their virtual time, and in scheduling order at equal times.
class EventQueue {
 public:
  EventQueue() = default;
  EventQueue(const EventQueue&) = delete;
  EventQueue& operator=(const EventQueue&) = delete;

  // Virtual time since the start of the simulation.
  Duration now() const { return now_; }
  uint64_t get_event_count() const { return event_count_; }
  // The owner of the running event, or null.
  const EventOwner* get_current_owner() const { return current_owner_; }

  EventId schedule(Duration delay, Callback callback, EventOwner* owner = nullptr);
  // Does nothing if the event has run or is running.
  void cancel(EventId event);
  void resume_owner(EventOwner& owner);
  // Runs one event. If none is due by `deadline`, advances to `deadline` and returns false.
  bool run_next_event(Duration deadline);
  void discard_events();

  // Two runs with equal hashes ran the same events and transferred the same bytes.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void extend_trace(uint64_t value) { trace_hash_ = (trace_hash_ ^ value) * 0x100000001b3; }

 private:
  struct Slot {
    Callback callback;
    EventOwner* owner = nullptr;
    uint32_t incarnation = 0;
    uint32_t generation = 0;  // The high half of the id of the event that occupies the slot.
  };
  struct Entry {
    Duration time;
    uint64_t sequence = 0;
    EventId event = 0;

    bool operator>(const Entry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  Slot* find_slot(EventId event);
  Callback release_slot(EventId event);
  void dispatch_event(EventId event);

  Duration now_{};
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0xcbf29ce484222325;
  const EventOwner* current_owner_ = nullptr;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
};

}  // namespace ldfs
