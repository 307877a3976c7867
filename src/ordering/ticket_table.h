#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <optional>

#include "protocol/data_messages.h"

namespace ldfs {

// The bytes that a record covers.
struct FileRange {
  InodeId inode = 0;
  ByteRange range;
  RangeTable range_table;

  bool operator==(const FileRange&) const = default;
  RangeList get_ranges() const { return {range, range_table}; }
  bool overlaps(const FileRange& other) const {
    return inode == other.inode && range.overlaps(other.range) &&
           get_ranges().overlaps(other.get_ranges());
  }
  // The decoded table is a slice of the whole request, and would keep its buffer.
  void copy_range_table() {
    Buffer& rows = range_table.rows.data;
    if (!rows.empty()) rows = Buffer::copy_from(rows.view());
  }
};

// A conflicting piece's permission to append, which only a caller that is still waiting can
// present.
struct Ticket {
  uint64_t number = 0;
  uint64_t connection_id = 0;
  WriteId write_id;
  FileRange target;
  TimePoint start_time;  // An upper bound on the start of the call.
  TimePoint issue_time;
  // Until then, overlapping pieces with a later ticket wait, since their append would cancel it.
  TimePoint priority_deadline;
  std::optional<Payload> payload;
};

// The tickets of one group in one epoch. Call remove_expired() before each decision.
class TicketTable {
 public:
  bool empty() const { return tickets_.empty(); }
  void clear();

  // Replaces the ticket of the same write id. Numbers must increase. Returns whether there was
  // memory to retain the ticket's payload.
  bool issue(Ticket ticket);
  // Returns the number of tickets that expired unused.
  size_t remove_expired(TimePoint now);

  // Returns null unless ticket `number` is valid for this connection, write id and target.
  const Ticket* find(uint64_t number, uint64_t connection_id, const WriteId& write_id,
                     const FileRange& target) const;
  // Returns the priority deadline of an overlapping ticket that precedes `ticket` and still has
  // priority. Every ticket precedes a null `ticket`.
  std::optional<TimePoint> find_priority_deadline(const FileRange& target, const Ticket* ticket,
                                                  TimePoint now);
  // Merges the ages of the overlapping tickets, except those of `caller` and its earlier calls.
  void merge_into(Conflict& conflict, const FileRange& target, const WriteId& caller, TimePoint now,
                  uint64_t first_request_number = UINT64_MAX) const;
  // For an append: removes `ticket` and the overlapping tickets that precede it.
  void consume(const FileRange& target, const Ticket* ticket);

 private:
  // The tickets with one target, so that thousands of them take one step of a search for overlaps.
  struct TargetTickets {
    FileRange target;
    absl::btree_set<uint64_t> numbers;
    absl::btree_map<uint64_t, TimePoint> priority_deadlines;      // By number. May omit past ones.
    absl::btree_set<std::pair<TimePoint, uint64_t>> start_times;  // With the number.
  };
  // By the inode and the end of the range.
  using TargetMap = std::multimap<std::pair<InodeId, uint64_t>, TargetTickets>;

  struct Entry {
    Ticket ticket;
    TargetMap::iterator target;
  };

  void remove_ticket(uint64_t number);

  std::map<uint64_t, Entry> tickets_;  // By number, which is the issue order.
  absl::btree_map<WriteId, uint64_t> numbers_;
  TargetMap targets_;
  size_t retained_bytes_ = 0;
  size_t table_bytes_ = 0;
};

}  // namespace ldfs
