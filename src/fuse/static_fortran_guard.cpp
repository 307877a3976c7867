#include "fuse/static_fortran_guard.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "common/local_file.h"
#include "common/log.h"
#include "fuse/caller.h"

namespace ldfs {
namespace {

// Only the beginnings of the preload library's markers, or it would take this program for Fortran.
constexpr std::string_view kGfortranMarker = "GFORTRAN_UNBUFFERED_PRECONN";
constexpr std::string_view kFlangMarker = "fatal Fortran runtime err";

constexpr size_t kScanBufferSize = 4 * kMiB;

bool contains_marker(std::string_view bytes) {
  return bytes.find(kGfortranMarker) != std::string_view::npos ||
         bytes.find(kFlangMarker) != std::string_view::npos;
}

bool lacks_preload_library(pid_t thread_id) {
  const auto names_library = [&](std::string_view file_name) {
    return absl::StrContains(read_thread_file(thread_id, file_name), "libldfs_preload.so");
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

Task<StatusOr<bool>> search_segments(std::shared_ptr<OpenFile> file,
                                     std::vector<Elf64_Phdr> segments) {
  constexpr size_t kOverlap = std::max(kGfortranMarker.size(), kFlangMarker.size());
  for (const Elf64_Phdr& segment : segments) {
    if ((segment.p_flags & PF_W) != 0) continue;
    for (uint64_t offset = 0; offset < segment.p_filesz; offset += kScanBufferSize - kOverlap) {
      Buffer buffer = Buffer::allocate(std::min(kScanBufferSize, segment.p_filesz - offset));
      const StatusOr<size_t> count = co_await file->read(buffer.span(), segment.p_offset + offset);
      LDFS_CO_RETURN_IF_ERROR(count.status());
      if (contains_marker({buffer.data(), *count})) co_return true;
      if (*count < kScanBufferSize) break;
    }
  }
  co_return false;
}

}  // namespace

Task<> StaticFortranGuard::examine_program(std::shared_ptr<OpenFile> file) {
  const std::vector<Elf64_Phdr> segments = co_await read_static_segments(file);
  if (segments.empty()) co_return;
  for (auto& [key, program] : programs_)
    std::erase_if(program.files, [](const auto& other_file) { return other_file.expired(); });
  std::erase_if(programs_, [](const auto& entry) { return entry.second.files.empty(); });
  const ProgramKey key{file->get_capability().layout.inode, compute_code_size(segments)};
  if (!programs_.contains(key)) {
    const StatusOr<bool> is_fortran = co_await search_segments(file, segments);
    if (!is_fortran.ok()) co_return;
    programs_[key].is_fortran = *is_fortran;
  }
  programs_[key].files.push_back(file);
}

Task<> StaticFortranGuard::handle_failure(pid_t thread_id, Status status) {
  if (status.ok() || thread_id == 0 || thread_id == thread_.get_thread_id()) co_return;
  if (!co_await is_static_fortran_program(thread_id)) co_return;
  log_error(
      "thread {}: sending SIGBUS, because its static Fortran runtime could hide this error: {}",
      thread_id, get_message(status));
  syscall(SYS_tkill, thread_id, SIGBUS);
}

Task<> StaticFortranGuard::handle_query_failure(pid_t thread_id, Status status) {
  // These describe the path, or need no fault.
  constexpr std::array kOrdinaryErrors{ENOENT,       ENOTDIR, EACCES, EPERM,  ELOOP,
                                       ENAMETOOLONG, EROFS,   EINVAL, ESTALE, EINTR};
  if (std::ranges::count(kOrdinaryErrors, get_errno(status)) > 0) co_return;
  co_await handle_failure(thread_id, std::move(status));
}

Task<bool> StaticFortranGuard::is_static_fortran_program(pid_t thread_id) {
  if (!co_await thread_.run([thread_id] { return lacks_preload_library(thread_id); })) {
    co_return false;
  }
  const ProgramKey key = co_await thread_.run([thread_id] { return read_program_key(thread_id); });
  const auto entry = programs_.find(key);
  if (entry != programs_.end() &&
      !std::ranges::all_of(entry->second.files, &std::weak_ptr<OpenFile>::expired)) {
    co_return entry->second.is_fortran;
  }
  co_return co_await thread_.run([this, thread_id] { return may_contain_fortran(thread_id); });
}

StaticFortranGuard::ProgramKey StaticFortranGuard::read_program_key(pid_t thread_id) {
  // The index of startcode among the fields from the last character of the command name on.
  constexpr size_t kStartCodeIndex = 24;
  const std::string text = read_thread_file(thread_id, "stat");
  const std::vector<std::string> fields =
      absl::StrSplit(text.substr(std::min(text.rfind(')'), text.size())), ' ');
  const std::string path = fmt::format("/proc/{}/exe", thread_id);
  struct statx status{};
  uint64_t begin = 0;
  uint64_t end = 0;
  if (fields.size() <= kStartCodeIndex + 1 || !absl::SimpleAtoi(fields[kStartCodeIndex], &begin) ||
      !absl::SimpleAtoi(fields[kStartCodeIndex + 1], &end) ||
      statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) {
    return {};
  }
  return {status.stx_ino, end - begin};
}

bool StaticFortranGuard::may_contain_fortran(pid_t thread_id) {
  const std::string path = fmt::format("/proc/{}/exe", thread_id);
  struct stat status{};
  const bool is_known = stat(path.c_str(), &status) == 0;
  if (is_known && last_program_ == std::pair(status.st_dev, status.st_ino))
    return is_last_program_fortran_;
  const StatusOr<std::string> program = read_local_file(path);
  if (!program.ok()) return true;
  last_program_ = {status.st_dev, status.st_ino};
  is_last_program_fortran_ = contains_marker(*program);
  return is_last_program_fortran_;
}

}  // namespace ldfs
