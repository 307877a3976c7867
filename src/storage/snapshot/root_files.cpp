#include "storage/snapshot/root_files.h"

#include "common/codec.h"
#include "common/log.h"
#include "common/probe.h"

namespace ldfs::storage {
namespace {

constexpr std::array<char, 8> kMagic = {'l', 'd', 'f', 's', 'd', 'i', 's', 'k'};

// The version is not the CRC's seed: equal flips in the seed and the first bytes would cancel.
uint32_t compute_envelope_checksum(uint32_t format_version, std::string_view body) {
  return compute_crc32c(body, compute_crc32c(encode(format_version)));
}

// The same in every format version, so that an unknown version is distinct from corruption.
struct Envelope {
  std::array<char, 8> magic{};
  uint32_t format_version = 0;
  uint32_t checksum = 0;  // Of `format_version` and `body`.
  Buffer body;

  bool is_valid() const {
    return magic == kMagic && checksum == compute_envelope_checksum(format_version, body.view());
  }
};

Status check_identity(const DiskIdentity& identity, const StoreOptions& options) {
  if (identity.cluster_id != options.cluster_id) {
    return make_error(EINVAL, "the data directory belongs to another cluster: {:016x}, not {:016x}",
                      identity.cluster_id, options.cluster_id);
  }
  if (identity.server_name != options.server_name) {
    return make_error(EINVAL, "the data directory belongs to another server: {:?}, not {:?}",
                      identity.server_name, options.server_name);
  }
  return OkStatus();
}

Status check_format_version(std::string_view name, const Envelope& envelope) {
  if (envelope.format_version >= kMinFormatVersion && envelope.format_version <= kFormatVersion) {
    return OkStatus();
  }
  return make_error(ENOTSUP,
                    "{} has disk format version {}; this program supports versions {} to {}", name,
                    envelope.format_version, kMinFormatVersion, kFormatVersion);
}

}  // namespace

StatusOr<bool> check_root_file(std::string_view name, const Buffer& bytes,
                               const StoreOptions& options) {
  Envelope envelope;
  if (!Decoder(bytes).read(envelope)) return false;
  LDFS_RETURN_IF_ERROR(check_format_version(name, envelope));
  DiskIdentity identity;  // A snapshot starts with it too.
  if (!Decoder(envelope.body).read(identity)) return false;
  LDFS_RETURN_IF_ERROR(check_identity(identity, options));
  return true;
}

Buffer encode_envelope(std::string_view body, uint32_t format_version) {
  const std::string bytes =
      encode(Envelope{kMagic, format_version, compute_envelope_checksum(format_version, body),
                      Buffer::copy_from(body)});
  Buffer buffer = Buffer::allocate_aligned(round_up_to_block(bytes.size()));
  std::fill(std::copy_n(bytes.data(), bytes.size(), buffer.data()), buffer.data() + buffer.size(),
            0);
  return buffer;
}

bool starts_with_envelope(std::string_view bytes) {
  return bytes.starts_with(std::string_view(kMagic.data(), kMagic.size()));
}

RootFiles::RootFiles(Clock& clock, Disk& disk) : clock_(clock), disk_(disk), mutex_(clock, 1) {
  for (size_t index = 0; index < copies_.size(); ++index) {
    copies_.at(index).name = kSnapshotFileNames.at(index);
  }
}

Task<StatusOr<std::optional<StoreSnapshot>>> RootFiles::read_snapshot(
    std::vector<FileEntry> listing, StoreOptions options) {
  std::vector<Task<Status>> reads;
  reads.push_back(read_file(identity_, listing));
  for (RootFile& copy : copies_) reads.push_back(read_file(copy, listing));
  LDFS_CO_RETURN_IF_ERROR(co_await run_concurrently(clock_, std::move(reads)));

  const StatusOr<DiskIdentity> identity = decode<DiskIdentity>(identity_.body);
  if (identity.ok()) LDFS_CO_RETURN_IF_ERROR(check_identity(*identity, options));
  std::optional<StoreSnapshot> newest;
  Status read_error = identity_.read_error;
  for (RootFile& copy : copies_) {
    read_error.Update(copy.read_error);
    if (copy.body.empty()) continue;
    if (copy.format_version < 5) {  // It lacks the last fields.
      std::string body(copy.body.view());
      if (copy.format_version < 3) body += encode(false);
      body += encode(std::vector<ClockReading>()) + encode(std::vector<PackedRecordTimes>());
      copy.body = Buffer::copy_from(body);
    }
    StatusOr<StoreSnapshot> snapshot = decode<StoreSnapshot>(copy.body);
    // With a valid checksum this is a program error, which must not cause the disk to be formatted.
    LDFS_CO_RETURN_IF_ERROR(add_context(snapshot.status(), copy.name));
    LDFS_CO_RETURN_IF_ERROR(check_identity(snapshot->identity, options));
    if (!newest || snapshot->generation > newest->generation) newest = *std::move(snapshot);
  }
  // A read error may be transient, so it never causes the disk to be formatted.
  if (!newest) LDFS_CO_RETURN_IF_ERROR(read_error);
  if (!newest && identity.ok()) {
    log_error("disk {:016x} has no valid snapshot; formatting it as a new disk", identity->disk_id);
  }
  co_return newest;
}

Task<Status> RootFiles::repair_files(Disk& checked_disk, DiskHealth& health,
                                     const StoreSnapshot& snapshot, uint64_t snapshot_file_bytes) {
  checked_disk_ = &checked_disk;
  min_copy_bytes_ = snapshot_file_bytes;
  const std::string snapshot_body = encode(snapshot);
  const std::string identity_body = encode(snapshot.identity);
  snapshot_envelope_ = encode_envelope(snapshot_body);
  identity_envelope_ = encode_envelope(identity_body);
  std::vector<Task<Status>> syncs;
  std::vector<Task<Status>> rewrites;
  const auto plan_repair = [&](RootFile& root, std::string_view body, uint64_t file_bytes) {
    if (std::exchange(root.body, {}).view() == body) {
      syncs.push_back(sync_file(root));
    } else {
      rewrites.push_back(rewrite_file(health, root, body, file_bytes));
    }
  };
  for (RootFile& copy : copies_) plan_repair(copy, snapshot_body, snapshot_file_bytes);
  plan_repair(identity_, identity_body, kBlockSize);
  if (!syncs.empty() && !rewrites.empty()) hit_probe<"storage.root_file_repaired">();

  // The valid copies become durable before any other is overwritten.
  LDFS_CO_RETURN_IF_ERROR(co_await run_concurrently(clock_, std::move(syncs)));
  LDFS_CO_RETURN_IF_ERROR(co_await run_concurrently(clock_, std::move(rewrites)));
  LDFS_CO_RETURN_IF_ERROR(co_await checked_disk.sync_directory());

  // From here on an older program refuses the directory, before it has anything of the new format.
  if (std::ranges::min(copies_, {}, &RootFile::format_version).format_version < kFormatVersion) {
    LDFS_CO_RETURN_IF_ERROR(co_await write_snapshot(health, snapshot_envelope_));
  }
  if (identity_.format_version == kFormatVersion) co_return OkStatus();
  co_return co_await rewrite_file(health, identity_, identity_body, kBlockSize);
}

Task<Status> RootFiles::write_snapshot(DiskHealth& health, Buffer envelope) {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  snapshot_envelope_ = envelope;
  for (size_t first = 0; first < copies_.size(); first += 2) {
    std::vector<Task<Status>> writes;
    writes.push_back(health.write_durably(copies_.at(first).file, 0, {envelope}));
    writes.push_back(health.write_durably(copies_.at(first + 1).file, 0, {envelope}));
    LDFS_CO_RETURN_IF_ERROR(co_await run_concurrently(clock_, std::move(writes)));
  }
  const uint64_t needed_bytes = std::max(envelope.size(), min_copy_bytes_);
  max_file_bytes_ = std::max(max_file_bytes_, needed_bytes);
  if (max_file_bytes_ <= 4 * needed_bytes) co_return OkStatus();
  max_file_bytes_ = 2 * needed_bytes;
  // A failure only keeps unused space.
  for (RootFile& copy : copies_) (co_await copy.file->truncate(max_file_bytes_)).IgnoreError();
  co_return OkStatus();
}

Task<StatusOr<uint64_t>> RootFiles::verify_files() {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  uint64_t damaged_bytes = 0;
  for (RootFile& copy : copies_) {
    LDFS_CO_RETURN_IF_ERROR(co_await verify_file(copy, snapshot_envelope_, damaged_bytes));
  }
  LDFS_CO_RETURN_IF_ERROR(co_await verify_file(identity_, identity_envelope_, damaged_bytes));
  co_return damaged_bytes;
}

Task<Status> RootFiles::verify_file(RootFile& root, Buffer envelope, uint64_t& damaged_bytes) {
  LDFS_CO_RETURN_IF_ERROR(co_await open_file(root));
  const std::shared_ptr<File> file = root.file;
  const StatusOr<Buffer> bytes = co_await file->read(0, envelope.size());
  if (!bytes.ok() || *bytes == envelope) co_return bytes.status();
  log_warning("{} is damaged; rewriting it", root.name);
  damaged_bytes += envelope.size();
  LDFS_CO_RETURN_IF_ERROR(co_await file->write(0, envelope, Durability::kSynced));
  co_return co_await checked_disk_->sync_directory();
}

Task<Status> RootFiles::probe_write() {
  return identity_.file->write(0, identity_envelope_, Durability::kSynced);
}

Task<Status> RootFiles::read_file(RootFile& root, const std::vector<FileEntry>& listing) {
  const auto entry = std::ranges::find(listing, root.name, &FileEntry::name);
  if (entry == listing.end() || entry->size == 0) co_return OkStatus();
  max_file_bytes_ = std::max(max_file_bytes_, entry->size);
  auto file = co_await disk_.open_file(root.name, OpenMode::kExisting);
  if (!file.ok()) co_return file.status();
  const StatusOr<Buffer> bytes =
      co_await (*file)->read(0, round_up_to_block(std::min(entry->size, kGiB)));
  root.read_error = bytes.status();
  Envelope envelope;
  if (!bytes.ok() || !Decoder(*bytes).read(envelope)) co_return OkStatus();
  LDFS_CO_RETURN_IF_ERROR(check_format_version(root.name, envelope));
  root.body = envelope.body;
  root.format_version = envelope.format_version;
  co_return OkStatus();
}

Task<Status> RootFiles::open_file(RootFile& root) {
  auto file = co_await checked_disk_->open_file(root.name, OpenMode::kCreateIfMissing);
  if (file.ok()) root.file = *file;
  co_return file.status();
}

Task<Status> RootFiles::sync_file(RootFile& root) {
  LDFS_CO_RETURN_IF_ERROR(co_await open_file(root));
  co_return co_await root.file->sync();
}

Task<Status> RootFiles::rewrite_file(DiskHealth& health, RootFile& root, std::string_view body,
                                     uint64_t file_bytes) {
  LDFS_CO_RETURN_IF_ERROR(co_await open_file(root));
  LDFS_CO_RETURN_IF_ERROR(co_await root.file->allocate(file_bytes));
  co_return co_await health.write_durably(root.file, 0, {encode_envelope(body)});
}

}  // namespace ldfs::storage
