#include "simulator/simulated_disk.h"

#include "runtime/future.h"

namespace ldfs {
namespace {

constexpr std::string_view kInjectedErrorText = "injected disk error";

void check_alignment(uint64_t offset, size_t length, const void* address = nullptr) {
  LDFS_CHECK((offset | length | reinterpret_cast<uintptr_t>(address)) % kBlockSize == 0,
             "misaligned direct I/O: offset={} length={} address={}", offset, length, address);
}

}  // namespace

bool is_injected_error(const Status& status) {
  return get_message(status).find(kInjectedErrorText) != std::string::npos;
}

template <typename T>
Task<T> SimulatedDisk::submit_operation(size_t byte_count, absl::AnyInvocable<T()> operation,
                                        Duration extra_latency) {
  const Future<T> completion(clock_);
  const uint64_t sequence = next_sequence_++;
  pending_operations_[sequence] = [this, completion, operation = std::move(operation)]() mutable {
    T result = operation();
    if (!is_abandoning_) completion.set_value(std::move(result));
  };
  events_.schedule(draw_latency(byte_count) + extra_latency, [this, sequence] {
    if (auto node = pending_operations_.extract(sequence)) node.mapped()();
  });
  co_return co_await completion;
}

class SimulatedDisk::OpenFile final : public File, public std::enable_shared_from_this<OpenFile> {
 public:
  OpenFile(SimulatedDisk& disk, std::shared_ptr<FileImage> image)
      : disk_(disk), image_(std::move(image)) {}

  Task<StatusOr<Buffer>> read(uint64_t offset, size_t length) override {
    check_alignment(offset, length);
    return disk_.submit_operation<StatusOr<Buffer>>(
        length, [=, self = shared_from_this()] { return self->apply_read(offset, length); },
        image_->has_bad_block({offset, offset + length}) ? disk_.options_.bad_block_latency : 0s);
  }

  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override {
    check_alignment(offset, data.size(), data.data());
    return disk_.submit_operation<Status>(data.size(), [=, self = shared_from_this()] {
      return self->apply_write(offset, data.view(), durability);
    });
  }

  Task<Status> sync() override {
    return disk_.submit_operation<Status>(
        0, [self = shared_from_this(), point = image_->start_sync()] {
          return self->apply_sync(point);
        });
  }

  Task<Status> allocate(uint64_t size) override {
    return disk_.submit_operation<Status>(0, [size, self = shared_from_this()] {
      LDFS_RETURN_IF_ERROR(self->disk_.check_space(*self->image_, size));
      self->image_->extend(size);
      return OkStatus();
    });
  }

  Task<Status> truncate(uint64_t size) override {
    return disk_.submit_operation<Status>(0, [size, self = shared_from_this()] {
      self->image_->truncate(size);
      return OkStatus();
    });
  }

 private:
  StatusOr<Buffer> apply_read(uint64_t offset, size_t length) {
    ++disk_.statistics_.read_count;
    disk_.statistics_.read_bytes += length;
    const double error_probability = image_->has_bad_block({offset, offset + length})
                                         ? 1
                                         : disk_.options_.read_error_probability;
    LDFS_RETURN_IF_ERROR(disk_.inject_error(error_probability, "read"));
    return image_->read(offset, length);
  }

  Status apply_write(uint64_t offset, std::string_view data, Durability durability) {
    ++disk_.statistics_.write_count;
    disk_.statistics_.written_bytes += data.size();
    LDFS_RETURN_IF_ERROR(disk_.check_space(*image_, offset + data.size()));
    Status status = disk_.inject_error(disk_.options_.write_error_probability, "write");
    if (status.ok() && durability == Durability::kSynced) {
      status = disk_.inject_error(disk_.options_.sync_error_probability, "sync");
    }
    if (status.ok() && !disk_.is_abandoning_) {
      image_->write(offset, data, durability);
    } else if (status.ok() || disk_.random_.draw_bool()) {
      image_->write(offset, data, Durability::kUnsynced);
    }
    return status;
  }

  Status apply_sync(const FileImage::SyncPoint& point) {
    ++disk_.statistics_.sync_count;
    Status status = disk_.inject_error(disk_.options_.sync_error_probability, "sync");
    if (status.ok()) {
      image_->finish_sync(point);
    } else {
      image_->lose_unsynced_data(disk_.random_, 0.5);
    }
    return status;
  }

