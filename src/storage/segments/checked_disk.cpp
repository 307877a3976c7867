#include "storage/segments/checked_disk.h"

#include "common/log.h"
#include "common/probe.h"
#include "storage/snapshot/root_files.h"

namespace ldfs::storage {
namespace {

// The delay doubles, so all attempts take 8 s.
constexpr Duration kFirstRetryDelay = 1ms;
constexpr int kMaxRetryCount = 13;
constexpr int kMaxBlockAttempts = 4;
constexpr Duration kBlockRetryDelay = 10ms;
constexpr Duration kProbeInterval = 5s;
constexpr int kMaxProbeAttempts = 5;
constexpr Duration kProbeTickInterval = 1s;
constexpr uint32_t kStallTickCount = 15;

Status get_status(const Status& status) { return status; }

template <typename T>
Status get_status(const StatusOr<T>& result) {
  return result.status();
}

bool is_transient_error(const Status& status) {
  const int error_number = get_errno(status);
  return error_number == EAGAIN || error_number == EINTR;
}

// `start_operation` returns a Task of a Status or a StatusOr.
template <typename StartOperation>
std::invoke_result_t<StartOperation&> retry_transient_errors(Clock& clock,
                                                             StartOperation start_operation) {
  Duration delay = kFirstRetryDelay;
  for (int retry_count = 0;; ++retry_count, delay *= 2) {
    auto result = co_await start_operation();
    if (get_errno(get_status(result)) == EDQUOT) {
      co_return make_status(ENOSPC, get_message(get_status(result)));
    }
    if (!is_transient_error(get_status(result)) || retry_count == kMaxRetryCount) co_return result;
    hit_probe<"storage.transient_error_retried">();
    co_await sleep_for(clock, delay);
  }
}

}  // namespace

class CheckedDisk::CheckedFile final : public File {
 public:
  CheckedFile(CheckedDisk& disk, std::shared_ptr<File> file)
      : disk_(disk), file_(std::move(file)) {}

  Task<StatusOr<Buffer>> read(uint64_t offset, size_t length) override {
    return disk_.read_file(file_, offset, length);
  }

  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override {
    return disk_.run_write([=, file = file_] { return file->write(offset, data, durability); });
  }

  Task<Status> write_gathered(uint64_t offset, const std::vector<Buffer>& parts,
                              Durability durability) override {
    return disk_.run_write(
        [=, &parts, file = file_] { return file->write_gathered(offset, parts, durability); });
  }

  Task<Status> sync() override { return disk_.run_sync(file_->sync()); }

  Task<Status> allocate(uint64_t size) override {
    return retry_transient_errors(disk_.clock_, [=, file = file_] { return file->allocate(size); });
  }

  Task<Status> truncate(uint64_t size) override { return file_->truncate(size); }

