#pragma once

#include <boost/intrusive/set.hpp>

#include "client/data/success_times.h"
#include "client/data/write_combiner.h"
#include "client/routing/server_pool.h"
#include "protocol/grant_messages.h"

namespace ldfs {

// What the queues of one job share.
struct GrantedJob {
  JobId id = 0;
  // Until then every piece needs a grant, because a Grant has reported a blocked job.
  TimePoint yield_end_time;
};

// A job's read pieces, or written pieces, that wait, unsent and in order, until one server
// grants their transmission.
class GrantQueue {
 public:
  // A piece counts as in flight for as long as it holds one.
  using Permit = std::shared_ptr<void>;
  struct StripeId {
    GroupId group = 0;
    InodeId inode = 0;
    uint64_t index = 0;  // In the file.

    auto operator<=>(const StripeId&) const = default;
  };
  struct Piece {
    uint64_t byte_count = 0;
    StripeId stripe;             // Of its first byte.
    bool has_neighbors = false;  // Other pieces of its stripe arrive in this iteration.
  };

  static StripeId locate_stripe(const FileLayout& layout, uint64_t offset) {
    return {locate_group(layout, offset), layout.inode, offset / layout.stripe_size};
  }

  GrantQueue(Clock& clock, ServerPool& pool, GrantedJob& job, ServerId server, bool is_read);

  ServerId get_server() const { return server_; }
  bool is_idle() const { return !request_time_ && waiters_.empty() && combiner_.is_idle(); }

  // Returns null if the piece needs a grant. It needs none if the session has only a few in flight
  // to a server that had no queue a moment ago, or none to a server whose state is unknown.
  Permit try_acquire_permit(const Piece& piece);
  // Sets `is_granted` when it is the piece's turn, and returns null if its first value is false.
  // The earliest `deadline` goes first, so a piece whose group has moved here keeps its turn. The
  // pieces of the same stripe follow it, and then those of its group, so that they can share a
  // request and the group's messages. The server needs an open connection.
  Task<Permit> wait_for_permit(Piece piece, TimePoint deadline, Future<bool> is_granted);
  // Sends a piece together with the others of this iteration.
  Task<StatusOr<WriteReply>> send_piece(WriteCombiner::Attempt attempt) {
    requesting_.schedule();
    return combiner_.send_piece(std::move(attempt));
  }
  // `latency` is the time from a piece's request for a permit to its reply.
  void record_latency(Duration latency);
  // Of the pieces with a permit. They show that the waiting ones advance.
  SuccessTimes& get_success_times() { return success_times_; }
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
    StripeId stripe;
    boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
        stripe_hook;

    bool operator<(const Waiter& other) const { return deadline < other.deadline; }
  };

  struct GetStripe {
    using type = StripeId;  // NOLINT(readability-identifier-naming)
    const type& operator()(const Waiter& waiter) const { return waiter.stripe; }
  };

  void request_grant();
  void handle_reply(const StatusOr<Grant>& grant);
  void use_grant(size_t piece_count);
  void release_waiters(size_t count, bool is_granted);

  Clock& clock_;
  ServerPool& pool_;
  GrantedJob& job_;
  ServerId server_;
  bool is_read_;
  Permit permit_ = std::make_shared<bool>();
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  boost::intrusive::multiset<
      Waiter, boost::intrusive::constant_time_size<false>,
      boost::intrusive::key_of_value<GetStripe>,
      boost::intrusive::member_hook<Waiter, decltype(Waiter::stripe_hook), &Waiter::stripe_hook>>
      waiters_by_stripe_;
  std::optional<TimePoint> request_time_;  // Of the unanswered RequestGrant.
  SuccessTimes success_times_;
  Duration last_wait_time_{};
  bool is_server_busy_ = false;  // Valid until `latency_expiry_time_`.
  TimePoint latency_expiry_time_ = TimePoint::min();
  WriteCombiner combiner_;
  DeferredCall requesting_;
};

}  // namespace ldfs
