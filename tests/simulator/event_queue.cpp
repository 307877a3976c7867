#include "simulator/event_queue.h"

#include <utility>

namespace ldfs {

EventId EventQueue::schedule(Duration delay, Callback callback, EventOwner* owner) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[index];
  slot.callback = std::move(callback);
  slot.owner = owner;
  slot.incarnation = owner != nullptr ? owner->incarnation : 0;
  const EventId event = (EventId{slot.generation} << 32U) | index;
  heap_.push({now_ + std::max(delay, Duration::zero()), next_sequence_++, event});
  return event;
}

void EventQueue::cancel(EventId event) {
  if (find_slot(event) != nullptr) release_slot(event);
}

void EventQueue::resume_owner(EventOwner& owner) {
  owner.is_paused = false;
  for (const EventId event : std::exchange(owner.overdue_events, {})) {
    heap_.push({now_, next_sequence_++, event});
  }
}

bool EventQueue::run_next_event(Duration deadline) {
  if (heap_.empty() || heap_.top().time > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  const Entry entry = heap_.top();
  heap_.pop();
  now_ = entry.time;
  extend_trace(entry.sequence + now_.count());
  dispatch_event(entry.event);
  return true;
}

void EventQueue::discard_events() {
  // The destructor of a callback may schedule further events.
  while (free_slots_.size() < slots_.size()) {
    for (size_t index = 0; index < slots_.size(); ++index) {
      if (slots_[index].callback) release_slot(index);
    }
  }
}

EventQueue::Slot* EventQueue::find_slot(EventId event) {
  Slot& slot = slots_[static_cast<uint32_t>(event)];
  return slot.generation == event >> 32U ? &slot : nullptr;
}

Callback EventQueue::release_slot(EventId event) {
  const auto index = static_cast<uint32_t>(event);
  ++slots_[index].generation;
  free_slots_.push_back(index);
  return std::exchange(slots_[index].callback, nullptr);
}

void EventQueue::dispatch_event(EventId event) {
  const Slot* const slot = find_slot(event);
  if (slot == nullptr) return;
  EventOwner* const owner = slot->owner;
  if (owner != nullptr && owner->incarnation != slot->incarnation) {
    release_slot(event);
  } else if (owner != nullptr && owner->is_paused) {
    owner->overdue_events.push_back(event);
  } else {
    ++event_count_;
    current_owner_ = owner;
    release_slot(event)();
    current_owner_ = nullptr;
  }
}

}  // namespace ldfs
