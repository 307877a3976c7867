#include "fuse/preload_service.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <cstring>

#include "common/local_file.h"

namespace ldfs {
namespace {

static_assert(preload::kSlotSize >= kMaxStripeSize);

// The kernel turns every fatal signal into a pending SIGKILL for each thread.
bool has_fatal_signal(pid_t thread_id) {
  constexpr std::string_view kLabel = "\nSigPnd:";
  const std::string text = read_local_file(fmt::format("/proc/{}/status", thread_id)).value_or("");
  const size_t position = text.find(kLabel);
  if (position == std::string::npos) return false;
  const uint64_t mask = std::strtoull(&text[position + kLabel.size()], nullptr, 16);
  return (mask >> (SIGKILL - 1) & 1) != 0;
}

}  // namespace

void PreloadService::handle_ioctl(fuse_req_t request, std::shared_ptr<OpenFile> file,
                                  unsigned command, std::string_view input) {
  if (command == preload::kTransfer && input.size() == sizeof(preload::Transfer)) {
    preload::Transfer transfer;
    std::memcpy(&transfer, input.data(), sizeof(transfer));
    tasks_.spawn(serve_call(request, {transfer, std::move(file), fuse_req_ctx(request)->pid,
                                      Future<StatusOr<size_t>>(clock_)}));
  } else if (command != preload::kGetEndpoint) {
    fuse_reply_err(request, ENOTTY);
  } else if (const auto endpoint = regions_.open_endpoint(); endpoint.ok()) {
    fuse_reply_ioctl(request, 0, &*endpoint, sizeof(*endpoint));
  } else {
    fuse_reply_err(request, get_errno(endpoint.status()));
  }
}

// A thread cannot exit while its request is unanswered. So the caller is alive until `call.result`
// is set, and a killed one is released at once, while its transfer ends in the background.
Task<> PreloadService::serve_call(fuse_req_t request, Call call) {
  int result = -EIO;
  const absl::Cleanup send_reply = [&] {
    fuse_req_interrupt_func(request, nullptr, nullptr);
    fuse_reply_ioctl(request, result, nullptr, 0);
  };
  const auto handle_interrupt = [](fuse_req_t, void* data) {
    const Call& interrupted = *static_cast<Call*>(data);
    if (!has_fatal_signal(interrupted.thread_id)) return;
    interrupted.result.set_value(make_error(EINTR, "the caller was killed"));
  };
  fuse_req_interrupt_func(request, handle_interrupt, &call);
  tasks_.spawn(forward_result(run_transfer(call), call.result));
  const StatusOr<size_t> count = co_await call.result;
  result = count.ok() ? static_cast<int>(*count) : -get_errno(count.status());
}

Task<StatusOr<size_t>> PreloadService::run_transfer(Call call) {
  const auto& [token, offset, remaining_length, slot_index, operation] = call.transfer;
  const std::shared_ptr<char> region = regions_.find_region(token);
  if (!region) co_return make_error(ENXIO, "unknown region token");
  if (slot_index >= preload::kSlotCount || operation > preload::Operation::kWrite) {
    co_return make_error(EINVAL, "invalid slot_index or operation");
  }
  char* const slot = region.get() + slot_index * preload::kSlotSize;
  const FileLayout& layout = call.file->get_capability().layout;
  const size_t length =
      remaining_length <= preload::kSlotSize
          ? remaining_length
          : preload::kSlotSize - (offset + preload::kSlotSize) % layout.stripe_size;

  if (operation == preload::Operation::kRead) {
    const StatusOr<size_t> count = co_await call.file->read({slot, length}, offset);
    if (!count.ok() || *count < length) co_return count;
  } else {
    const auto is_caller_alive = [&call] { return !call.result.is_ready(); };
    LDFS_CO_RETURN_IF_ERROR(co_await call.file->write({slot, length}, offset, is_caller_alive));
  }
  co_return length < remaining_length ? length | preload::kIsIncomplete : length;
}

}  // namespace ldfs