  SimulatedDisk& disk_;
  std::shared_ptr<FileImage> image_;
};

Task<StatusOr<std::shared_ptr<File>>> SimulatedDisk::open_file(std::string name, OpenMode mode) {
  using Result = StatusOr<std::shared_ptr<File>>;
  return submit_operation<Result>(0, [this, name = std::move(name), mode]() -> Result {
    if (!files_.contains(name)) {
      if (mode == OpenMode::kExisting) return make_error(ENOENT, "file {:?} does not exist", name);
      change_directory({.new_name = name, .image = std::make_shared<FileImage>()});
    }
    return std::make_shared<OpenFile>(*this, files_.at(name));
  });
}

Task<Status> SimulatedDisk::remove_file(std::string name) {
  return rename_file(std::move(name), "");
}

Task<Status> SimulatedDisk::rename_file(std::string old_name, std::string new_name) {
  return submit_operation<Status>(0, [this, old_name, new_name] {
    if (!files_.contains(old_name)) return make_error(ENOENT, "file {:?} does not exist", old_name);
    change_directory({old_name, new_name, files_.at(old_name)});
    return OkStatus();
  });
}

Task<Status> SimulatedDisk::sync_directory() {
  return submit_operation<Status>(0, [this, end_sequence = next_sequence_] {
    ++statistics_.sync_count;
    LDFS_RETURN_IF_ERROR(inject_error(options_.sync_error_probability, "directory sync"));
    while (!unsynced_changes_.empty() && unsynced_changes_.begin()->first < end_sequence) {
      unsynced_changes_.extract(unsynced_changes_.begin()).mapped().apply_to(durable_files_);
    }
    return OkStatus();
  });
}

Task<StatusOr<std::vector<FileEntry>>> SimulatedDisk::list_files() {
  return submit_operation<StatusOr<std::vector<FileEntry>>>(0, [this] {
    std::vector<FileEntry> entries;
    for (const auto& [name, image] : files_) entries.push_back({name, image->get_size()});
    return entries;
  });
}

Task<StatusOr<uint64_t>> SimulatedDisk::get_free_bytes() {
  return submit_operation<StatusOr<uint64_t>>(
      0, [this] { return options_.capacity - std::min(options_.capacity, get_used_bytes()); });
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, image] : files_) used_bytes += image->get_size();
  return used_bytes;
}

void SimulatedDisk::delete_file(const std::string& name) {
  const DirectoryChange removal{.old_name = name, .image = files_.at(name)};
  removal.apply_to(durable_files_);
  change_directory(removal);
}

DiskSnapshot SimulatedDisk::take_snapshot() const {
  DiskSnapshot snapshot;
  for (const auto& [name, image] : files_) snapshot.emplace(name, *image);
  return snapshot;
}

void SimulatedDisk::restore_snapshot(const DiskSnapshot& snapshot) {
  pending_operations_.clear();
  unsynced_changes_.clear();
  files_.clear();
  for (const auto& [name, image] : snapshot) {
    files_[name] = std::make_shared<FileImage>(image);
    files_[name]->finish_sync(image.start_sync());
  }
  durable_files_ = files_;
}

void SimulatedDisk::abandon_operations() {
  is_abandoning_ = true;
  for (auto& [sequence, operation] : std::exchange(pending_operations_, {})) {
    if (random_.draw_bool(0.7)) operation();
  }
  is_abandoning_ = false;
  busy_until_ = events_.now();
}

void SimulatedDisk::lose_power() {
  abandon_operations();
  const double keep_probability =
      options_.keep_probability.value_or(random_.draw_choice({0.0, 0.5, 0.9}));
  for (const auto& [sequence, change] : std::exchange(unsynced_changes_, {})) {
    if (random_.draw_bool(keep_probability)) change.apply_to(durable_files_);
  }
  files_ = durable_files_;
  for (const auto& [name, image] : files_) image->lose_unsynced_data(random_, keep_probability);
}

void SimulatedDisk::DirectoryChange::apply_to(Directory& directory) const {
  // If an earlier rename was undone, the file has a name other than `old_name`.
  if (!old_name.empty()) {
    std::erase_if(directory, [this](const auto& entry) { return entry.second == image; });
  }
  if (!new_name.empty()) directory[new_name] = image;
}

Duration SimulatedDisk::draw_latency(size_t byte_count) {
  const Duration transfer_time(byte_count * std::nano::den / options_.bytes_per_second);
  busy_until_ = std::max(busy_until_, events_.now()) + transfer_time;
  return busy_until_ - events_.now() +
         random_.draw_duration(options_.min_latency,
                               std::max(options_.min_latency, options_.max_latency));
}

Status SimulatedDisk::inject_error(double probability, std::string_view operation_name) {
  if (!random_.draw_bool(probability)) return OkStatus();
  ++statistics_.injected_error_count;
  return make_error(options_.error_number.value_or(random_.draw_element(kBlockLayerErrors)),
                    "{}: {}", operation_name, kInjectedErrorText);
}

Status SimulatedDisk::check_space(const FileImage& image, uint64_t new_size) const {
  if (new_size > image.get_size() &&
      get_used_bytes() + new_size - image.get_size() > options_.capacity) {
    return make_error(options_.no_space_error_number, "capacity={} is exhausted: {}",
                      options_.capacity, kInjectedErrorText);
  }
  return OkStatus();
}

void SimulatedDisk::change_directory(DirectoryChange change) {
  change.apply_to(files_);
  unsynced_changes_.emplace(next_sequence_++, std::move(change));
}

}  // namespace ldfs
