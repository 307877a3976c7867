#include "cli/tree/partial_file.h"

#include <absl/strings/numbers.h>

#include "common/hash.h"

namespace ldfs::cli {
namespace {

// The size is not part of it, because a listing need not have one. A truncate changes the times.
std::string format_fingerprint(const EntryStatus& source) {
  uint64_t hash = mix_bits(source.inode);
  for (const Duration time : {source.modification_time, source.change_time})
    hash = mix_bits(hash + time.count());
  return fmt::format(".{:016x}.", hash);
}

}  // namespace

std::string make_partial_name(const std::string& temporary_name, const EntryStatus& source,
                              uint64_t offset) {
  return fmt::format("{}{}{}", temporary_name, format_fingerprint(source), offset);
}

std::optional<uint64_t> find_resume_offset(const std::string& temporary_name,
                                           const EntryStatus& source) {
  const std::string fingerprint = format_fingerprint(source);
  const size_t position = temporary_name.rfind(fingerprint);
  uint64_t offset = 0;
  if (position == std::string::npos ||
      !absl::SimpleAtoi(temporary_name.substr(position + fingerprint.size()), &offset)) {
    return std::nullopt;
  }
  return offset;
}

}  // namespace ldfs::cli
