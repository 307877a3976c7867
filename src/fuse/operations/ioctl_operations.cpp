#include "fuse/operations/ioctl_operations.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <string>
#include <utility>

#include "agent/preload_transfers.h"
#include "common/log.h"
#include "fuse/operations/split_writes.h"

namespace ldfs {
namespace {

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

class MountedAgentFile final : public AgentFile {
 public:
  MountedAgentFile(std::shared_ptr<OpenFile> file, KernelCache& cache)
      : file_(std::move(file)), cache_(cache) {}

  const FileLayout& get_layout() const override { return file_->get_capability().layout; }
  std::shared_ptr<CallStart> record_call_start() const override {
    return file_->record_call_start();
  }
  Task<StatusOr<size_t>> read(std::span<char> destination, uint64_t offset,
                              std::vector<DeferredCopy>* deferred_copies) override {
    return file_->read(destination, offset, deferred_copies);
  }
  Task<StatusOr<uint64_t>> read_list(std::span<const IoRange> ranges, IoOptions options) override {
    return file_->read_list(ranges, std::move(options));
  }
  Task<Status> write_list(std::span<const IoRange> ranges, IoOptions options) override {
    return file_->write_list(ranges, std::move(options));
  }
  Task<StatusOr<uint64_t>> append(std::string_view data, LivenessCheck is_caller_alive) override {
    return file_->append(data, std::move(is_caller_alive));
  }
  Task<> publish_end_offset(uint64_t end_offset) override {
    return cache_.raise_size(get_layout().inode, end_offset);
  }

 private:
  std::shared_ptr<OpenFile> file_;
  KernelCache& cache_;
};

Task<StatusOr<preload::WindowMessage>> serve_window_step(FileSystem& file_system,
                                                         FuseRequest& request,
                                                         std::shared_ptr<OpenFile> open_file,
                                                         preload::WindowStep step) {
  const auto file =
      std::make_shared<MountedAgentFile>(std::move(open_file), file_system.get_kernel_cache());
  const auto region = file_system.get_preload_regions().find_region(step, *file);
  LDFS_CO_RETURN_IF_ERROR(region.status());
  request.watch_blocked_signals((*region)->get_control(step.slot_index).deferred_signals);
  PreloadWindow& window = (*region)->get_window(step.slot_index);
  const StatusOr<preload::WindowProgress> progress =
      co_await window.advance(file, step, [&request] { return request.is_caller_alive(); });
  LDFS_CO_RETURN_IF_ERROR(progress.status());
  co_return preload::WindowMessage{.progress = *progress};
}

Task<Status> serve_transfer(FileSystem& file_system, FuseRequest& request,
                            std::shared_ptr<OpenFile> open_file, preload::Transfer transfer) {
  MountedAgentFile file(std::move(open_file), file_system.get_kernel_cache());
  const auto region = file_system.get_preload_regions().find_region(transfer, file);
  LDFS_CO_RETURN_IF_ERROR(region.status());
  request.watch_blocked_signals((*region)->get_control(transfer.slot_index).deferred_signals);
  if (transfer.operation == preload::Operation::kWrite && transfer.offset >= preload::kAppendOffset)
    request.mark_as_unrepeatable();
  StatusOr<TransferOutcome> outcome = co_await run_transfer(
      **region, file, transfer, [&request] { return request.is_caller_alive(); });
  LDFS_CO_RETURN_IF_ERROR(outcome.status());
  if (outcome->copies.empty()) {
    request.reply_ioctl(outcome->result);
    co_return OkStatus();
  }
  // The loop that replies also verifies and copies the data, which saves two thread handovers.
  request.reply_ioctl_after(
      outcome->result, [copies = std::move(outcome->copies), memory = (*region)->get_memory()] {
        return std::ranges::all_of(copies, &DeferredCopy::verify_and_copy) ? 0 : EBADMSG;
      });
  co_return OkStatus();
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
        "protocol versions {} to {}, and this mount {} to {}: install the client of ldfs {} for "
        "that process",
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
    case remove_size(preload::kTransfer):
      co_return co_await serve_transfer(file_system, request, file,
                                        argument.read_input<preload::Transfer>());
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
          regions.attach_offered_region(static_cast<pid_t>(read_process_id(thread_id)), thread_id,
                                        argument.read_input<preload::RegionOffer>()));
      request.reply_ioctl(0);
      co_return OkStatus();
    case remove_size(preload::kGetEndpoint):
      co_return argument.send_result(regions.open_endpoint());
    default:
      co_return make_error(ENOTTY, "unknown ioctl {:#x}", command);
  }
}

}  // namespace ldfs
