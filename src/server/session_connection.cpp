#include "server/session_connection.h"

namespace ldfs {

void SessionConnection::send_error(uint64_t request_id, const Status& error) {
  unanswered_request_ids_.erase(request_id);
  if (request_id >= kFirstPartId) {
    send_part(request_id, error);
  } else if (request_id != 0) {
    send_frame(MessageType::kError, request_id, ErrorReply::make(error));
  }
}

void SessionConnection::fail_requests(const Status& error) {
  for (const uint64_t request_id : std::exchange(unanswered_request_ids_, {}))
    send_error(request_id, error);
}

void SessionConnection::close() {
  if (std::exchange(is_closing_, true)) return;
  loops_.send(loop_index_, shared_->loop_index,
              [shared = shared_] { shared->owner.close_connection(shared->id); });
}

void SessionConnection::send_frames(FrameWriter frames) {
  if (is_closed()) return;
  if (shared_->loop_index == loop_index_) {
    shared_->connection->send_frames(std::move(frames));
    return;
  }
  shared_->queued_bytes += frames.get_size();
  loops_.send(loop_index_, shared_->loop_index,
              [shared = shared_, frames = std::move(frames)]() mutable {
                const size_t size = frames.get_size();
                shared->connection->send_frames(std::move(frames));
                shared->queued_bytes -= size;
              });
}

void SessionConnection::send_part(uint64_t part_id, StatusOr<MessageBody> reply) {
  loops_.send(loop_index_, shared_->loop_index,
              [shared = shared_, part_id, reply = std::move(reply)]() mutable {
                shared->owner.finish_part(shared->id, part_id, std::move(reply));
              });
}

}  // namespace ldfs
