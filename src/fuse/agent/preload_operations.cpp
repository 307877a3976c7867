#include "fuse/agent/preload_operations.h"

#include <array>
#include <bit>
#include <cstring>
#include <string>
#include <utility>

#include "client/deferred_copy.h"
#include "common/log.h"
#include "fuse/operations/split_writes.h"

namespace ldfs {
namespace {

static_assert(preload::kSlotSize >= kMaxStripeSize);

// Identifies a command whatever the size of its argument.
constexpr unsigned remove_size(unsigned command) { return command & ~unsigned{IOCSIZE_MASK}; }

// The argument of an ioctl, whose struct can have more or fewer fields than this release's.
class IoctlArgument {
 public:
  IoctlArgument(FuseRequest& request, unsigned command, std::string input)
      : request_(request), output_size_(_IOC_SIZE(command)), input_(std::move(input)) {}

  template <typename Struct>
  Struct read_input() const {
    std::array<char, sizeof(Struct)> bytes{};
    input_.copy(bytes.data(), bytes.size());
    return std::bit_cast<Struct>(bytes);
  }

  Status send_reply(const auto& output, size_t result = 0) const {
    std::string bytes(reinterpret_cast<const char*>(&output), sizeof(output));
    bytes.resize(output_size_);
    request_.reply_ioctl(result, Buffer::copy_from(bytes));
    return OkStatus();
  }

  template <typename Struct>
  Status send_result(const StatusOr<Struct>& output) const {
    return output.ok() ? send_reply(*output) : output.status();
  }

