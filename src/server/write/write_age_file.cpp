#include "server/write/write_age_file.h"

#include <bit>
#include <ranges>

#include "common/block_frame.h"
#include "common/codec.h"
#include "common/log.h"

namespace ldfs {
namespace {

constexpr const char* kFileName = "write-ages";
constexpr Duration kSaveInterval = 1s;
// It has room for about 200 groups. The space is taken at once, so that it never competes with
// data.
constexpr uint64_t kFileBytes = 64 * kKiB;

// Keeps the newest bound, and about one for each doubling of the age.
std::vector<AgeBound> select_bounds(const std::vector<AgeBound>& bounds) {
  std::vector<AgeBound> selected;
  for (const AgeBound& bound : std::views::reverse(bounds)) {
    if (selected.empty() || bound.age >= 2 * selected.back().age + kSaveInterval / 10)
      selected.push_back(bound);
    selected.back().is_measured |= bound.is_measured;
  }
  return selected;
}

}  // namespace

Task<StatusOr<Buffer>> WriteAgeFile::read_file() {
  const auto file = co_await disk_.open_file(kFileName, OpenMode::kCreateIfMissing);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  LDFS_CO_RETURN_IF_ERROR(co_await (*file)->allocate(kFileBytes));
  file_ = *file;
  co_return co_await file_->read(0, kFileBytes);
}

Task<> WriteAgeFile::load_file() {
  const std::vector<BlockFrame> frames =
      find_block_frames((co_await read_file()).value_or(Buffer()));
  if (frames.empty()) co_return;
  StatusOr<Contents> contents = decode<Contents>(frames.front().body);
  if (!contents.ok() || contents->disk_id != disk_id_) co_return;
  loaded_ = *std::move(contents);
}

Task<uint64_t> WriteAgeFile::verify_file() {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  const StatusOr<Buffer> bytes = co_await read_file();
  if (!bytes.ok() || bytes->view().starts_with(saved_frame_.view())) co_return 0;
  log_warning("{} is damaged; rewriting it", kFileName);
  const Status status = co_await file_->write(0, saved_frame_, Durability::kUnsynced);
  co_return status.ok() ? saved_frame_.size() : 0;
}

void WriteAgeFile::attach_groups(GroupTable& groups) {
  groups_ = &groups;
  // After a reboot the time since the save is unknown, since the wall clock may have been set.
  const HostTime now = options_.read_host_time();
  const HostTime& save_time = loaded_.save_time;
  const bool is_same_clock = !now.clock_id.empty() && now.clock_id == save_time.clock_id;
  const Duration elapsed =
      is_same_clock ? std::max(now.time - save_time.time, Duration::zero()) : get_min_stored_age();
  for (auto& [group, bounds] : std::exchange(loaded_.groups, {})) {
    for (AgeBound& bound : bounds) {
      bound.age += elapsed;
      bound.is_measured &= is_same_clock;
    }
    groups.get_state(group).ages.add_bounds(bounds, clock_.now());
  }
  tasks_.spawn(save_periodically());
}

uint64_t WriteAgeFile::count_changes() const {
  uint64_t count = 0;
  for (const GroupId group : groups_->get_held_groups())
    count += groups_->get_state(group).ages.get_change_count();
  return count;
}

// Unchanged ages are saved each time they have doubled, for the case of a reboot.
Task<> WriteAgeFile::save_periodically() {
  uint64_t saved_change_count = 0;
  for (uint64_t idle_count = 1;; ++idle_count) {
    co_await sleep_for(clock_, kSaveInterval);
    const uint64_t change_count = count_changes();
    if (std::exchange(saved_change_count, change_count) != change_count) idle_count = 1;
    if (std::has_single_bit(idle_count)) co_await save_ages();
  }
}

Task<> WriteAgeFile::save_ages() {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (!file_) co_return;
  Contents contents{.disk_id = disk_id_};
  for (const GroupId group : groups_->get_held_groups()) {
    contents.groups.push_back(
        {group, select_bounds(groups_->get_state(group).ages.list_bounds(clock_.now()))});
  }
  contents.save_time = options_.read_host_time();
  Buffer frame = encode_block_frame(encode(contents), 0);
  for (; frame.size() > kFileBytes; frame = encode_block_frame(encode(contents), 0))
    contents.groups.resize(contents.groups.size() * 3 / 4);
  saved_frame_ = frame;
  (co_await file_->write(0, frame, Durability::kUnsynced)).IgnoreError();
}

}  // namespace ldfs
