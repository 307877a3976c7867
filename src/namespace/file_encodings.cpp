#include "namespace/file_encodings.h"

#include <unistd.h>

#include "common/probe.h"
#include "namespace/deletion_record.h"
#include "namespace/request_executor.h"
#include "namespace/usage/accounts.h"

namespace ldfs {
namespace {

// Holds a generation that is above those of the records that a recovery may have lost.
constexpr const char* kSkippedGenerationKey = "Mencodings";
constexpr uint32_t kGenerationsPerRecovery = 1024;
constexpr size_t kNumbersPerShadow = 4;

StatusOr<FileEncoding> decode_encoding(const std::string& key, std::string_view value,
                                       Revision revision) {
  const StatusOr<EncodingRecord> record = decode_record<EncodingRecord>(key, value);
  LDFS_RETURN_IF_ERROR(record.status());
  const NumberList& numbers = record->shadows;
  if (numbers.size() % kNumbersPerShadow != 0 ||
      (record->is_clean && numbers.size() != kNumbersPerShadow)) {
    return make_error(EIO, "namespace key {:?} has an invalid list of shadows", key);
  }
  FileEncoding encoding{record->generation, record->has_writer, record->is_clean,
                        record->open_time};
  for (size_t index = 0; index < numbers.size(); index += kNumbersPerShadow) {
    encoding.shadows.push_back(
        {{static_cast<uint32_t>(numbers[index]), static_cast<uint32_t>(numbers[index + 1])},
         numbers[index + 2],
         numbers[index + 3] != 0});
  }
  encoding.revision = revision;
  return encoding;
}

StatusOr<FileLayout> read_encoded_layout(const NamespaceView& view, InodeId inode) {
  const auto record = read_record<InodeRecord>(view, make_key(KeyKind::kInode, inode));
  LDFS_RETURN_IF_ERROR(record.status());
  if (!record->exists()) return make_error(EIO, "encoded inode {} has no record", inode);
  return record->value.attributes.layout;
}

void write_encoding(NamespaceView& view, InodeId inode, const FileEncoding& encoding) {
  EncodingRecord record{encoding.generation, encoding.has_writer, encoding.is_clean,
                        encoding.open_time};
  for (const auto& [reference, file_size, is_complete] : encoding.shadows) {
    record.shadows.insert(record.shadows.end(), {reference.generation, reference.data_cell_count,
                                                 file_size, is_complete ? 1U : 0U});
  }
  view.put_key(make_key(KeyKind::kEncoding, inode), encode_record(record));
}

// As write_encoding(), after a change of the set of shadows. An error discards all writes of
// `view`.
Status write_and_charge_encoding(NamespaceView& view, InodeId inode, const FileEncoding& encoding,
                                 QuotaCheck check = QuotaCheck::kSkip) {
  write_encoding(view, inode, encoding);
  AccountUpdate accounts(view);
  Status status = accounts.set_group_bytes(inode, {});
  if (status.ok() && check == QuotaCheck::kEnforce) status = accounts.check_limits();
  if (status.ok()) status = accounts.write_changes();
  if (!status.ok()) view.discard_writes();
  return status;
}

void erase_shadows(NamespaceView& view, InodeId inode, FileEncoding& encoding,
                   absl::FunctionRef<bool(const FileShadow&)> predicate) {
  std::erase_if(encoding.shadows, [&](const FileShadow& shadow) {
    if (!predicate(shadow)) return false;
    hit_probe<"namespace.shadow_deleted">();
    add_deletion_record(view, make_shadow_inode(inode, shadow.reference.generation));
    return true;
  });
}

StatusOr<uint32_t> read_skipped_generation(const NamespaceView& view) {
  const auto record = read_record<NumberRecord>(view, kSkippedGenerationKey);
  LDFS_RETURN_IF_ERROR(record.status());
  return static_cast<uint32_t>(record->value.number);
}

// Returns the encoding if its last shadow has `generation`, and no writer has followed it.
StatusOr<FileEncoding> read_running_encoding(const NamespaceView& view, InodeId inode,
                                             uint32_t generation) {
  StatusOr<FileEncoding> encoding = read_file_encoding(view, inode);
  LDFS_RETURN_IF_ERROR(encoding.status());
  if (encoding->revision == 0) return make_error(ENOENT, "inode {} is deleted", inode);
  if (encoding->generation != generation || encoding->shadows.empty() ||
      encoding->shadows.back().reference.generation != generation) {
    return make_error(EAGAIN, "another leader has ended the encoding of inode {}", inode);
  }
  if (!encoding->has_writer) return encoding;
  hit_probe<"namespace.writer_during_encoding">();
  return make_error(EBUSY, "the file was opened for writing during its encoding");
}

}  // namespace

StatusOr<FileEncoding> read_file_encoding(const NamespaceView& view, InodeId inode) {
  const std::string key = make_key(KeyKind::kEncoding, inode);
  const StatusOr<VersionedValue> stored = view.read_key(key);
  LDFS_RETURN_IF_ERROR(stored.status());
  if (stored->revision == 0) return FileEncoding{};
  return decode_encoding(key, stored->value, stored->revision);
}

StatusOr<std::vector<EncodedFile>> list_encoded_files(const NamespaceView& view,
                                                      InodeId start_after, uint32_t limit) {
  const auto page = view.read_range(
      make_kind_range(KeyKind::kEncoding, limit, make_key(KeyKind::kEncoding, start_after)));
  LDFS_RETURN_IF_ERROR(page.status());
  std::vector<EncodedFile> files;
  for (const KeyValue& pair : *page) {
    StatusOr<FileEncoding> encoding = decode_encoding(pair.key, pair.value, pair.revision);
    LDFS_RETURN_IF_ERROR(encoding.status());
    const InodeId inode = parse_key_number(pair.key);
    const StatusOr<FileLayout> layout = read_encoded_layout(view, inode);
    LDFS_RETURN_IF_ERROR(layout.status());
    files.push_back({*layout, *std::move(encoding)});
  }
  return files;
}

StatusOr<uint64_t> read_min_usage_bytes(const NamespaceView& view, InodeId inode) {
  const StatusOr<FileEncoding> encoding = read_file_encoding(view, inode);
  LDFS_RETURN_IF_ERROR(encoding.status());
  if (encoding->shadows.empty()) return 0;
  const StatusOr<FileLayout> layout = read_encoded_layout(view, inode);
  LDFS_RETURN_IF_ERROR(layout.status());
  uint64_t byte_count = 0;
  for (const FileShadow& shadow : encoding->shadows)
    byte_count += make_shadow(*layout, shadow.reference, shadow.file_size).size / 2;
  return byte_count;
}

StatusOr<ShadowReference> begin_shadow(NamespaceView& view, InodeId inode, uint32_t min_generation,
                                       uint32_t data_cell_count, uint64_t file_size) {
  const StatusOr<VersionedValue> file = view.read_key(make_key(KeyKind::kInode, inode));
  LDFS_RETURN_IF_ERROR(file.status());
  if (file->revision == 0) return make_error(ENOENT, "inode {} is deleted", inode);
  StatusOr<FileEncoding> encoding = read_file_encoding(view, inode);
  LDFS_RETURN_IF_ERROR(encoding.status());
  if (encoding->is_clean) return make_error(EALREADY, "inode {} is clean", inode);
  const StatusOr<uint32_t> skipped_generation = read_skipped_generation(view);
  LDFS_RETURN_IF_ERROR(skipped_generation.status());
  const uint32_t generation =
      std::max({encoding->generation, min_generation, *skipped_generation}) + 1;
  if (generation >= kEncodingGenerationCount || inode >= kEncodableInodeCount) {
    return make_error(EOVERFLOW, "inode {} cannot have encoding generation {}; copy the file",
                      inode, generation);
  }
  erase_shadows(view, inode, *encoding, std::not_fn(&FileShadow::is_complete));
  encoding->generation = generation;
  encoding->has_writer = false;
  encoding->shadows.push_back({{generation, data_cell_count}, file_size});
  LDFS_RETURN_IF_ERROR(write_and_charge_encoding(view, inode, *encoding, QuotaCheck::kEnforce));
  return encoding->shadows.back().reference;
}

Status complete_shadow(NamespaceView& view, InodeId inode, uint32_t generation) {
  StatusOr<FileEncoding> encoding = read_running_encoding(view, inode, generation);
  LDFS_RETURN_IF_ERROR(encoding.status());
  encoding->shadows.back().is_complete = true;
  write_encoding(view, inode, *encoding);
  return OkStatus();
}

Status mark_file_clean(NamespaceView& view, InodeId inode, uint32_t generation) {
  StatusOr<FileEncoding> encoding = read_running_encoding(view, inode, generation);
  LDFS_RETURN_IF_ERROR(encoding.status());
  LDFS_CHECK(encoding->shadows.back().is_complete, "inode={} generation={}", inode, generation);
  erase_shadows(view, inode, *encoding, [generation](const FileShadow& shadow) {
    return shadow.reference.generation < generation;
  });
  encoding->is_clean = true;
  return write_and_charge_encoding(view, inode, *encoding);
}

Status delete_shadows(NamespaceView& view, InodeId inode, std::span<const FileShadow> shadows) {
  StatusOr<FileEncoding> encoding = read_file_encoding(view, inode);
  if (!encoding.ok() || encoding->revision == 0 || encoding->is_clean) return encoding.status();
  erase_shadows(view, inode, *encoding, [&](const FileShadow& stored) {
    return std::ranges::any_of(shadows, [&](const FileShadow& shadow) {
      return shadow.reference == stored.reference && shadow.is_complete == stored.is_complete;
    });
  });
  return write_and_charge_encoding(view, inode, *encoding);
}

StatusOr<uint32_t> record_writer(NamespaceView& view, InodeId inode, Duration now,
                                 absl::FunctionRef<Status()> check_groups) {
  StatusOr<FileEncoding> encoding = read_file_encoding(view, inode);
  LDFS_RETURN_IF_ERROR(encoding.status());
  if (encoding->revision == 0) return 0;
  if (std::exchange(encoding->is_clean, false)) {
    LDFS_RETURN_IF_ERROR(check_groups());
    hit_probe<"namespace.clean_flag_cleared">();
  }
  encoding->has_writer = true;
  encoding->open_time = now;
  write_encoding(view, inode, *encoding);
  return encoding->generation;
}

StatusOr<uint32_t> record_refused_writer(NamespaceView& view, InodeId inode, Duration now,
                                         absl::FunctionRef<Status()> check_groups) {
  const StatusOr<uint32_t> skipped_generation = read_skipped_generation(view);
  LDFS_RETURN_IF_ERROR(skipped_generation.status());
  const StatusOr<uint32_t> generation = record_writer(view, inode, now, check_groups);
  LDFS_RETURN_IF_ERROR(generation.status());
  return std::max(*generation, *skipped_generation);
}

Status remove_file_encoding(NamespaceView& view, InodeId inode) {
  std::string key = make_key(KeyKind::kEncoding, inode);
  const StatusOr<VersionedValue> stored = view.read_key(key);
  if (stored.ok() && stored->revision != 0) view.remove_key(std::move(key));
  return stored.status();
}

void repair_file_encoding(NamespaceView& view, EncodedFile file) {
  FileEncoding& encoding = file.encoding;
  encoding.generation += kGenerationsPerRecovery;
  encoding.is_clean = false;
  // The completion may be among the lost changes, so only the groups can tell that it is unused.
  for (FileShadow& shadow : encoding.shadows) shadow.is_complete = true;
  write_encoding(view, file.layout.inode, encoding);
}

void skip_encoding_generations(NamespaceView& view, uint64_t recovery_number) {
  view.put_key(kSkippedGenerationKey,
               encode_record(NumberRecord{std::min<uint64_t>(
                   recovery_number * kGenerationsPerRecovery, kEncodingGenerationCount)}));
}

StatusOr<uint32_t> RequestExecutor::record_writer(const FileLayout& layout, bool is_refused) {
  const EncodingHooks* const hooks = environment_.encodings;
  return (is_refused ? record_refused_writer : ldfs::record_writer)(
      view_, layout.inode, environment_.now,
      [&] { return hooks && hooks->check_groups ? hooks->check_groups(layout) : OkStatus(); });
}

StatusOr<EncodeFileReply> RequestExecutor::execute(const EncodeFileRequest& request) {
  const auto entry = resolver_.find_entry(request.location, /*follows_last_link=*/true);
  LDFS_RETURN_IF_ERROR(entry.status());
  LDFS_RETURN_IF_ERROR(check_entry_type(*entry, /*is_directory=*/false));
  if (!entry->attributes.is_regular_file())
    return make_error(EINVAL, "{} is no regular file", entry->describe());
  if (entry->attributes.uid != environment_.user.uid)
    LDFS_RETURN_IF_ERROR(resolver_.check_access(*entry, W_OK));
  if (!environment_.encodings->poll_job) return make_error(ENOSYS, "this manager has no encoder");
  return environment_.encodings->poll_job(entry->attributes.layout, request.job_id);
}

StatusOr<GetEncodingReply> RequestExecutor::execute(const GetEncodingRequest& request) {
  const InodeId inode = request.capability.layout.inode;
  if (!verify_capability(environment_.cluster_key, environment_.identity, request.capability))
    return make_error(EACCES, "no valid capability for inode {}", inode);
  const StatusOr<FileEncoding> encoding = read_file_encoding(view_, inode);
  LDFS_RETURN_IF_ERROR(encoding.status());
  GetEncodingReply reply{.is_clean = encoding->is_clean};
  for (const auto& [reference, file_size, is_complete] : encoding->shadows) {
    if (is_complete) std::tie(reply.shadow, reply.size) = std::pair(reference, file_size);
  }
  if (encoding->is_clean) {
    // The transaction that set the flag has stored the bytes of every group.
    const StatusOr<AccountRecord> account = read_account(view_, make_inode_account_id(inode));
    LDFS_RETURN_IF_ERROR(account.status());
    reply.data_bytes = sum_group_runs(account->group_runs);
  }
  if (environment_.encodings->get_replicas)
    reply.copy_count = environment_.encodings->get_replicas();
  return reply;
}

StatusOr<RenewCapabilityReply> RequestExecutor::execute(const RenewCapabilityRequest& request) {
  Capability capability = request.capability;
  const InodeId inode = capability.layout.inode;
  if (!capability.can_write ||
      !verify_capability(environment_.cluster_key, environment_.identity, capability)) {
    return make_error(EACCES, "no valid write capability for inode {}", inode);
  }
  LDFS_RETURN_IF_ERROR(resolver_.read_inode(inode).status());
  const StatusOr<uint32_t> generation = record_writer(capability.layout, /*is_refused=*/true);
  LDFS_RETURN_IF_ERROR(generation.status());
  capability.encoding_generation = *generation;
  capability.received_layout = {};
  return RenewCapabilityReply{
      sign_capability(environment_.cluster_key, environment_.identity, std::move(capability))};
}

}  // namespace ldfs
