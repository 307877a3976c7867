#include "replication/ticket_table.h"

#include <algorithm>

#include "common/probe.h"
#include "replication/write_ages.h"

namespace ldfs {
namespace {

constexpr size_t kMaxTickets = 8192;
constexpr size_t kMaxRetainedBytes = 2 * kMiB;
// Of the lists among the targets. It also bounds the time of a search for overlaps.
constexpr size_t kMaxTableBytes = 2 * kMiB;

size_t get_payload_size(const Ticket& ticket) {
  return ticket.payload ? ticket.payload->data.size() : 0;
}

}  // namespace

template <typename Predicate>
size_t TicketTable::remove_if(Predicate predicate) {
  return tickets_.remove_if([&](const Ticket& ticket) {
    if (!predicate(ticket)) return false;
    retained_bytes_ -= get_payload_size(ticket);
    table_bytes_ -= ticket.target.range_table.size();
    return true;
  });
}

void TicketTable::clear() {
  tickets_.clear();
  retained_bytes_ = 0;
  table_bytes_ = 0;
}

bool TicketTable::issue(Ticket ticket) {
  const uint64_t evicted_number = tickets_.size() < kMaxTickets ? 0 : tickets_.front().number;
  remove_if([&](const Ticket& other) {
    return other.write_id == ticket.write_id || other.number == evicted_number;
  });
  if (!ticket.target.range_table.empty()) {
    ticket.target.copy_range_table();
    table_bytes_ += ticket.target.range_table.size();
    remove_if([&](const Ticket& other) {
      return table_bytes_ > kMaxTableBytes && !other.target.range_table.empty();
    });
  }
  if (retained_bytes_ + get_payload_size(ticket) > kMaxRetainedBytes) ticket.payload.reset();
  // A slice would keep the buffer of a whole batch.
  if (ticket.payload) ticket.payload->data = Buffer::copy_from(ticket.payload->data.view());
  retained_bytes_ += get_payload_size(ticket);
  return tickets_.emplace_back(std::move(ticket)).payload.has_value();
}

size_t TicketTable::remove_expired(TimePoint now) {
  const auto is_expired = [&](const Ticket& ticket) {
    return now - ticket.issue_time >= kTicketLifetime;
  };
  return !tickets_.empty() && is_expired(tickets_.front()) ? remove_if(is_expired) : 0;
}

const Ticket* TicketTable::find(uint64_t number, uint64_t connection_id, const WriteId& write_id,
                                const FileRange& target) const {
  if (number == 0) return nullptr;
  const auto found = std::ranges::find(tickets_, number, &Ticket::number);
  const bool is_valid = found != tickets_.end() && found->connection_id == connection_id &&
                        found->write_id == write_id && found->target == target;
  return is_valid ? &*found : nullptr;
}

std::optional<TimePoint> TicketTable::find_priority_deadline(const FileRange& target,
                                                             const Ticket* ticket,
                                                             TimePoint now) const {
  for (const Ticket& other : tickets_) {
    if (&other == ticket) break;
    if (other.priority_deadline > now && other.target.overlaps(target)) {
      return other.priority_deadline;
    }
  }
  return std::nullopt;
}

void TicketTable::merge_into(Conflict& conflict, const FileRange& target, const WriteId& caller,
                             TimePoint now) const {
  for (const Ticket& ticket : tickets_) {
    const bool is_own = ticket.write_id.session == caller.session &&
                        ticket.write_id.request_number <= caller.request_number;
    if (!is_own && ticket.target.overlaps(target)) merge_age(conflict.age, now - ticket.start_time);
  }
}

void TicketTable::consume(const FileRange& target, const Ticket* ticket) {
  const uint64_t last_number = ticket != nullptr ? ticket->number : UINT64_MAX;
  remove_if([&](const Ticket& other) {
    if (other.number > last_number || !other.target.overlaps(target)) return false;
    if (other.number != last_number) hit_probe<"server.ticket_cancelled">();
    return true;
  });
}

}  // namespace ldfs
