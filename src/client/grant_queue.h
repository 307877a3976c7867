#pragma once

#include <boost/intrusive/list.hpp>

#include "client/server_pool.h"
#include "protocol/grant_messages.h"

namespace ldfs {

// A session's pieces that wait, unsent and in order, until one server grants their transmission.
class GrantQueue {
 public:
  // A piece counts as in flight for as long as it holds one.
  using Permit = std::shared_ptr<void>;

  GrantQueue(Clock& clock, ServerPool& pool, ServerId server);

  // Returns null if the piece needs a grant. It needs none if the session has no other piece there,
  // or only a few in flight to a server that had no queue a moment ago.
  Permit try_acquire_permit(uint64_t byte_count);
  // Sets `is_granted` when it is the piece's turn, and returns null if its first value is false.
  // The server needs an open connection.
  Task<Permit> wait_for_permit(uint64_t byte_count, Future<bool> is_granted);
  // `latency` is the time from a piece's request for a permit to its reply.
  void record_latency(Duration latency);
  // Refuses the waiting pieces.
  void handle_disconnect();

  // Whether the server has been silent for longer than its queue explains, and than `min_silence`.
  bool is_grant_overdue(Duration min_silence) const;

 private:
  struct Waiter : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    uint64_t byte_count = 0;
    Future<bool> is_granted;
  };

  void request_grant();
  void handle_reply(const StatusOr<Grant>& grant);
  void use_grant(size_t piece_count);
  void release_waiters(size_t count, bool is_granted);

  Clock& clock_;
  ServerPool& pool_;
  ServerId server_;
  Permit permit_ = std::make_shared<bool>();
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  std::optional<TimePoint> request_time_;  // Of the unanswered RequestGrant.
  Duration last_wait_time_{};
  TimePoint idle_until_ = TimePoint::min();  // The server is assumed to have no queue.
  DeferredCall requesting_;
};

}  // namespace ldfs
