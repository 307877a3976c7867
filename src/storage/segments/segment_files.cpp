#include "storage/segments/segment_files.h"

#include <array>
#include <charconv>

#include "common/log.h"
#include "common/probe.h"

namespace ldfs::storage {
namespace {

constexpr std::array<std::string_view, kSegmentKindCount> kExtensions = {"log", "data", "index",
                                                                         "spare"};
constexpr auto kSpareFileCount = static_cast<size_t>(RetainedSpares::kForIndexAndCompaction);
constexpr Duration kFreeFileRetention = 10s;

}  // namespace

std::string format_segment_name(SegmentId id) {
  return fmt::format("segment-{:012}.{}", get_segment_number(id),
                     kExtensions.at(static_cast<size_t>(get_segment_kind(id))));
}

std::optional<SegmentId> parse_segment_name(const std::string& name) {
  uint64_t number = 0;
  std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), number);
  for (uint64_t kind = 0; kind < kSegmentKindCount; ++kind) {
    const SegmentId id = make_segment_id(number, static_cast<SegmentKind>(kind));
    if (number != 0 && number < kMaxSegmentNumber && format_segment_name(id) == name) return id;
  }
  return std::nullopt;
}

SegmentId SegmentFiles::create_segment(SegmentKind kind, RetainedSpares spares) {
  const SegmentId id = make_segment_id(next_number_++, kind);
  preparing_.insert(id);
  tasks_.spawn(prepare_segment(id, spares));
  return id;
}

void SegmentFiles::recycle_segment(SegmentId id, uint64_t file_bytes) {
  open_files_.erase(id);
  blocked_.clear();
  if (file_bytes == segment_bytes_) {
    free_files_.push_back({id, clock_.now()});
  } else {
    tasks_.spawn(remove_file(id, file_bytes));
  }
}

Task<Status> SegmentFiles::write(SegmentId id, uint64_t offset, std::vector<Buffer> parts) {
  while (!is_ready(id)) co_await prepared_.wait();
  const auto file = co_await open_existing_file(id);
  if (!file.ok()) {
    health_.set_failed(file.status());
    co_return file.status();
  }
  co_return co_await health_.write_durably(*file, offset, std::move(parts));
}

Task<StatusOr<Buffer>> SegmentFiles::read(SegmentId id, uint64_t offset, size_t length) {
  const auto file = co_await open_existing_file(id);
  StatusOr<Buffer> bytes = Buffer();
  if (file.ok()) {
    bytes = co_await (*file)->read(offset, length);
  } else if (get_errno(file.status()) != ENOENT) {
    co_return make_status(EAGAIN, get_message(file.status()));
  }
  if (!bytes.ok() || bytes->size() == length) co_return bytes;
  std::string padded_bytes(bytes->view());
  padded_bytes.resize(length);
  co_return Buffer::copy_from(padded_bytes);
}

Task<Status> SegmentFiles::sync(SegmentId id) {
  const auto file = co_await open_existing_file(id);
  if (!file.ok()) co_return file.status();
  co_return co_await (*file)->sync();
}

bool SegmentFiles::has_surplus_files() const {
  return free_files_.size() > kSpareFileCount || removing_bytes_ > 0;
}

uint64_t SegmentFiles::get_file_system_free_bytes() const {
  const uint64_t bytes = file_system_free_bytes_ + other_file_bytes_;
  return bytes - std::min(bytes, get_space_share().get_other_file_bytes());
}

uint64_t SegmentFiles::get_compaction_space() const {
  const uint64_t new_count = is_blocked() ? 0 : get_file_system_free_bytes() / segment_bytes_;
  return segment_bytes_ * subtract_saturating(free_files_.size() + new_count,
                                              static_cast<size_t>(RetainedSpares::kForIndex));
}

Task<> SegmentFiles::refresh_free_bytes() {
  const StatusOr<uint64_t> free_bytes = co_await disk_.get_free_bytes();
  if (!free_bytes.ok()) co_return;
  file_system_free_bytes_ = *free_bytes;
  other_file_bytes_ = get_space_share().get_other_file_bytes();
}

