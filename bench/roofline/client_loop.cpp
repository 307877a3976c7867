#include "client_loop.h"

#include "common/checksum.h"
#include "common/status.h"

namespace ldfs::roofline {

void ClientLoop::prepare_memory() {
  free_slots_.resize(connections_.size() / workload_.server_count);
  headers_.resize(free_slots_.size() * workload_.depth);
  payloads_ = allocate_memory(headers_.size() * workload_.record_size);
  for (size_t slot = 0; slot < headers_.size(); ++slot)
    free_slots_[slot / workload_.depth].push_back(slot);
}

void ClientLoop::run_loop() {
  for (size_t index = 0; index < free_slots_.size(); ++index) send_batches(index);
  while (true) poll_connections([this](Connection& connection) { handle_replies(connection); });
}

std::span<char> ClientLoop::get_payload(size_t slot) const {
  return {payloads_ + (slot * workload_.record_size), workload_.record_size};
}

uint32_t ClientLoop::compute_checksum(size_t slot) const {
  return compute_crc32c({get_payload(slot).data(), workload_.record_size});
}

void ClientLoop::send_batches(size_t client_index) {
  std::deque<size_t>& slots = free_slots_[client_index];
  while (slots.size() >= workload_.batch_length) {
    const size_t server_index = random_() % workload_.server_count;
    Connection& connection = connections_[(client_index * workload_.server_count) + server_index];
    for (size_t count = 0; count < workload_.batch_length; ++count, slots.pop_front())
      queue_request(connection, slots.front());
    flush_connections();
  }
}

void ClientLoop::queue_request(Connection& connection, size_t slot) {
  connection.awaited_slots.push_back(slot);
  if (workload_.is_restore) {
    queue_zeros(connection, sizeof(Header));
    return;
  }
  if (workload_.generates_content) fill_content(random_(), get_payload(slot));
  headers_[slot].checksum = compute_checksum(slot);
  queue_bytes(connection, &headers_[slot], sizeof(Header));
  queue_bytes(connection, get_payload(slot).data(), workload_.record_size);
}

void ClientLoop::handle_replies(Connection& connection) {
  const size_t reply_count = workload_.is_restore ? receive_records(connection)
                                                  : receive_small_messages(connection, kReplySize);
  for (size_t count = 0; count < reply_count; ++count, connection.awaited_slots.pop_front()) {
    const size_t slot = connection.awaited_slots.front();
    if (workload_.is_restore) {
      LDFS_CHECK(headers_[slot].checksum == compute_checksum(slot), "slot={}", slot);
      if (workload_.generates_content) fill_content(random_(), get_payload(slot));
    }
    free_slots_[connection.client_index].push_back(slot);
  }
  finished_size_ += reply_count * workload_.record_size;
  send_batches(connection.client_index);
}

size_t ClientLoop::receive_records(Connection& connection) {
  constexpr size_t kMaxReceiveSize = 512 * kKiB;
  std::array<iovec, kMaxVectorCount> vectors;
  size_t count = 0;
  size_t skipped_size = connection.partial_size;
  for (const size_t slot : connection.awaited_slots) {
    if (count + 2 > vectors.size() || count / 2 * workload_.record_size >= kMaxReceiveSize) break;
    for (const iovec part : {iovec{&headers_[slot], sizeof(Header)},
                             iovec{get_payload(slot).data(), workload_.record_size}}) {
      const size_t offset = std::min(skipped_size, part.iov_len);
      skipped_size -= offset;
      if (offset < part.iov_len)
        vectors[count++] = {static_cast<char*>(part.iov_base) + offset, part.iov_len - offset};
    }
  }
  const size_t size = connection.partial_size +
                      std::max<ssize_t>(readv(connection.socket, vectors.data(), count), 0);
  connection.partial_size = size % workload_.get_frame_size();
  return size / workload_.get_frame_size();
}

}  // namespace ldfs::roofline