 private:
  FuseRequest& request_;
  size_t output_size_;
  std::string input_;
};

StatusOr<std::shared_ptr<PreloadRegion>> find_region(FileSystem& file_system, const OpenFile& file,
                                                     const auto& message) {
  std::shared_ptr<PreloadRegion> region =
      file_system.get_preload_regions().find_region(message.token);
  if (!region) return make_error(ENXIO, "unknown region token");
  if (message.slot_index >= preload::kSlotCount || message.operation > preload::Operation::kWrite) {
    return make_error(EINVAL, "invalid slot_index or operation");
  }
  if (message.inode != file.get_capability().layout.inode) {
    return make_error(EXDEV, "the descriptor no longer refers to inode {}", message.inode);
  }
  return region;
}

Task<StatusOr<preload::WindowMessage>> serve_window_step(FileSystem& file_system,
                                                         FuseRequest& request,
                                                         std::shared_ptr<OpenFile> file,
                                                         preload::WindowStep step) {
  const auto region = find_region(file_system, *file, step);
  LDFS_CO_RETURN_IF_ERROR(region.status());
  request.watch_blocked_signals((*region)->get_control(step.slot_index).deferred_signals);
  PreloadWindow& window = (*region)->get_window(step.slot_index);
  const StatusOr<preload::WindowProgress> progress =
      co_await window.advance(request, file_system.get_kernel_cache(), std::move(file), step);
  LDFS_CO_RETURN_IF_ERROR(progress.status());
  co_return preload::WindowMessage{.progress = *progress};
}

// Returns null unless `transfer` is one of several parts of a write.
std::shared_ptr<CallStart> find_call_start(PreloadRegion& region, const OpenFile& file,
                                           const preload::Transfer& transfer) {
  const bool is_part = transfer.operation == preload::Operation::kWrite &&
                       region.get_control(transfer.slot_index).is_split_call != 0;
  return is_part ? region.get_window(transfer.slot_index).get_call_start(file) : nullptr;
}

Task<Status> serve_list(FileSystem& file_system, FuseRequest& request, PreloadRegion& region,
                        OpenFile& file, const preload::Transfer& transfer) {
  const StatusOr<PreloadList> list = parse_preload_list(
      {region.get_slot(transfer.slot_index), preload::kSlotSize}, transfer.range_count);
  LDFS_CO_RETURN_IF_ERROR(list.status());
  const std::shared_ptr<CallStart> start = find_call_start(region, file, transfer);
  const StatusOr<PreloadListResult> result = co_await run_preload_list(
      file, transfer.operation, *list,
      {.is_caller_alive = [&request] { return request.is_caller_alive(); },
       .call_start = start.get()});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  if (result->written_end_offset > 0) {
    co_await file_system.get_kernel_cache().raise_size(file.get_capability().layout.inode,
                                                       result->written_end_offset);
  }
  request.reply_ioctl(result->byte_count);
  co_return OkStatus();
}

// A call that exceeds the slot is cut at a stripe boundary.
std::span<char> get_transfer_bytes(const PreloadRegion& region, const OpenFile& file,
                                   const preload::Transfer& transfer) {
  const uint32_t stripe_size = file.get_capability().layout.stripe_size;
  return {region.get_slot(transfer.slot_index),
          transfer.remaining_length <= preload::kSlotSize
              ? transfer.remaining_length
              : preload::kSlotSize - (transfer.offset + preload::kSlotSize) % stripe_size};
}

size_t encode_result(const preload::Transfer& transfer, size_t length, size_t count) {
  const bool is_incomplete = count == length && length < transfer.remaining_length;
  return is_incomplete ? count | preload::kIsIncomplete : count;
}

// The loop that replies also verifies and copies the data, which saves two thread handovers.
Task<Status> serve_range_read(FuseRequest& request, const PreloadRegion& region, OpenFile& file,
                              const preload::Transfer& transfer) {
  const std::span<char> bytes = get_transfer_bytes(region, file, transfer);
  std::vector<DeferredCopy> copies;
  const bool may_defer = (transfer.flags & preload::kMayDeferVerification) != 0;
  const StatusOr<size_t> count =
      co_await file.read(bytes, transfer.offset, may_defer ? &copies : nullptr);
  LDFS_CO_RETURN_IF_ERROR(count.status());
  request.reply_ioctl_after(
      encode_result(transfer, bytes.size(), *count),
      [copies = std::move(copies), memory = region.get_memory()] {
        return std::ranges::all_of(copies, &DeferredCopy::verify_and_copy) ? 0 : EBADMSG;
      });
  co_return OkStatus();
}

Task<Status> serve_range_write(FileSystem& file_system, FuseRequest& request, PreloadRegion& region,
                               OpenFile& file, const preload::Transfer& transfer) {
  const std::span<char> bytes = get_transfer_bytes(region, file, transfer);
  const std::string_view data(bytes.data(), bytes.size());
  const auto is_caller_alive = [&request] { return request.is_caller_alive(); };
  StatusOr<uint64_t> end_offset = transfer.offset + data.size();
  if (transfer.offset >= preload::kAppendOffset) {
    request.mark_as_unrepeatable();
    end_offset = co_await file.append(data, is_caller_alive);
    LDFS_CO_RETURN_IF_ERROR(end_offset.status());
  } else {
    const std::shared_ptr<CallStart> start = find_call_start(region, file, transfer);
    IoOptions options{.is_caller_alive = is_caller_alive, .call_start = start.get()};
    if ((transfer.flags & preload::kHasChecksum) != 0) options.checksum = transfer.checksum;
    LDFS_CO_RETURN_IF_ERROR(co_await file.write(data, transfer.offset, std::move(options)));
  }
  region.get_control(transfer.slot_index).written_end_offset = *end_offset;
  if (!data.empty()) {
    co_await file_system.get_kernel_cache().raise_size(file.get_capability().layout.inode,
                                                       *end_offset);
  }
  request.reply_ioctl(encode_result(transfer, data.size(), data.size()));
  co_return OkStatus();
}

Task<Status> serve_transfer(FileSystem& file_system, FuseRequest& request, PreloadRegion& region,
                            OpenFile& file, const preload::Transfer& transfer) {
  request.watch_blocked_signals(region.get_control(transfer.slot_index).deferred_signals);
  if (transfer.range_count > 0) {
    return serve_list(file_system, request, region, file, transfer);
  }
  return transfer.operation == preload::Operation::kRead
             ? serve_range_read(request, region, file, transfer)
             : serve_range_write(file_system, request, region, file, transfer);
}

StatusOr<preload::OpenGrant> issue_open_grant(FileSystem& file_system, FuseRequest& request,
                                              const OpenFile& file) {
  const std::optional<User> user = file_system.make_context(request).user;
  if (user && user->uid != file.get_capability().opener_uid) {
    return make_error(EPERM, "uid {} did not open this descriptor", user->uid);
  }
  const OpenInode& inode = file.get_inode();
  const OpenReply opened{.attributes = inode.attributes,
                         .capability = file.get_capability(),
                         .is_created = inode.is_created && inode.change_count == 0};
  const std::string name =
      file_system.get_open_grants().issue_grant(opened, user.value_or(User{request.get_uid()}));
  preload::OpenGrant grant{.stripe_size = opened.capability.layout.stripe_size};
  LDFS_CHECK(OpenGrants::is_grant(name) && name.size() < grant.name.size());
  std::ranges::copy(name, grant.name.begin());
  return grant;
}

Status negotiate_version(const IoctlArgument& argument) {
  const auto library = argument.read_input<preload::Greeting>();
  const preload::Greeting mount{preload::kSupportedVersions, {LDFS_VERSION}};
  const uint32_t version = preload::select_version(library.versions, mount.versions);
  if (version == 0) {
    log_warning(
        "a process gets no shared memory, because its preload library of ldfs {:?} has the "
        "protocol "
        "versions {} to {}, and this mount {} to {}: install the client of ldfs {} for that "
        "process",
        std::string_view(library.release.data(),
                         strnlen(library.release.data(), library.release.size())),
        library.versions.min_version, library.versions.max_version, mount.versions.min_version,
        mount.versions.max_version, LDFS_VERSION);
  }
  return argument.send_reply(mount, version);
}

}  // namespace

Task<Status> serve_ioctl(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                         unsigned command, std::string input) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(handle);
  const pid_t thread_id = request.get_thread_id();
  PreloadRegions& regions = file_system.get_preload_regions();
  const IoctlArgument argument(request, command, std::move(input));
  file->add_process_locks(thread_id);
  switch (remove_size(command)) {
    case remove_size(preload::kTransfer): {
      const auto transfer = argument.read_input<preload::Transfer>();
      const auto region = find_region(file_system, *file, transfer);
      LDFS_CO_RETURN_IF_ERROR(region.status());
      co_return co_await serve_transfer(file_system, request, **region, *file, transfer);
    }
    case remove_size(preload::kAdvanceWindow):
      co_return argument.send_result(co_await serve_window_step(
          file_system, request, file, argument.read_input<preload::WindowMessage>().step));
    case remove_size(preload::kAnnounceWrite): {
      const bool is_recorded = co_await record_write_announcement(
          file_system, thread_id, *file, argument.read_input<preload::WriteAnnouncement>());
      request.reply_ioctl(is_recorded ? 1 : 0);
      co_return OkStatus();
    }
    case remove_size(preload::kFinishWrite):
      co_return argument.send_result(co_await finish_announced_write(request, *file));
    case remove_size(preload::kGetOpenGrant):
      co_return argument.send_result(issue_open_grant(file_system, request, *file));
    case remove_size(preload::kTakeWriteRefusal):
      request.reply_ioctl(file->take_write_refusal(thread_id) ? 1 : 0);
      co_return OkStatus();
    case remove_size(preload::kAnnounceDuplicateClose):
      file->announce_duplicate_close(thread_id);
      request.reply_ioctl(0);
      co_return OkStatus();
    case remove_size(preload::kGetReadFailure):
      co_return argument.send_reply(file->get_read_failure(thread_id));
    case remove_size(preload::kNegotiate):
      co_return negotiate_version(argument);
    case remove_size(preload::kAttach):
      LDFS_CO_RETURN_IF_ERROR(
          regions.attach_offered_region(thread_id, argument.read_input<preload::RegionOffer>()));
      request.reply_ioctl(0);
      co_return OkStatus();
    case remove_size(preload::kGetEndpoint):
      co_return argument.send_result(regions.open_endpoint());
    default:
      co_return make_error(ENOTTY, "unknown ioctl {:#x}", command);
  }
}

}  // namespace ldfs
