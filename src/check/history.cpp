#include "check/history.h"

#include <fmt/core.h>

#include <algorithm>
#include <cerrno>

namespace ldfs::check {
namespace {

std::string format_time(Duration time) {
  return time == kNever ? "never"
                        : fmt::format("{:.6f} s", std::chrono::duration<double>(time).count());
}

std::string describe_call(const Operation& operation) {
  const auto [begin, end] = operation.range;
  switch (operation.kind) {
    case OperationKind::kWrite:
      return fmt::format("write [{}, {}) with tag {:#x}", begin, end, operation.tag);
    case OperationKind::kRead:
      return fmt::format("read [{}, {})", begin, end);
    case OperationKind::kTruncate:
      return fmt::format("truncate to {}", operation.size);
    case OperationKind::kExtend:
      return fmt::format("extend to {}", operation.size);
    case OperationKind::kGetSize:
      return "get size";
    case OperationKind::kOpen:
      return "open";
    case OperationKind::kAppend:
      return fmt::format("append {} bytes with tag {:#x}", end - begin, operation.tag);
    case OperationKind::kReadLog:
      return fmt::format("read the log up to {}", end);
    case OperationKind::kLock:
      return operation.size != 0 ? "lock exclusively" : "lock shared";
    case OperationKind::kUnlock:
      return "unlock";
    case OperationKind::kUnlink:
      break;
  }
  return "unlink";
}

std::string describe_result(const Operation& operation) {
  if (operation.error != 0) return get_error_name(operation.error);
  if (operation.kind == OperationKind::kGetSize) return fmt::format("size {}", operation.size);
  if (operation.kind == OperationKind::kAppend && operation.size != 0)
    return fmt::format("end offset {}", operation.size);
  if (!operation.is_read()) return "success";
  return fmt::format("{} bytes", operation.get_content_end() - operation.range.begin);
}

}  // namespace

bool Operation::is_rejected() const {
  return error == EINVAL || error == EBADF || error == EFBIG || error == EACCES;
}

uint64_t Operation::get_content_end() const {
  uint64_t content_end = range.begin;
  for (const ContentRun& run : content) content_end += run.length;
  return content_end;
}

size_t count_times(const std::vector<Duration>& times, Interval<Duration> period) {
  return std::ranges::upper_bound(times, period.end) -
         std::ranges::lower_bound(times, period.begin);
}

std::set<InodeId> find_unlinked_inodes(const History& history) {
  std::set<InodeId> inodes;
  for (const Operation& operation : history.operations) {
    if (operation.kind == OperationKind::kUnlink) inodes.insert(operation.inode);
  }
  return inodes;
}

std::string get_error_name(int32_t error) {
  if (error == kNoResult) return "no result";
  // The errors of the C API. strerrorname_np() needs glibc 2.32.
  static const std::map<int32_t, std::string> names{
      {EACCES, "EACCES"},      {EAGAIN, "EAGAIN"}, {EBADF, "EBADF"},   {EFBIG, "EFBIG"},
      {EINVAL, "EINVAL"},      {EIO, "EIO"},       {ENOENT, "ENOENT"}, {ENOLCK, "ENOLCK"},
      {ENOSPC, "ENOSPC"},      {EDQUOT, "EDQUOT"}, {EPERM, "EPERM"},   {ESTALE, "ESTALE"},
      {ETIMEDOUT, "ETIMEDOUT"}};
  const auto found = names.find(error);
  return found != names.end() ? found->second : fmt::format("errno {}", error);
}

std::string describe_operation(const Operation& operation) {
  if (&operation == &get_creation()) return "the creation of the empty file";
  return fmt::format("client {}, inode {}: {} from {} to {}: {}", operation.client, operation.inode,
                     describe_call(operation), format_time(operation.start),
                     format_time(operation.end), describe_result(operation));
}

const Operation& get_creation() {
  static const Operation creation{
      .kind = OperationKind::kTruncate, .start = -kNever, .end = -kNever, .error = 0};
  return creation;
}

}  // namespace ldfs::check
