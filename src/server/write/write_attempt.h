#pragma once

#include <memory>
#include <set>

#include "ordering/ticket_table.h"
#include "protocol/data_messages.h"
#include "protocol/peer_messages.h"
#include "runtime/future.h"
#include "server/session.h"

namespace ldfs {

// A record that has not been answered yet: a validated piece or append, whose fields are in
// `request`, or a tombstone of a transaction.
struct WriteAttempt {
  FileRange target;
  WriteId write_id;
  WriteRequest request;
  std::vector<PayloadChunk> chunks;  // As in Extent.
  std::shared_ptr<Session> session;
  uint64_t request_id = 0;
  std::shared_ptr<void> reservation;
  TimePoint arrival_time;
  TimePoint max_start_time = TimePoint::max();  // Of the call, from other sources than `elapsed`.
  // A piece of equal bytes also stands for the records that it replaces, whose calls may be
  // younger.
  TimePoint min_start_time = TimePoint::min();
  Version record_version;
  // For `accepts_equal_bytes`: the records whose bytes in `target` equal those of the payload.
  std::set<Version> equal_versions;
  bool is_resend_reservation = false;               // It came as a ReserveResendRequest.
  std::optional<AppendCondition> append_condition;  // Of an AppendRecordRequest.
  TransactionNumber staging_transaction = 0;        // Of a StageAppendRequest.
  bool waits_for_transaction = false;
  // Of a tombstone, which has no session and never waits in a queue.
  std::optional<Future<Status>> completion;
  std::optional<StartOrigin> start_origin;  // As in Append.

  bool is_append() const { return append_condition || staging_transaction != 0; }
  bool is_tombstone() const { return completion.has_value(); }
  WriteId get_combined_id() const { return {write_id.session, request.combined_number}; }
  // Whether a record with `id` is this piece's.
  bool is_written_by(const WriteId& id) const {
    return id == write_id || (request.combined_number != 0 && id == get_combined_id());
  }
  // An upper bound on the start of the caller's call.
  TimePoint get_start_time() const {
    return std::max(
        min_start_time,
        std::min(max_start_time, arrival_time - clamp_duration(request.timing.elapsed)));
  }
  // The age of the call at `time`, without this attempt's time in the network.
  Duration get_wait_time(TimePoint time) const {
    return time - arrival_time + clamp_duration(request.timing.elapsed);
  }
  void send_error(const Status& error) const { session->connection->send_error(request_id, error); }

  // Returns true, after answering if possible, if the caller is no longer waiting.
  bool drop_if_abandoned(TimePoint now) const {
    if (session->connection->is_closed()) return true;
    if (now - arrival_time <= clamp_duration(request.timeout)) return false;
    send_error(make_error(ETIMEDOUT, "group {} did not become writable", request.group));
    return true;
  }
};

}  // namespace ldfs
