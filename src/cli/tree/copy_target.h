#pragma once

#include "cli/tree/tree.h"

namespace ldfs::cli {

// The permissions of a directory that a copy has created and not finished.
inline constexpr uint32_t kUnfinishedMode = S_ISVTX | S_IRWXU;

// Some file systems store only whole seconds.
bool has_copied_time(const EntryStatus& source, const EntryStatus& target);

// Returns the path of the copy of `source_path`. That is `target_path`, or as with cp a name inside
// it if it is a directory. But a directory that is an earlier copy of the source is updated, so
// that a repeated command resumes. Fails with EEXIST if that is uncertain.
StatusOr<std::string> choose_copy_path(TreeDirectory& source_base, const std::string& source_path,
                                       TreeDirectory& target_base, const std::string& target_path);

// The name under which an entry is written. It starts with get_temporary_prefix(name), so that a
// later copy can remove it.
std::string generate_temporary_name(const std::string& name);
std::string get_temporary_prefix(const std::string& name);
bool is_temporary_name(const std::string& name);

// Returns the directory of `path`, which may be ".", and its last component.
std::pair<std::string, std::string> split_path(std::string path);

}  // namespace ldfs::cli
