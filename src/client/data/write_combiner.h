#pragma once

#include <boost/intrusive/list.hpp>

#include "client/data/request_numbers.h"
#include "protocol/data_messages.h"
#include "transport/connection.h"

namespace ldfs {

// Sends the first attempts of several calls' pieces as one request, if they are granted together
// and lie in one group. The neighbouring ranks of a node write neighbouring records, so that saves
// the servers most of their requests. See journal/combined-writes.md.
//
// The request has a write id of its own and is never repeated. The primary appends it only if it
// has no conflict. After any other outcome each piece continues alone, and names that write id.
class WriteCombiner {
 public:
  struct Attempt {
    const WriteRequestView& request;  // It outlives the task.
    std::shared_ptr<Connection> connection;
    RequestNumbers& numbers;
    // Gets the number of the combined request, if there is one, before that is sent.
    uint64_t& combined_number;
  };

  WriteCombiner(Clock& clock, ServerId server) : clock_(clock), server_(server) {}

  // Waits for send_pieces(), and then acts as Connection::call_borrowed(). If the task is destroyed
  // before it ends, the caller must close the connection.
  Task<StatusOr<WriteReply>> send_piece(Attempt attempt);
  void send_pieces();
  bool is_idle() const { return members_.empty() && requests_.empty(); }

 private:
  struct Member : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Attempt& attempt;
    Future<StatusOr<WriteReply>> reply;
  };

  Task<> send_request(WriteRequestView request, std::shared_ptr<Connection> connection,
                      std::vector<Future<StatusOr<WriteReply>>> replies) const;

  Clock& clock_;
  ServerId server_;
  boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>> members_;
  TaskGroup requests_;
};

}  // namespace ldfs
