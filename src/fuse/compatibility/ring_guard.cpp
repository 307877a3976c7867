#include "fuse/compatibility/ring_guard.h"

#include <sys/syscall.h>

#include <bit>
#include <climits>
#include <cstring>

#include "preload/kernel_io.h"

namespace ldfs {
namespace {

constexpr size_t kMaxShortReadCount = 64;
constexpr size_t kMaxThreadCount = 4096;

// These are from <linux/io_uring.h>, which Linux 4.18 lacks.
constexpr long kRingEnterCall = 426;
constexpr uint64_t kEntryMappingOffset = 0x10000000;
constexpr uint8_t kFixedFileFlag = 1;
constexpr uint64_t kUsesFileOffset = UINT64_MAX;

struct RingEntry {
  uint8_t opcode;
  uint8_t flags;
  uint16_t priority;
  int32_t descriptor;
  uint64_t offset;
  uint64_t address;
  uint32_t length;
  int32_t call_flags;
  std::array<uint8_t, 32> unused;

  // READV, READ_FIXED, READ and READV_FIXED, and their counterparts.
  bool is_read() const { return opcode == 1 || opcode == 4 || opcode == 22 || opcode == 60; }
  bool is_write() const { return opcode == 2 || opcode == 5 || opcode == 23 || opcode == 61; }
  bool is_vectored() const { return opcode <= 2 || opcode >= 60; }
  bool has_fixed_file() const { return (flags & kFixedFileFlag) != 0; }
};

// Whether the kernel may have cut `range` from a longer call.
bool is_full_request(ByteRange range) {
  return range.end - range.begin > (preload::kMaxRequestPages - 2) * preload::kPageSize;
}

// Returns the mappings of submission entries, or nothing if the memory map is unreadable.
Task<std::optional<std::vector<iovec>>> find_rings(CallerReader& callers, pid_t thread_id) {
  const StatusOr<MemoryMap> map = co_await callers.read_memory_map(thread_id);
  if (!map.ok()) co_return std::nullopt;
  std::vector<iovec> rings;
  for (const MemoryMapping& mapping : *map) {
    if (mapping.path == "anon_inode:[io_uring]" && mapping.file_offset == kEntryMappingOffset)
      rings.push_back({std::bit_cast<void*>(mapping.begin), mapping.end - mapping.begin});
  }
  co_return rings;
}

// Returns the reads or writes in `rings` that may be those of the request's file, or nothing if a
// ring is unreadable. The process can reuse an entry as soon as it has submitted it, and finished
// ones remain.
Task<std::optional<std::vector<RingEntry>>> read_entries(CallerReader& callers, IoRequest request,
                                                         std::vector<iovec> rings, bool is_write) {
  std::vector<RingEntry> entries;
  absl::flat_hash_map<int, bool> is_same_file;
  for (const iovec& ring : rings) {
    const Buffer bytes = co_await callers.read_data(request.thread_id, {ring}, {0, ring.iov_len});
    if (bytes.size() < ring.iov_len) co_return std::nullopt;
    for (size_t position = 0; position < bytes.size(); position += sizeof(RingEntry)) {
      RingEntry entry{};
      std::memcpy(&entry, bytes.data() + position, sizeof(entry));
      if (!(is_write ? entry.is_write() : entry.is_read())) continue;
      if (!entry.has_fixed_file() && !is_same_file.contains(entry.descriptor)) {
        is_same_file[entry.descriptor] =
            read_file_offset(request.thread_id, entry.descriptor, request.inode).has_value();
      }
      if (entry.has_fixed_file() || is_same_file[entry.descriptor]) entries.push_back(entry);
    }
  }
  co_return entries;
}

Task<std::vector<iovec>> read_vectors(CallerReader& callers, pid_t thread_id, RingEntry entry) {
  auto* const address = std::bit_cast<void*>(entry.address);
  if (!entry.is_vectored()) co_return std::vector<iovec>{{address, entry.length}};
  const size_t size = std::min<size_t>(entry.length, IOV_MAX) * sizeof(iovec);
  const Buffer bytes = co_await callers.read_data(thread_id, {{address, size}}, {0, size});
  std::vector<iovec> vectors(bytes.size() / sizeof(iovec));
  bytes.view().copy(reinterpret_cast<char*>(vectors.data()), vectors.size() * sizeof(iovec));
  co_return vectors;
}

// io_uring can issue a read at the end of any system call, such as the read of a pipe.
bool may_read_through_ring(const IoRequest& request, const SystemCall& call) {
  if (!is_read_call(call)) return call.number != SYS_io_submit && call.number != SYS_execve;
  return !read_file_offset(request.thread_id, static_cast<int>(call.arguments[0]), request.inode);
}

}  // namespace

bool RingGuard::has_offset_fault(const IoRequest& request) const {
  const KernelFeatures& features = probe_.get_features();
  return (request.status_flags & O_DIRECT) != 0 ? features.has_direct_ring_offset_fault
                                                : features.has_ring_offset_fault;
}

Task<Status> RingGuard::check_file_offset(CallerReader& callers, IoRequest request, bool is_write) {
  const uint64_t offset = request.range.begin;
  const auto rings =
      (co_await find_rings(callers, request.thread_id)).value_or(std::vector<iovec>());
  const auto entries = co_await read_entries(callers, request, rings, is_write);
  if (!entries || (rings.empty() && is_ring_thread(request.thread_id))) {
    if (is_write && (request.status_flags & O_APPEND) != 0) co_return OkStatus();
    co_return make_status(EOPNOTSUPP,
                          "a call that may use io_uring at the file offset, which would not "
                          "advance; the mount must be able to trace the caller: run it as root, "
                          "or set kernel.yama.ptrace_scope to 0");
  }
  const auto has_offset = [&](const RingEntry& entry) { return entry.offset == offset; };
  const auto uses_file_offset = [&](const RingEntry& entry) {
    return entry.offset == kUsesFileOffset &&
           !(is_write && preload::is_append(request.status_flags, entry.call_flags)) &&
           (entry.has_fixed_file() ||
            read_file_offset(request.thread_id, entry.descriptor, request.inode) == offset);
  };
  if (std::ranges::any_of(*entries, has_offset) || std::ranges::none_of(*entries, uses_file_offset))
    co_return OkStatus();
  co_return make_status(EOPNOTSUPP, "an io_uring call at the file offset, which would not advance");
}

Task<std::optional<CallerWrite>> find_ring_write(CallerReader& callers, IoRequest request,
                                                 std::string_view data) {
  const auto rings =
      (co_await find_rings(callers, request.thread_id)).value_or(std::vector<iovec>());
  const auto entries = (co_await read_entries(callers, request, rings, /*is_write=*/true))
                           .value_or(std::vector<RingEntry>());
  const auto appends = [&](const RingEntry& entry) {
    return preload::is_append(request.status_flags, entry.call_flags);
  };
  if (std::ranges::any_of(entries, appends)) co_return std::nullopt;
  for (const RingEntry& entry : entries) {
    if (entry.offset > request.range.begin) continue;
    const CallerWrite write{.vectors = co_await read_vectors(callers, request.thread_id, entry)};
    const ByteRange range{request.range.begin - entry.offset, request.range.end - entry.offset};
    if (range.end > write.count_bytes()) continue;
    // It has no vectors, because the process may free their array.
    if ((co_await callers.read_data(request.thread_id, write.vectors, range)).view() == data)
      co_return CallerWrite{.flags = entry.call_flags};
  }
  co_return std::nullopt;
}

Task<StatusOr<SystemCall>> RingGuard::check_read(CallerReader& callers, IoRequest request) {
  if (!probe_.has_probed_reads()) co_await probe_.probe_reads();
  if (!has_offset_fault(request)) co_return SystemCall{};
  const SystemCall call = co_await callers.read_system_call(request.thread_id);
  // A failed continuation leaves the call with its short count. Any other call can be repeated.
  if (co_await is_continuation(callers, request, call))
    co_return make_status(EINTR, "io_uring would return these bytes twice");
  // A ring's read from an untraceable thread equals read(), and many runtimes have an idle ring.
  // Its first use of the file offset returns the right bytes, so only a repetition is examined.
  const bool is_repeated = unidentified_offsets_.contains(request.range.begin);
  if (!call.is_identified) unidentified_offsets_.add(request.range.begin, request.range.begin);
  if (call.is_identified ? !is_read_call(call) && may_read_through_ring(request, call)
                         : is_repeated || is_ring_thread(request.thread_id)) {
    LDFS_CO_RETURN_IF_ERROR(co_await check_file_offset(callers, request, /*is_write=*/false));
  }
  co_return call;
}

// Only with O_DIRECT does the submitting thread run a write itself.
Task<Status> RingGuard::check_write(CallerReader& callers, IoRequest request) {
  if (!probe_.has_probed_reads()) co_await probe_.probe_reads();
  if (!has_offset_fault(request)) co_return OkStatus();
  bool may_use_ring = is_ring_thread(request.thread_id);
  if (!may_use_ring && (request.status_flags & O_DIRECT) != 0) {
    const SystemCall call = co_await callers.read_system_call(request.thread_id);
    may_use_ring = !call.is_identified || call.number == kRingEnterCall;
  }
  if (may_use_ring) {
    co_return co_await check_file_offset(callers, request, /*is_write=*/true);
  }
  co_return OkStatus();
}

void RingGuard::record_read(const IoRequest& request, const SystemCall& call, size_t count) {
  if (!has_offset_fault(request)) return;
  const auto [offset, requested_end] = request.range;
  // A request of many vectors can have any length. But a count of 0 usually starts a call.
  const bool may_have_any_length = call.is_identified && count > 0;
  const auto running = running_reads_.extract(request.thread_id);
  const bool continues_call = running && running.mapped().range.end == offset &&
                              (running.mapped().is_full || may_have_any_length);
  const uint64_t min_offset = continues_call ? running.mapped().range.begin : offset;
  const uint64_t end = offset + count;
  const bool is_full = is_full_request(request.range);
  if (end == requested_end) {
    if (running_reads_.size() == kMaxThreadCount) running_reads_.clear();
    running_reads_[request.thread_id] = {{min_offset, end}, is_full};
  } else if (end > min_offset && may_read_through_ring(request, call)) {
    if (short_reads_.size() == kMaxShortReadCount) short_reads_.pop_front();
    short_reads_.push_back({request.thread_id, min_offset, count > 0 ? offset : offset - 1, end,
                            is_full ? std::nullopt : std::optional(requested_end - end),
                            may_have_any_length});
  }
}

bool RingGuard::is_ring_thread(pid_t thread_id) {
  if (is_ring_thread_.size() == kMaxThreadCount) is_ring_thread_.clear();
  const auto [entry, is_new] = is_ring_thread_.try_emplace(thread_id);
  if (is_new) entry->second = is_io_uring_thread(thread_id);
  return entry->second;
}

Task<bool> RingGuard::is_continuation(CallerReader& callers, IoRequest request, SystemCall call) {
  const auto [offset, end] = request.range;
  const auto found = std::ranges::find_if(short_reads_, [&](const ShortRead& read) {
    if (read.thread_id != request.thread_id) return false;
    const bool has_length = read.remaining_length.value_or(end - offset) == end - offset;
    // A kernel that advances the offset continues at the end.
    if (offset == read.end) return has_length;
    return offset >= read.min_offset && offset <= read.max_offset &&
           (has_length || read.is_identified);
  });
  if (found == short_reads_.end()) co_return false;
  const ShortRead read = *found;
  short_reads_.erase(found);
  // A worker continues no read.
  if (offset == read.end || is_io_uring_worker(request.thread_id) ||
      !may_read_through_ring(request, call)) {
    co_return false;
  }
  const auto rings = co_await find_rings(callers, request.thread_id);
  co_return rings ? !rings->empty() : read.remaining_length.has_value();
}

}  // namespace ldfs
