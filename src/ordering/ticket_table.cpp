#include "ordering/ticket_table.h"

#include <algorithm>
#include <ranges>

#include "common/probe.h"
#include "ordering/write_ages.h"

namespace ldfs {
namespace {

constexpr size_t kMaxTickets = 8192;
constexpr size_t kMaxRetainedBytes = 2 * kMiB;
// Of the lists among the targets. It also bounds the time of a search for overlaps.
constexpr size_t kMaxTableBytes = 2 * kMiB;

size_t get_payload_size(const Ticket& ticket) {
  return ticket.payload ? ticket.payload->data.size() : 0;
}

// Returns the entries of `targets` in the file of `target` that end after its begin.
auto find_candidates(auto& targets, const FileRange& target) {
  return std::ranges::subrange(targets.upper_bound({target.inode, target.range.begin}),
                               targets.upper_bound({target.inode, kMaxFileSize})) |
         std::views::values;
}

}  // namespace

void TicketTable::remove_ticket(uint64_t number) {
  const auto node = tickets_.extract(number);
  const auto& [ticket, target] = node.mapped();
  retained_bytes_ -= get_payload_size(ticket);
  table_bytes_ -= ticket.target.range_table.size();
  numbers_.erase(ticket.write_id);
  target->second.numbers.erase(number);
  target->second.priority_deadlines.erase(number);
  target->second.start_times.erase({ticket.start_time, number});
  if (target->second.numbers.empty()) targets_.erase(target);
}

void TicketTable::clear() { *this = {}; }

bool TicketTable::issue(Ticket ticket) {
  if (const auto own = numbers_.find(ticket.write_id); own != numbers_.end())
    remove_ticket(own->second);
  ticket.target.copy_range_table();
  table_bytes_ += ticket.target.range_table.size();
  while (!empty() && (tickets_.size() >= kMaxTickets || table_bytes_ > kMaxTableBytes))
    remove_ticket(tickets_.begin()->first);
  if (retained_bytes_ + get_payload_size(ticket) > kMaxRetainedBytes) ticket.payload.reset();
  // A slice would keep the buffer of a whole batch.
  if (ticket.payload) ticket.payload->data = Buffer::copy_from(ticket.payload->data.view());
  retained_bytes_ += get_payload_size(ticket);

  const std::pair key(ticket.target.inode, ticket.target.range.end);
  auto [target, end] = targets_.equal_range(key);
  while (target != end && target->second.target != ticket.target) ++target;
  if (target == end) target = targets_.emplace(key, TargetTickets{ticket.target});
  const uint64_t number = numbers_[ticket.write_id] = ticket.number;
  target->second.numbers.insert(number);
  target->second.priority_deadlines[number] = ticket.priority_deadline;
  target->second.start_times.emplace(ticket.start_time, number);
  const bool is_payload_retained = ticket.payload.has_value();
  tickets_.emplace(number, Entry{std::move(ticket), target});
  return is_payload_retained;
}

size_t TicketTable::remove_expired(TimePoint now) {
  const size_t initial_count = tickets_.size();
  while (!empty() && now - tickets_.begin()->second.ticket.issue_time >= kTicketLifetime)
    remove_ticket(tickets_.begin()->first);
  return initial_count - tickets_.size();
}

const Ticket* TicketTable::find(uint64_t number, uint64_t connection_id, const WriteId& write_id,
                                const FileRange& target) const {
  const auto found = tickets_.find(number);
  if (found == tickets_.end()) return nullptr;
  const Ticket& ticket = found->second.ticket;
  const bool is_valid = ticket.connection_id == connection_id && ticket.write_id == write_id &&
                        ticket.target == target;
  return is_valid ? &ticket : nullptr;
}

std::optional<TimePoint> TicketTable::find_priority_deadline(const FileRange& target,
                                                             const Ticket* ticket, TimePoint now) {
  for (TargetTickets& others : find_candidates(targets_, target)) {
    auto& deadlines = others.priority_deadlines;
    while (!deadlines.empty() && deadlines.begin()->second <= now)
      deadlines.erase(deadlines.begin());
    if (!deadlines.empty() && (ticket == nullptr || deadlines.begin()->first < ticket->number) &&
        others.target.overlaps(target)) {
      return deadlines.begin()->second;
    }
  }
  return std::nullopt;
}

void TicketTable::merge_into(Conflict& conflict, const FileRange& target, const WriteId& caller,
                             TimePoint now, uint64_t first_request_number) const {
  const uint64_t end_number = std::min(first_request_number, caller.request_number);
  for (const TargetTickets& others : find_candidates(targets_, target)) {
    if (!others.target.overlaps(target)) continue;
    for (const auto& [start_time, number] : std::views::reverse(others.start_times)) {
      const WriteId& owner = tickets_.at(number).ticket.write_id;
      if (owner == caller || (owner.session == caller.session && owner.request_number < end_number))
        continue;
      merge_age(conflict.ticket_age, now - start_time);
      break;
    }
  }
}

void TicketTable::consume(const FileRange& target, const Ticket* ticket) {
  const uint64_t last_number = ticket != nullptr ? ticket->number : UINT64_MAX;
  std::vector<uint64_t> numbers;
  for (const TargetTickets& others : find_candidates(targets_, target)) {
    if (others.target.overlaps(target))
      numbers.insert(numbers.end(), others.numbers.begin(),
                     others.numbers.upper_bound(last_number));
  }
  for (const uint64_t number : numbers) {
    if (number != last_number) hit_probe<"server.ticket_cancelled">();
    remove_ticket(number);
  }
}

}  // namespace ldfs
