#pragma once

#include <list>

#include "ordering/ticket_table.h"

namespace ldfs {

// The ranges of one group, in one epoch, in which no other record is appended before the resend of
// a piece. See ReserveResendRequest. A reservation only delays other writes, and permits nothing.
class ResendReservations {
 public:
  void clear() { *this = {}; }

  // Fails if the table is full, if `target` overlaps the reservation of another write id, or if an
  // earlier reservation of `write_id` has already delayed a write.
  bool try_reserve(uint64_t connection_id, const WriteId& write_id, FileRange target, TimePoint now,
                   TimePoint start_time = TimePoint::max());
  // Returns the lowest `start_time` of the reservations of `write_id`: an upper bound on the start
  // of its call.
  TimePoint get_start_time(const WriteId& write_id) const;
  // Returns false if `target` overlaps the reservation of another write id.
  bool admit_append(const WriteId& write_id, const FileRange& target, TimePoint now);
  void remove_write(const WriteId& write_id);
  void remove_connection(uint64_t connection_id);

 private:
  struct Entry {
    uint64_t connection_id = 0;
    WriteId write_id;
    FileRange target;
    TimePoint expiry_time;
    TimePoint start_time;
    bool has_delayed_write = false;
  };

  template <typename Predicate>
  void remove_if(Predicate predicate);
  void remove_expired(TimePoint now);

  std::list<Entry> entries_;
  size_t used_bytes_ = 0;
};

}  // namespace ldfs