 private:
  CheckedDisk& disk_;
  std::shared_ptr<File> file_;
};

Task<StatusOr<std::shared_ptr<File>>> CheckedDisk::open_file(std::string name, OpenMode mode) {
  auto file = co_await retry_transient_errors(clock_, [&] { return disk_.open_file(name, mode); });
  if (!file.ok()) co_return file;
  co_return std::make_shared<CheckedFile>(*this, *std::move(file));
}

Task<Status> CheckedDisk::remove_file(std::string name) {
  return retry_transient_errors(clock_, [=, this] { return disk_.remove_file(name); });
}

Task<Status> CheckedDisk::rename_file(std::string old_name, std::string new_name) {
  return retry_transient_errors(clock_,
                                [=, this] { return disk_.rename_file(old_name, new_name); });
}

Task<StatusOr<std::vector<FileEntry>>> CheckedDisk::list_files() {
  return retry_transient_errors(clock_, [this] { return disk_.list_files(); });
}

Task<StatusOr<Buffer>> CheckedDisk::read_file(std::shared_ptr<File> file, uint64_t offset,
                                              size_t length) {
  StatusOr<Buffer> bytes = co_await file->read(offset, length);
  if (bytes.ok()) co_return bytes;
  co_return co_await read_blocks(*file, offset, length, bytes.status());
}

// A probe precedes each pass. An outage of the whole device must not look like damage, because the
// store gives up damaged bytes for good.
Task<StatusOr<Buffer>> CheckedDisk::read_blocks(File& file, uint64_t offset, size_t length,
                                                Status error) {
  Buffer result = Buffer::allocate(length);
  std::ranges::fill(result.span(), 0);
  std::vector<size_t> failed_positions;
  for (size_t position = 0; position < length; position += kBlockSize) {
    failed_positions.push_back(position);
  }
  for (int attempt = 0; attempt < kMaxBlockAttempts && !failed_positions.empty(); ++attempt) {
    if (is_transient_error(error) || is_resource_shortage(error)) {
      co_await sleep_for(clock_, kBlockRetryDelay);
    }
    if (const Status status = co_await wait_for_device(); !status.ok()) {
      co_return make_status(EAGAIN, get_message(status));
    }
    for (const size_t position : std::exchange(failed_positions, {})) {
      if (position >= length) break;
      const StatusOr<Buffer> block = co_await file.read(offset + position, kBlockSize);
      if (!block.ok()) {
        error = block.status();
        failed_positions.push_back(position);
        continue;
      }
      std::ranges::copy(block->view(), result.data() + position);
      if (block->size() < kBlockSize) length = position + block->size();
    }
  }
  if (!failed_positions.empty()) {
    hit_probe<"storage.unreadable_block">();
    log_warning("{} blocks from offset {} are unreadable: {}", failed_positions.size(),
                offset + failed_positions.front(), get_message(error));
  }
  co_return result.slice(0, length);
}

// A repeated write transfers and syncs all of its bytes again, so it relies on no earlier attempt.
template <typename StartWrite>
Task<Status> CheckedDisk::run_write(StartWrite start_write) {
  LDFS_CO_RETURN_IF_ERROR(health_.get_status());
  const Status status = co_await retry_transient_errors(clock_, std::move(start_write));
  has_recent_write_ = true;
  if (is_resource_shortage(status)) co_return status;
  if (!status.ok()) {
    hit_probe<"storage.write_failed">();
    health_.set_failed(status);
  }
  co_return health_.get_status();
}

// The kernel may drop the dirty state after a failed sync, so the success of another proves
// nothing.
Task<Status> CheckedDisk::run_sync(Task<Status> sync) {
  LDFS_CO_RETURN_IF_ERROR(health_.get_status());
  if (const Status status = co_await sync; !status.ok()) health_.set_failed(status);
  co_return health_.get_status();
}

Task<Status> CheckedDisk::wait_for_device() {
  for (int attempt = 1; health_.get_status().ok();) {
    Status status;
    for (const char* name : kSnapshotFileNames) {
      status = co_await probe_file(name);
      if (status.ok()) co_return status;
    }
    // Clients can use up the descriptors, which says nothing about the device.
    const bool lacks_descriptor = get_errno(status) == EMFILE || get_errno(status) == ENFILE;
    if (!lacks_descriptor && attempt++ == kMaxProbeAttempts) {
      hit_probe<"storage.device_probe_failed">();
      health_.set_failed(add_context(status, "no copy of the snapshot is readable"));
    } else {
      co_await sleep_for(clock_, kResourceRetryDelay);
    }
  }
  co_return health_.get_status();
}

// Opens the file by its name, since a descriptor outlives a removal.
Task<Status> CheckedDisk::probe_file(std::string name) {
  const auto file = co_await disk_.open_file(name, OpenMode::kExisting);
  probe_tick_count_ = 0;
  if (!file.ok()) co_return file.status();
  const StatusOr<Buffer> block = co_await (*file)->read(0, kBlockSize);
  probe_tick_count_ = 0;
  if (!block.ok() || starts_with_envelope(block->view())) co_return block.status();
  co_return make_error(EIO, "{} is empty or overwritten", name);
}

Task<> CheckedDisk::monitor_device(std::function<Task<Status>()> probe_write) {
  while (health_.get_status().ok()) {
    co_await sleep_for(clock_, kProbeInterval);
    TaskGroup tick_counter;
    tick_counter.spawn(count_probe_ticks());
    (co_await wait_for_device()).IgnoreError();  // `health_` reports it.
    if (!has_recent_write_) (co_await probe_write()).IgnoreError();
    has_recent_write_ = false;
    probe_tick_count_ = 0;
  }
}

Task<> CheckedDisk::count_probe_ticks() {
  while (true) {
    co_await sleep_for(clock_, kProbeTickInterval);
    if (++probe_tick_count_ == kStallTickCount) {
      hit_probe<"storage.device_stalled">();
      log_error("the disk has not answered a probe for {} s", kStallTickCount);
    }
  }
}

bool CheckedDisk::is_stalled() const { return probe_tick_count_ >= kStallTickCount; }

}  // namespace ldfs::storage
