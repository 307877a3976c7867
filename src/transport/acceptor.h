#pragma once

#include "transport/connection.h"
#include "transport/credential_guard.h"

namespace ldfs {

struct AcceptorOptions {
  std::string address;
  ClusterKey cluster_key;
  // The limit on the reserved frames of peers other than Role::kServer. Past it their connections
  // wait in arrival order, unread, and get keepalives.
  uint64_t request_memory_bytes = 128 * kMiB;
  // A further allowance for frames of up to 1 KiB.
  uint64_t small_frame_memory_bytes = 64 * kMiB;
  Duration handshake_timeout = 30s;
};

// Listens, authenticates, and hands over each connection. Frames that are read after a peer other
// than Role::kServer has closed the connection are dropped.
class Acceptor {
 public:
  // The handler keeps the connection and sets its handlers.
  using AcceptHandler = absl::AnyInvocable<void(std::shared_ptr<Connection>)>;

  static StatusOr<std::unique_ptr<Acceptor>> listen(Runtime runtime, AcceptorOptions options,
                                                    AcceptHandler on_accept);
  // Does not listen: its streams come from start_handshake().
  Acceptor(Runtime runtime, AcceptorOptions options, AcceptHandler on_accept);

  // `received_bytes`, at most a FrameHeader, were read from `stream` already.
  void start_handshake(std::unique_ptr<Stream> stream, std::string_view received_bytes = {});

  // See CredentialGuard::revoke_credentials.
  void revoke_credentials(const std::vector<uint64_t>& ids) { guard_.revoke_credentials(ids); }
  // See CredentialGuard::set_time_offset.
  void set_time_offset(Duration offset) { guard_.set_time_offset(offset); }

  // Whether a connection is waiting for request memory.
  bool is_memory_exhausted() const { return request_memory_->has_waiters(); }
  uint16_t get_port() const { return listener_->get_port(); }

 private:
  void hand_over_connection(uint64_t handshake_id);
  void log_failed_handshake(const Status& error);

  Runtime runtime_;
  AcceptorOptions options_;
  AcceptHandler on_accept_;
  CredentialGuard guard_{runtime_.clock};
  std::shared_ptr<RequestMemory> request_memory_;
  std::map<uint64_t, std::shared_ptr<Connection>> handshakes_;
  uint64_t next_handshake_id_ = 0;
  TimePoint next_log_time_ = TimePoint::min();
  std::unique_ptr<Listener> listener_;
};

}  // namespace ldfs
