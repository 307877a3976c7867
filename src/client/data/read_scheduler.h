#pragma once

#include <boost/intrusive/list.hpp>
#include <deque>
#include <optional>

#include "client/data/success_times.h"
#include "runtime/future.h"

namespace ldfs {

class Router;

// Chooses the replica of each large or bulk read piece as late as possible. Each server has a
// window of bytes in flight, which is about 50 ms of its work for one job. Further pieces wait
// in the queue of their primary, and a backup with room and an empty queue takes them from there.
// journal/replica-selection.md has the measurements.
class ReadScheduler {
 public:
  // Counts a piece as in flight until it is destroyed, which must precede the scheduler's end.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept { *this = std::move(other); }
    Permit& operator=(Permit&& other) noexcept;
    ~Permit() { release(/*is_answered=*/false); }

    // Empty if the piece should go to the primary.
    std::optional<ServerId> find_backup() const { return backup_; }
    // `is_answered` means that the server of the permit has returned the piece.
    void release(bool is_answered);

   private:
    friend class ReadScheduler;

    ReadScheduler* scheduler_ = nullptr;  // Null unless the piece is counted.
    std::optional<ServerId> backup_;
    ServerId server_ = 0;
    SuccessTimes::CallId call_ = nullptr;
    uint64_t cost_ = 0;
    uint64_t generation_ = 0;
    TimePoint start_time_;
  };

  explicit ReadScheduler(Router& router);

  // Returns by `deadline`, which it extends to `renewed_timeout` after find_last_reply_time().
  // If `call` is null, it also extends it to that long after the wait.
  Task<Permit> wait_for_permit(GroupId group, uint64_t byte_count, SuccessTimes::CallId call,
                               TimePoint& deadline, Duration renewed_timeout);
  // Of any member of `group`, to a call other than `call`.
  TimePoint find_last_reply_time(GroupId group, SuccessTimes::CallId call);

 private:
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Waiter {
    GroupId group = 0;
    uint64_t cost = 0;
    ServerId primary = 0;
    ServerId server = 0;                  // In whose `queue` it is.
    std::optional<ServerId> alternative;  // In whose `offers` it is.
    Permit permit;
    std::optional<Future<bool>> wakeup;
    Hook queue_hook;
    Hook offer_hook;
  };
  template <Hook Waiter::* kHook>
  using WaiterList =
      boost::intrusive::list<Waiter, boost::intrusive::member_hook<Waiter, Hook, kHook>,
                             boost::intrusive::constant_time_size<false>>;

  struct ServerState {
    WaiterList<&Waiter::queue_hook> queue;
    WaiterList<&Waiter::offer_hook> offers;
    uint64_t window_bytes = 0;
    uint64_t in_flight_bytes = 0;
    uint64_t generation = 0;  // The permits of earlier ones no longer count.
    TimePoint progress_time;  // Of the last reply, or of the first request after none in flight.
    SuccessTimes reply_times;
    Duration min_latency = Duration::max();
    Duration latency{};  // A moving average, which holds until `latency_expiry_time`.
    TimePoint latency_expiry_time = TimePoint::min();

    bool has_room() const { return in_flight_bytes < window_bytes; }
  };

  ServerState& get_state(ServerId server);
  std::optional<ServerId> select_backup(GroupId group);
  bool is_much_slower(ServerId server, ServerId other);
  bool can_serve(const Waiter& waiter, ServerId server);
  void enqueue_waiter(Waiter& waiter);
  bool try_use_alternative(Waiter& waiter);
  void admit_waiter(Waiter& waiter, ServerId server);
  void serve_waiters(ServerId server);
  void finish_piece(const Permit& permit, bool is_answered);
  void record_latency(ServerState& state, Duration latency);
  void check_stalls();

  Router& router_;
  Clock& clock_;
  std::deque<ServerState> servers_;  // Indexed by ServerId.
  uint64_t backup_rotation_ = 0;
  Timer stall_timer_;
};

}  // namespace ldfs
