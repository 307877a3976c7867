#pragma once

#include <boost/intrusive/set.hpp>

#include "client/routing/server_pool.h"
#include "protocol/grant_messages.h"

namespace ldfs {

// A session's read pieces, or written pieces, that wait, unsent and in order, until one server
// grants their transmission.
class GrantQueue {
 public:
  // A piece counts as in flight for as long as it holds one.
  using Permit = std::shared_ptr<void>;

  GrantQueue(Clock& clock, ServerPool& pool, ServerId server, bool is_read);

  // Returns null if the piece needs a grant. It needs none if the session has only a few in flight
  // to a server that had no queue a moment ago, or none to a server whose state is unknown.
  Permit try_acquire_permit(uint64_t byte_count);
  // Sets `is_granted` when it is the piece's turn, and returns null if its first value is false.
  // The earliest `deadline` goes first, so a piece whose group has moved here keeps its turn. The
  // server needs an open connection.
  Task<Permit> wait_for_permit(uint64_t byte_count, TimePoint deadline, Future<bool> is_granted);
  // `latency` is the time from a piece's request for a permit to its reply.
  void record_latency(Duration latency);
  // Refuses the waiting pieces.
  void handle_disconnect();

  // Whether the server has been silent for longer than its queue explains, and than `min_silence`.
  bool is_grant_overdue(Duration min_silence) const;

 private:
  struct Waiter : boost::intrusive::set_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    uint64_t byte_count = 0;
    TimePoint deadline;
    Future<bool> is_granted;

    bool operator<(const Waiter& other) const { return deadline < other.deadline; }
  };

  void request_grant();
  void handle_reply(const StatusOr<Grant>& grant);
  void use_grant(size_t piece_count);
  void release_waiters(size_t count, bool is_granted);

  Clock& clock_;
  ServerPool& pool_;
  ServerId server_;
  bool is_read_;
  Permit permit_ = std::make_shared<bool>();
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  std::optional<TimePoint> request_time_;  // Of the unanswered RequestGrant.
  Duration last_wait_time_{};
  bool is_server_busy_ = false;  // Valid until `latency_expiry_time_`.
  TimePoint latency_expiry_time_ = TimePoint::min();
  DeferredCall requesting_;
};

}  // namespace ldfs
