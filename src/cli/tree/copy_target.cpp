#include "cli/tree/copy_target.h"

#include <sys/utsname.h>

#include <chrono>
#include <filesystem>
#include <random>

#include "common/checksum.h"
#include "common/hash.h"

namespace ldfs::cli {
namespace {

constexpr std::string_view kTemporaryPrefix = ".ldfs-partial-";

// Equal nodes give their local directories equal device and inode numbers.
std::string format_directory_tag(const EntryStatus& directory) {
  utsname host{};
  uname(&host);
  const uint64_t hash = mix_bits(compute_crc32c(host.nodename) + mix_bits(directory.device));
  return fmt::format("-{:016x}.", mix_bits(hash + directory.inode));
}

}  // namespace

bool has_copied_time(const EntryStatus& source, const EntryStatus& target) {
  return target.modification_time == source.modification_time ||
         target.modification_time ==
             std::chrono::floor<std::chrono::seconds>(source.modification_time);
}

StatusOr<std::string> prepare_copy_path(const std::string& source_path, const EntryStatus& source,
                                        TreeDirectory& target_base, const std::string& target_path,
                                        uint32_t new_mode) {
  const std::string name = split_path(source_path).second;
  const auto [parent_path, target_name] = split_path(target_path);
  const StatusOr<EntryStatus> target = target_base.read_status(target_path);
  const bool is_missing = get_errno(target.status()) == ENOENT && !target_path.empty();
  const std::string context = fmt::format("{:?}", target_path);
  if (!is_missing) LDFS_RETURN_IF_ERROR(add_context(target.status(), context));
  std::string inner_path = std::filesystem::path(target_path) / name;
  if (!S_ISDIR(source.mode)) {
    if (is_missing && target_path.ends_with('/')) return add_context(target.status(), context);
    return !is_missing && S_ISDIR(target->mode) ? inner_path : target_path;
  }
  if (name.empty() || name == "." || name == ".." || name == target_name) return target_path;
  if (is_missing) {
    const Status status =
        target_base.create_directory(target_name == "." ? parent_path : target_path, new_mode);
    // Another command may be copying into the same directory.
    if (get_errno(status) != EEXIST) LDFS_RETURN_IF_ERROR(add_context(status, context));
    const auto parent = target_base.open_directory(target_path + "/..");
    LDFS_RETURN_IF_ERROR(
        add_context(parent.ok() ? (*parent)->sync_entries() : parent.status(), context));
  }
  return inner_path;
}

std::string generate_temporary_name(const std::string& name, const EntryStatus& source_directory) {
  static thread_local std::mt19937_64 random(std::random_device{}());
  return fmt::format("{}{}{:016x}", get_temporary_prefix(name),
                     format_directory_tag(source_directory), random());
}

std::string get_temporary_prefix(const std::string& name) {
  return fmt::format("{}{:08x}", kTemporaryPrefix, compute_crc32c(name));
}

bool is_temporary_name(const std::string& name) { return name.starts_with(kTemporaryPrefix); }

bool has_source_directory(const std::string& temporary_name, const EntryStatus& source_directory) {
  return temporary_name.find(format_directory_tag(source_directory)) != std::string::npos;
}

std::pair<std::string, std::string> split_path(std::string path) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  const std::filesystem::path converted(path);
  return {converted.has_parent_path() ? converted.parent_path().string() : ".",
          converted.filename()};
}

}  // namespace ldfs::cli
