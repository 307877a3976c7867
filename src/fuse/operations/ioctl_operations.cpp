#include "fuse/operations/ioctl_operations.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <string>
#include <utility>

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
    request_.reply_ioctl(result, bytes);
    return OkStatus();
  }

  EarlyReply* prepare_reply(const auto& output) const {
    if (output_size_ != sizeof(output)) return nullptr;
    return request_.prepare_ioctl_reply(0,
                                        {reinterpret_cast<const char*>(&output), sizeof(output)});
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

bool is_queue_step(unsigned command) {
  return remove_size(command) == remove_size(preload::kRunQueue);
}

Task<Status> serve_queue_step(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                              unsigned command, std::string input) {
  std::shared_ptr<OpenFile> file = file_system.get_file(handle);
  file->add_process_locks(request.get_thread_id());
  const IoctlArgument argument(request, command, std::move(input));
  const preload::QueueStep step = argument.read_input<preload::QueueMessage>().step;
  const auto region = file_system.get_preload_regions().find_region(step, *file);
  LDFS_CO_RETURN_IF_ERROR(region.status());
  request.watch_blocked_signals((*region)->get_control(step.slot_index).deferred_signals);
  if (step.is_append != 0) request.mark_as_unrepeatable();
  PreloadQueue& queue = (*region)->get_queue(step.slot_index);
  EarlyReply* const early_reply =
      PreloadQueue::is_plain_call(step)
          ? argument.prepare_reply(preload::QueueMessage{.progress = {.completed = step.submitted}})
          : nullptr;
  const StatusOr<preload::QueueProgress> progress = co_await queue.run_step(
      std::move(file), step, [&request] { return request.is_caller_alive(); }, early_reply);
  LDFS_CO_RETURN_IF_ERROR(progress.status());
  co_return argument.send_reply(preload::QueueMessage{.progress = *progress});
}

Task<Status> serve_ioctl(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                         unsigned command, std::string input) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(handle);
  const pid_t thread_id = request.get_thread_id();
  PreloadRegions& regions = file_system.get_preload_regions();
  const IoctlArgument argument(request, command, std::move(input));
  file->add_process_locks(thread_id);
  switch (remove_size(command)) {
    case remove_size(preload::kAnnounceWrite): {
      const bool needs_finish = co_await record_write_announcement(
          file_system, request, *file, argument.read_input<preload::WriteAnnouncement>());
      request.reply_ioctl(needs_finish ? 1 : 0);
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
