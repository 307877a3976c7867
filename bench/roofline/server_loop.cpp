#include "server_loop.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/socket.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "common/checksum.h"
#include "common/status.h"

namespace ldfs::roofline {
namespace {

constexpr size_t kLogBufferSize = 512 * kKiB;
// A free log buffer is reused after this many others, as if a device still read it.
constexpr size_t kReuseDistance = 8;
// Only replication links take these buffers, so that two primaries cannot deadlock.
constexpr size_t kReservedBufferCount = 16;
constexpr int kMaxLinkReceiveCount = 64;
constexpr size_t kMaxRunningReadCount = 64;
constexpr unsigned kRingEntryCount = 256;

}  // namespace

void ServerLoop::prepare_memory() {
  const size_t thread_count = workload_.server_count * workload_.server_thread_count;
  const size_t frame_size = workload_.get_frame_size();
  buffer_size_ = round_up(std::max(kLogBufferSize, frame_size), kBlockSize);
  memory_size_ = (thread_count > 16 ? 32 : 128) * buffer_size_;
  if (workload_.is_restore) {
    // A read's memory must not be reused before the client has received it.
    const size_t in_flight_size = workload_.client_count * workload_.depth * get_read_size();
    memory_size_ = std::max<size_t>(4 * in_flight_size / thread_count, 64 * kMiB);
  }
  memory_ = allocate_memory(memory_size_);
  for (size_t offset = 0; offset + buffer_size_ <= memory_size_; offset += buffer_size_)
    free_buffers_.push_back(&buffers_.emplace_back(LogBuffer{memory_ + offset}));
  stored_count_ = memory_size_ / frame_size;
  for (size_t index = 0; workload_.is_restore && index < stored_count_; ++index) {
    char* const frame = memory_ + (index * frame_size);
    reinterpret_cast<Header*>(frame)->checksum = compute_checksum(frame);
  }
  if (!workload_.directory.empty()) open_log();
}

void ServerLoop::open_log() {
  file_ = open(workload_.directory.c_str(), O_TMPFILE | O_RDWR, 0600);
  struct statfs file_system{};
  check_call(file_ >= 0 && fstatfs(file_, &file_system) == 0, workload_.directory.c_str());
  const size_t share_size =
      workload_.total_size / (workload_.server_count * workload_.server_thread_count);
  const size_t frame_count = std::exchange(stored_count_, 0);
  while (workload_.is_restore && stored_count_ * workload_.get_frame_size() < share_size) {
    const size_t size = frame_count * workload_.get_frame_size();
    check_call(std::cmp_equal(write(file_, memory_, size), size), "write");
    stored_count_ += frame_count;
  }
  has_ring_ = file_system.f_type != TMPFS_MAGIC;
  if (!has_ring_) return;
  // Two copies, and a quarter more for padding and uneven load.
  check_call(workload_.is_restore || fallocate(file_, 0, 0, share_size * 5 / 2) == 0, "fallocate");
  check_call(fsync(file_) == 0 && fcntl(file_, F_SETFL, O_DIRECT) == 0, "O_DIRECT");
  errno = -io_uring_queue_init(kRingEntryCount, &ring_, IORING_SETUP_COOP_TASKRUN);
  check_call(errno == 0, "io_uring_queue_init");
  watch_descriptor(EPOLL_CTL_ADD, ring_.ring_fd, EPOLLIN, nullptr);
}

void ServerLoop::run_loop() {
  const auto handle_readable = [this](Connection& connection) {
    if (&connection == backup_) {
      acknowledged_count_ += receive_small_messages(connection, kReplySize);
    } else if (workload_.is_restore) {
      const size_t request_count = receive_small_messages(connection, sizeof(Header));
      waiting_reads_.insert(waiting_reads_.end(), request_count, &connection);
      start_reads();
    } else {
      int remaining_count = connection.is_forwarded ? 1 : kMaxLinkReceiveCount;
      while (remaining_count > 0 && receive_records(connection)) --remaining_count;
    }
  };
  while (true) {
    poll_connections(handle_readable);
    write_current_buffer();
    if (has_ring_) finish_transfers();
    reply_to_committed(primary_runs_);
    reply_to_committed(backup_runs_);
    flush_connections();
  }
}

uint32_t ServerLoop::compute_checksum(const char* frame) const {
  return compute_crc32c({frame + sizeof(Header), workload_.record_size});
}

void ServerLoop::verify_frame(const char* frame) const {
  LDFS_CHECK(reinterpret_cast<const Header*>(frame)->checksum == compute_checksum(frame));
}

bool ServerLoop::receive_records(Connection& connection) {
  if (connection.is_forwarded && free_buffers_.size() < kReservedBufferCount) return false;
  if (current_buffer_ == nullptr) {
    if (free_buffers_.empty()) return false;
    const auto position = free_buffers_.end() - std::min(free_buffers_.size(), kReuseDistance + 1);
    current_buffer_ = *position;
    free_buffers_.erase(position);
    *current_buffer_ = {current_buffer_->data};
  }
  const size_t frame_size = workload_.get_frame_size();
  char* const begin = current_buffer_->data + current_buffer_->size;
  const size_t capacity = (buffer_size_ - current_buffer_->size) / frame_size * frame_size;
  size_t size = connection.partial_frame.size();
  std::ranges::copy(connection.partial_frame, begin);
  size += std::max<ssize_t>(recv(connection.socket, begin + size, capacity - size, 0), 0);
  const size_t record_count = size / frame_size;
  const size_t complete_size = record_count * frame_size;
  connection.partial_frame.assign(begin + complete_size, begin + size);
  if (record_count == 0) return false;
  for (size_t offset = 0; offset < complete_size; offset += frame_size)
    verify_frame(begin + offset);
  if (connection.is_forwarded) {
    queue_bytes(*backup_, begin, complete_size);
    forwarded_count_ += record_count;
    primary_runs_.push_back({&connection, record_count, current_buffer_, forwarded_count_});
  } else {
    backup_runs_.push_back({&connection, record_count, current_buffer_, 0});
  }
  ++current_buffer_->run_count;
  current_buffer_->size += complete_size;
  if (size < capacity) return false;
  write_current_buffer();
  reply_to_committed(backup_runs_);
  if (connection.is_forwarded) flush_connections();
  return true;
}

void ServerLoop::write_current_buffer() {
  if (current_buffer_ == nullptr || current_buffer_->size == 0) return;
  LogBuffer* const buffer = std::exchange(current_buffer_, nullptr);
  const size_t size = round_up(buffer->size, kBlockSize);
  const size_t offset = std::exchange(file_offset_, file_offset_ + size);
  if (has_ring_) {
    io_uring_sqe* const entry = io_uring_get_sqe(&ring_);
    io_uring_prep_write(entry, file_, buffer->data, size, offset);
    entry->rw_flags = RWF_DSYNC;
    io_uring_sqe_set_data(entry, buffer);
    io_uring_submit(&ring_);
    return;
  }
  check_call(file_ < 0 || std::cmp_equal(pwrite(file_, buffer->data, size, offset), size), "write");
  buffer->is_durable = true;
}

void ServerLoop::reply_to_committed(std::deque<Run>& runs) {
  for (; !runs.empty(); runs.pop_front()) {
    const Run& run = runs.front();
    if (!run.buffer->is_durable || run.required_acknowledged_count > acknowledged_count_) return;
    queue_zeros(*run.connection, run.record_count * kReplySize);
    if (--run.buffer->run_count == 0) free_buffers_.push_back(run.buffer);
  }
}

size_t ServerLoop::get_read_size() const {
  return round_up(workload_.get_frame_size(), kBlockSize) + kBlockSize;
}

void ServerLoop::start_reads() {
  const size_t frame_size = workload_.get_frame_size();
  while (!waiting_reads_.empty() && running_read_count_ < kMaxRunningReadCount) {
    const size_t offset = random_() % stored_count_ * frame_size;
    Read read{waiting_reads_.front(), memory_ + offset};
    waiting_reads_.pop_front();
    if (file_ >= 0)
      read.frame = memory_ + (read_count_++ % (memory_size_ / get_read_size()) * get_read_size());
    if (has_ring_) {
      io_uring_sqe* const entry = io_uring_get_sqe(&ring_);
      const size_t head_size = offset % kBlockSize;
      io_uring_prep_read(entry, file_, read.frame, round_up(head_size + frame_size, kBlockSize),
                         offset - head_size);
      io_uring_sqe_set_data(entry, new Read{read.connection, read.frame + head_size});
      ++running_read_count_;
    } else {
      check_call(file_ < 0 || pread(file_, read.frame, frame_size, offset) > 0, "read");
      finish_read(read);
    }
  }
  flush_connections();
}

void ServerLoop::finish_read(const Read& read) {
  verify_frame(read.frame);
  queue_bytes(*read.connection, read.frame, workload_.get_frame_size());
}

void ServerLoop::finish_transfers() {
  io_uring_cqe* completion = nullptr;
  const auto is_writing = [](const std::deque<Run>& runs) {
    return !runs.empty() && !runs.front().buffer->is_durable;
  };
  // Without this wait, unread sockets would keep the loop busy while the disk is the limit.
  if (free_buffers_.size() < kReservedBufferCount &&
      (is_writing(primary_runs_) || is_writing(backup_runs_))) {
    io_uring_wait_cqe(&ring_, &completion);
  }
  for (; io_uring_peek_cqe(&ring_, &completion) == 0; io_uring_cqe_seen(&ring_, completion)) {
    errno = -completion->res;
    check_call(completion->res > 0, "disk transfer");
    void* const operation = io_uring_cqe_get_data(completion);
    if (workload_.is_restore) {
      finish_read(*std::unique_ptr<Read>(static_cast<Read*>(operation)));
      --running_read_count_;
    } else {
      static_cast<LogBuffer*>(operation)->is_durable = true;
    }
  }
  if (workload_.is_restore) start_reads();
  io_uring_submit(&ring_);
}

}  // namespace ldfs::roofline