Task<> SegmentFiles::adjust_free_files(bool is_space_needed) {
  if (health_.has_blocked_write()) {
    // A snapshot file needs to grow.
    if (!free_files_.empty()) co_await remove_oldest_free_file();
    co_return;
  }
  while (free_files_.size() > kSpareFileCount &&
         (is_space_needed || clock_.now() - free_files_.front().free_since >= kFreeFileRetention)) {
    co_await remove_oldest_free_file();
  }
  while (free_files_.size() < kSpareFileCount && file_system_free_bytes_ >= segment_bytes_) {
    const SegmentId id = make_segment_id(next_number_++, SegmentKind::kSpare);
    if (!(co_await allocate_file(id)).ok()) {
      co_await remove_file(id, 0);
      break;
    }
    recycle_segment(id, segment_bytes_);
    file_system_free_bytes_ -= std::min(file_system_free_bytes_, segment_bytes_);
  }
  co_await refresh_free_bytes();
}

Task<> SegmentFiles::prepare_segment(SegmentId id, RetainedSpares spares) {
  Status status = co_await try_prepare_segment(id, spares);
  while (is_resource_shortage(status)) {
    hit_probe<"storage.file_system_full">();
    blocked_.insert(id);
    co_await sleep_for(clock_, kResourceRetryDelay);
    status = co_await try_prepare_segment(id, spares);
  }
  blocked_.erase(id);
  if (!status.ok()) health_.set_failed(status);
  preparing_.erase(id);
  prepared_.notify_all();
  co_await refresh_free_bytes();
}

Task<Status> SegmentFiles::try_prepare_segment(SegmentId id, RetainedSpares spares) {
  LDFS_CO_RETURN_IF_ERROR(health_.get_status());
  if (free_files_.size() > static_cast<size_t>(spares)) {
    LDFS_CO_RETURN_IF_ERROR(co_await reuse_free_file(id));
  } else {
    file_system_free_bytes_ -= std::min(file_system_free_bytes_, segment_bytes_);
  }
  LDFS_CO_RETURN_IF_ERROR(co_await allocate_file(id));
  co_return co_await disk_.sync_directory();
}

Task<Status> SegmentFiles::reuse_free_file(SegmentId id) {
  hit_probe<"storage.segment_recycled">();
  const FreeFile free_file = free_files_.back();
  free_files_.pop_back();
  open_files_.erase(id);  // An earlier attempt may have created the file that the rename replaces.
  const Status status =
      co_await disk_.rename_file(format_segment_name(free_file.id), format_segment_name(id));
  if (is_resource_shortage(status)) free_files_.push_back(free_file);
  co_return get_errno(status) == ENOENT ? OkStatus() : status;
}

Task<Status> SegmentFiles::allocate_file(SegmentId id) {
  const auto file = co_await open_file(id, OpenMode::kCreateIfMissing);
  if (!file.ok()) co_return file.status();
  co_return co_await (*file)->allocate(segment_bytes_);
}

Task<> SegmentFiles::remove_oldest_free_file() {
  const SegmentId id = free_files_.front().id;
  free_files_.pop_front();
  return remove_file(id, segment_bytes_);
}

Task<> SegmentFiles::remove_file(SegmentId id, uint64_t file_bytes) {
  open_files_.erase(id);
  removing_bytes_ += file_bytes;
  const Status status = co_await disk_.remove_file(format_segment_name(id));
  co_await refresh_free_bytes();
  removing_bytes_ -= file_bytes;
  if (!status.ok() && get_errno(status) != ENOENT) {
    log_warning("cannot remove {}: {}", format_segment_name(id), get_message(status));
  }
}

Task<StatusOr<std::shared_ptr<File>>> SegmentFiles::open_existing_file(SegmentId id) {
  if (const auto found = open_files_.find(id); found != open_files_.end()) co_return found->second;
  auto file = co_await open_file(id, OpenMode::kExisting);
  while (is_resource_shortage(file.status())) {
    co_await sleep_for(clock_, kResourceRetryDelay);
    file = co_await open_file(id, OpenMode::kExisting);
  }
  if (!file.ok() && get_errno(file.status()) != ENOENT) health_.set_failed(file.status());
  co_return file;
}

Task<StatusOr<std::shared_ptr<File>>> SegmentFiles::open_file(SegmentId id, OpenMode mode) {
  if (const auto found = open_files_.find(id); found != open_files_.end()) co_return found->second;
  auto file = co_await disk_.open_file(format_segment_name(id), mode);
  if (!file.ok()) co_return file;
  if (open_files_.size() >= options_.max_open_files) {
    // The index is pseudo-random, so that no access pattern misses every time.
    open_files_.erase(std::next(open_files_.begin(), static_cast<int>(get_segment_number(id) * 97 %
                                                                      options_.max_open_files)));
  }
  open_files_.emplace(id, *file);
  co_return file;
}

}  // namespace ldfs::storage
