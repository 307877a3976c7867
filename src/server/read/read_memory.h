#pragma once

#include <deque>
#include <list>
#include <map>

#include "runtime/future.h"
#include "server/session.h"

namespace ldfs {

// Bounds the memory of reads, from their start until their replies have left the process. Sessions
// take turns, and each has an equal share. Those that receive slowly get at most half together.
// While reads wait for memory, a connection that holds some and has stopped receiving is closed;
// its client resends.
class ReadMemory {
  struct Account;

 public:
  // Holds memory until it is destroyed, which must precede the destruction of its ReadMemory.
  class Reservation {
   public:
    Reservation(ReadMemory& memory, Account& account, uint64_t size);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Keeps `reply_size` bytes charged, after destruction, until the connection has sent them.
    void set_reply_size(uint64_t reply_size) { reply_size_ = reply_size; }

   private:
    friend class ReadMemory;

    ReadMemory& memory_;
    Account& account_;
    uint64_t size_;
    uint64_t reply_size_ = 0;
    bool is_granted_ = false;
    std::optional<Future<bool>> grant_;  // Set if it had to wait.
  };

  ReadMemory(Clock& clock, uint64_t limit_bytes);

  // Returns null if the connection is closed.
  Task<std::unique_ptr<Reservation>> reserve_bytes(const Session& session, uint64_t size);

 private:
  struct Account {
    decltype(Session::connection) connection;
    size_t reservation_count = 0;
    uint64_t reserved_bytes = 0;
    uint64_t reply_bytes = 0;
    std::list<Reservation*> waiters;
    // The last result of get_unsent_bytes(), and when it was first seen.
    uint64_t unsent_bytes = 0;
    TimePoint progress_time;
    // What remains of the reply bytes that it held at `sample_time`.
    uint64_t sample_bytes = 0;
    TimePoint sample_time;
    bool is_slow = false;  // Its samples take long to leave.
  };
  using SessionQueue = std::deque<std::pair<uint64_t, Account*>>;

  void release_sent_replies(Account& account);
  void update_sample(Account& account, uint64_t sent_bytes);
  bool has_share(const Account& account, uint64_t size) const;
  bool has_memory(uint64_t size) const {
    return used_bytes_ == 0 || used_bytes_ + size <= limit_bytes_;
  }
  void grant_reservation(Reservation& reservation);
  void serve_waiters();
  // Returns the sessions with waiters in cyclic id order, starting at `first_session_id`.
  SessionQueue list_waiting_sessions(uint64_t first_session_id);
  // Returns false if the memory ran out.
  bool grant_in_turns();
  void close_stalled_connections();

  Clock& clock_;
  uint64_t limit_bytes_;
  uint64_t used_bytes_ = 0;
  size_t waiter_count_ = 0;
  std::map<uint64_t, Account> accounts_;  // By session id.
  uint64_t next_session_id_ = 0;          // Whose turn it is.
  uint64_t next_slow_session_id_ = 0;     // Whose turn it is among the slow sessions.
  DeferredCall serving_;
  Timer timer_;
};

}  // namespace ldfs
