#include "fuse/preload_operations.h"

#include <cstring>

namespace ldfs {
namespace {

static_assert(preload::kSlotSize >= kMaxStripeSize);

void reply_struct(FuseRequest& request, const auto& output) {
  request.reply_ioctl(0,
                      Buffer::copy_from({reinterpret_cast<const char*>(&output), sizeof(output)}));
}

StatusOr<std::shared_ptr<PreloadRegion>> find_region(FileSystem& file_system, const auto& message) {
  std::shared_ptr<PreloadRegion> region =
      file_system.get_preload_regions().find_region(message.token);
  if (!region) return make_error(ENXIO, "unknown region token");
  if (message.slot_index >= preload::kSlotCount || message.operation > preload::Operation::kWrite) {
    return make_error(EINVAL, "invalid slot_index or operation");
  }
  return region;
}

Task<Status> serve_window_step(FileSystem& file_system, FuseRequest& request,
                               std::shared_ptr<OpenFile> file, preload::WindowStep step) {
  const auto region = find_region(file_system, step);
  LDFS_CO_RETURN_IF_ERROR(region.status());
  PreloadWindow& window = (*region)->get_window(step.slot_index);
  const StatusOr<preload::WindowProgress> progress =
      co_await window.advance(request, file_system.get_kernel_cache(), std::move(file), step);
  LDFS_CO_RETURN_IF_ERROR(progress.status());
  reply_struct(request, preload::WindowMessage{.progress = *progress});
  co_return OkStatus();
}

Task<Status> serve_list(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                        const preload::Transfer& transfer, char* slot) {
  const StatusOr<PreloadList> list =
      parse_preload_list({slot, preload::kSlotSize}, transfer.range_count);
  LDFS_CO_RETURN_IF_ERROR(list.status());
  const StatusOr<PreloadListResult> result = co_await run_preload_list(
      file, transfer.operation, *list,
      {.is_caller_alive = [&request] { return request.is_caller_alive(); }});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  if (result->written_end_offset > 0) {
    co_await file_system.get_kernel_cache().raise_size(file.get_capability().layout.inode,
                                                       result->written_end_offset);
  }
  request.reply_ioctl(result->byte_count);
  co_return OkStatus();
}

Task<Status> serve_transfer(FileSystem& file_system, FuseRequest& request,
                            std::shared_ptr<OpenFile> file, preload::Transfer transfer) {
  const auto& [token, offset, remaining_length, slot_index, operation, range_count] = transfer;
  const auto region = find_region(file_system, transfer);
  LDFS_CO_RETURN_IF_ERROR(region.status());
  char* const slot = (*region)->get_slot(slot_index);
  if (range_count > 0) co_return co_await serve_list(file_system, request, *file, transfer, slot);
  const FileLayout& layout = file->get_capability().layout;
  const size_t length =
      remaining_length <= preload::kSlotSize
          ? remaining_length
          : preload::kSlotSize - (offset + preload::kSlotSize) % layout.stripe_size;

  const auto is_caller_alive = [&request] { return request.is_caller_alive(); };
  StatusOr<size_t> count = length;
  if (operation == preload::Operation::kRead) {
    count = co_await file->read({slot, length}, offset);
    LDFS_CO_RETURN_IF_ERROR(count.status());
  } else if (offset >= preload::kAppendOffset) {
    const StatusOr<uint64_t> end_offset = co_await file->append({slot, length}, is_caller_alive);
    LDFS_CO_RETURN_IF_ERROR(end_offset.status());
    std::memcpy(slot, &*end_offset, sizeof(*end_offset));
    if (length > 0) co_await file_system.get_kernel_cache().raise_size(layout.inode, *end_offset);
  } else {
    LDFS_CO_RETURN_IF_ERROR(co_await file->write({slot, length}, offset, is_caller_alive));
    if (length > 0)
      co_await file_system.get_kernel_cache().raise_size(layout.inode, offset + length);
  }
  const bool is_incomplete = *count == length && length < remaining_length;
  request.reply_ioctl(is_incomplete ? length | preload::kIsIncomplete : *count);
  co_return OkStatus();
}

Status reply_open_grant(FileSystem& file_system, FuseRequest& request, const OpenFile& file) {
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
  reply_struct(request, grant);
  return OkStatus();
}

}  // namespace

Task<Status> serve_ioctl(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                         unsigned command, std::string input) {
  if (command == preload::kTransfer && input.size() == sizeof(preload::Transfer)) {
    preload::Transfer transfer;
    std::memcpy(&transfer, input.data(), sizeof(transfer));
    co_return co_await serve_transfer(file_system, request, file_system.get_file(handle), transfer);
  }
  if (command == preload::kAdvanceWindow && input.size() == sizeof(preload::WindowMessage)) {
    preload::WindowMessage message;
    std::memcpy(&message, input.data(), sizeof(message));
    co_return co_await serve_window_step(file_system, request, file_system.get_file(handle),
                                         message.step);
  }
  if (command == preload::kGetOpenGrant) {
    co_return reply_open_grant(file_system, request, *file_system.get_file(handle));
  }
  if (command == preload::kGetReadFailure) {
    reply_struct(request, file_system.get_file(handle)->get_read_failure(request.get_thread_id()));
    co_return OkStatus();
  }
  if (command != preload::kGetEndpoint)
    co_return make_error(ENOTTY, "unknown ioctl {:#x}", command);
  const StatusOr<preload::Endpoint> endpoint = file_system.get_preload_regions().open_endpoint();
  LDFS_CO_RETURN_IF_ERROR(endpoint.status());
  reply_struct(request, *endpoint);
  co_return OkStatus();
}

}  // namespace ldfs
