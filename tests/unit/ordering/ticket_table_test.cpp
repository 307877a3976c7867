#include "ordering/ticket_table.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

constexpr TimePoint kStartTime{10s};

Ticket make_ticket(uint64_t number, ByteRange range) {
  return {.number = number,
          .connection_id = number,
          .write_id = {{number, 0}, 5},
          .target = {1, range},
          .start_time = kStartTime - (number * 1ms),
          .issue_time = kStartTime,
          .priority_deadline = kStartTime + 2ms};
}

class TicketTableTest : public testing::Test {
 protected:
  Ticket issue_ticket(uint64_t number, ByteRange range) {
    table_.issue(make_ticket(number, range));
    return make_ticket(number, range);
  }

  const Ticket* find_ticket(const Ticket& ticket) const {
    return table_.find(ticket.number, ticket.connection_id, ticket.write_id, ticket.target);
  }

  TicketTable table_;
};

TEST_F(TicketTableTest, IsValidOnlyForItsConnectionWriteIdAndRange) {
  const Ticket ticket = issue_ticket(1, {0, 10});
  EXPECT_NE(find_ticket(ticket), nullptr);
  EXPECT_EQ(table_.find(1, 2, ticket.write_id, ticket.target), nullptr);
  EXPECT_EQ(table_.find(1, 1, {{1, 0}, 6}, ticket.target), nullptr);
  EXPECT_EQ(table_.find(1, 1, ticket.write_id, {1, {0, 11}}), nullptr);
}

TEST_F(TicketTableTest, ExpiresAfterItsLifetime) {
  const Ticket ticket = issue_ticket(1, {0, 10});
  EXPECT_EQ(table_.remove_expired(kStartTime + kTicketLifetime - 1ns), 0);
  EXPECT_EQ(table_.remove_expired(kStartTime + kTicketLifetime), 1);
  EXPECT_EQ(find_ticket(ticket), nullptr);
}

TEST_F(TicketTableTest, AppendCancelsOnlyEarlierOverlappingTickets) {
  const Ticket earlier = issue_ticket(1, {0, 10});
  const Ticket neighbour = issue_ticket(2, {10, 20});
  const Ticket own = issue_ticket(3, {5, 10});
  const Ticket later = issue_ticket(4, {0, 10});
  table_.consume(own.target, find_ticket(own));
  EXPECT_EQ(find_ticket(earlier), nullptr);
  EXPECT_EQ(find_ticket(own), nullptr);
  EXPECT_NE(find_ticket(later), nullptr);

  table_.consume(own.target, nullptr);
  EXPECT_EQ(find_ticket(later), nullptr);
  EXPECT_NE(find_ticket(neighbour), nullptr);
}

TEST_F(TicketTableTest, OnlyEarlierTicketsHavePriorityUntilTheirDeadline) {
  const Ticket first = issue_ticket(1, {0, 10});
  const Ticket second = issue_ticket(2, {0, 10});
  EXPECT_FALSE(table_.find_priority_deadline(first.target, find_ticket(first), kStartTime));
  EXPECT_TRUE(table_.find_priority_deadline(second.target, find_ticket(second), kStartTime));
  EXPECT_FALSE(table_.find_priority_deadline(second.target, find_ticket(second), kStartTime + 2ms));
}

TEST_F(TicketTableTest, AgeLeavesOutTheCallersOwnTicket) {
  const Ticket own = issue_ticket(1, {0, 10});
  issue_ticket(2, {0, 10});
  issue_ticket(3, {0, 10});
  Conflict conflict;
  table_.merge_into(conflict, own.target, own.write_id, kStartTime);
  EXPECT_EQ(conflict.ticket_age, 2ms);
}

TEST_F(TicketTableTest, RetainsABoundedAmountOfPayload) {
  const auto issue_with_payload = [&](uint64_t number) {
    Ticket ticket = make_ticket(number, {0, kMiB});
    ticket.payload = Payload{0, Buffer::allocate(kMiB)};
    return table_.issue(ticket);
  };
  EXPECT_TRUE(issue_with_payload(1));
  EXPECT_TRUE(issue_with_payload(2));
  EXPECT_FALSE(issue_with_payload(3));
  table_.consume({1, {0, kMiB}}, nullptr);
  EXPECT_TRUE(issue_with_payload(4));
}

}  // namespace
}  // namespace ldfs
