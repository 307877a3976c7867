#include "fuse/compatibility/static_fortran_guard.h"

#include <absl/strings/match.h>
#include <elf.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "client/metadata/manager_channel.h"
#include "common/local_file.h"
#include "common/log.h"
#include "fuse/compatibility/caller.h"
#include "preload/path_errors.h"

namespace ldfs {
namespace {

using enum FortranRuntime;

// Only the beginnings of the preload library's markers, or it would take this program for Fortran.
constexpr std::string_view kGfortranMarker = "GFORTRAN_UNBUFFERED_PRECONN";
constexpr std::string_view kFlangMarker = "fatal Fortran runtime err";

constexpr size_t kScanBufferSize = 4 * kMiB;

// The kernel checks no permission for a name with this prefix.
constexpr const char* kRuntimeAttribute = "system.ldfs_fortran_runtime";

FortranRuntime find_marker(std::string_view bytes) {
  if (bytes.find(kFlangMarker) != std::string_view::npos) return kFlang;
  return bytes.find(kGfortranMarker) != std::string_view::npos ? kGfortran : kNone;
}

bool lacks_preload_library(pid_t thread_id) {
  const auto names_library = [&](std::string_view file_name) {
    return absl::StrContains(read_proc_file(thread_id, file_name).value_or(""),
                             "libldfs_preload.so");
  };
  return names_library("environ") && !names_library("maps");
}

// Returns the loadable segments, or none unless `file` is a readable, statically linked program.
Task<std::vector<Elf64_Phdr>> read_static_segments(std::shared_ptr<OpenFile> file) {
  std::array<char, 4096> page{};
  Elf64_Ehdr header{};
  std::vector<Elf64_Phdr> segments;
  if (!(co_await file->read(page, 0)).ok()) co_return segments;
  std::memcpy(&header, page.data(), sizeof(header));
  const size_t table_size = header.e_phnum * sizeof(Elf64_Phdr);
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_ident[EI_CLASS] != ELFCLASS64 ||
      table_size == 0 || header.e_phoff >= page.size() ||
      table_size > page.size() - header.e_phoff) {
    co_return segments;
  }
  segments.resize(header.e_phnum);
  std::memcpy(segments.data(), &page[header.e_phoff], table_size);
  if (std::ranges::count(segments, PT_INTERP, &Elf64_Phdr::p_type) > 0) segments.clear();
  std::erase_if(segments, [](const Elf64_Phdr& segment) { return segment.p_type != PT_LOAD; });
  co_return segments;
}

// As the kernel computes endcode - startcode of /proc/PID/stat.
uint64_t compute_code_size(const std::vector<Elf64_Phdr>& segments) {
  uint64_t begin = UINT64_MAX;
  uint64_t end = 0;
  for (const Elf64_Phdr& segment : segments) {
    if ((segment.p_flags & PF_X) == 0) continue;
    begin = std::min(begin, segment.p_vaddr);
    end = std::max(end, segment.p_vaddr + segment.p_filesz);
  }
  return end - begin;
}

Task<StatusOr<FortranRuntime>> search_segments(std::shared_ptr<OpenFile> file,
                                               std::vector<Elf64_Phdr> segments) {
  constexpr size_t kOverlap = std::max(kGfortranMarker.size(), kFlangMarker.size());
  FortranRuntime runtime = kNone;
  for (const Elf64_Phdr& segment : segments) {
    if ((segment.p_flags & PF_W) != 0) continue;
    for (uint64_t offset = 0; offset < segment.p_filesz; offset += kScanBufferSize - kOverlap) {
      Buffer buffer = Buffer::allocate(std::min(kScanBufferSize, segment.p_filesz - offset));
      const StatusOr<size_t> count = co_await file->read(buffer.span(), segment.p_offset + offset);
      LDFS_CO_RETURN_IF_ERROR(count.status());
      runtime = std::max(runtime, find_marker({buffer.data(), *count}));
      if (*count < kScanBufferSize) break;
    }
  }
  co_return runtime;
}

}  // namespace

Task<> StaticFortranGuard::examine_program(std::shared_ptr<OpenFile> file) {
  const std::vector<Elf64_Phdr> segments = co_await read_static_segments(file);
  if (segments.empty()) co_return;
  for (auto& [inode, program] : programs_)
    std::erase_if(program.files, [](const auto& other_file) { return other_file.expired(); });
  std::erase_if(programs_, [](const auto& entry) { return entry.second.files.empty(); });
  const InodeId inode = file->get_capability().layout.inode;
  const uint64_t code_size = compute_code_size(segments);
  if (!programs_.contains(inode) || programs_[inode].code_size != code_size) {
    const StatusOr<FortranRuntime> runtime = co_await search_segments(file, segments);
    if (!runtime.ok()) {
      if (programs_[inode].code_size != code_size) programs_.erase(inode);
      co_return;
    }
    programs_[inode].runtime = std::max(programs_[inode].runtime, *runtime);
    programs_[inode].code_size = code_size;
  }
  programs_[inode].files.push_back(file);
}

std::optional<char> StaticFortranGuard::find_attribute(InodeId inode, std::string_view name) const {
  if (is_credential_refused_ && name == preload::kRefusalAttribute) return '1';
  const auto entry = programs_.find(inode);
  if (name != kRuntimeAttribute || entry == programs_.end() ||
      std::ranges::all_of(entry->second.files, &std::weak_ptr<OpenFile>::expired)) {
    return std::nullopt;
  }
  return static_cast<char>(entry->second.runtime);
}

Task<> StaticFortranGuard::handle_failure(pid_t thread_id, Status status) {
  if (status.ok() || thread_id == 0 || thread_id == thread_.get_thread_id()) co_return;
  const FortranRuntime runtime =
      co_await thread_.run([this, thread_id] { return find_static_runtime(thread_id); });
  if (runtime == kNone || (runtime == kGfortran && preload::is_descriptor_limit(get_errno(status))))
    co_return;
  log_error(
      "thread {}: sending SIGBUS, because its static Fortran runtime could hide this error: {}",
      thread_id, get_message(status));
  syscall(SYS_tkill, thread_id, SIGBUS);
}

Task<> StaticFortranGuard::handle_query_failure(pid_t thread_id, Status status) {
  const int error_number = get_errno(status);
  if (error_number == EACCES) is_credential_refused_ = is_credential_refusal(status);
  if (error_number == EACCES && !is_credential_refused_) co_return;
  // The last two need no fault.
  if (preload::is_path_error(error_number) || error_number == ESTALE || error_number == EINTR)
    co_return;
  co_await handle_failure(thread_id, std::move(status));
}

FortranRuntime StaticFortranGuard::find_static_runtime(pid_t thread_id) {
  if (!lacks_preload_library(thread_id)) return kNone;
  const std::string path = get_proc_path(thread_id, "exe").value_or("");
  FortranRuntime runtime = kNone;
  if (getxattr(path.c_str(), kRuntimeAttribute, &runtime, sizeof(runtime)) > 0) return runtime;
  struct stat status{};
  const bool is_known = stat(path.c_str(), &status) == 0;
  const std::tuple version(status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec,
                           status.st_ctim.tv_nsec);
  if (is_known && last_program_ == version) return last_runtime_;
  const StatusOr<std::string> program = read_local_file(path);
  if (!program.ok()) return kFlang;  // Any other assumption could lose data.
  last_program_ = version;
  last_runtime_ = find_marker(*program);
  return last_runtime_;
}

}  // namespace ldfs
