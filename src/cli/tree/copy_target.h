#pragma once

#include "cli/tree/tree.h"

namespace ldfs::cli {

// Some file systems store only whole seconds.
bool has_copied_time(const EntryStatus& source, const EntryStatus& target);

// Returns the path of the copy of `source_path`. For a directory it depends only on the arguments:
// as with rsync, it is inside `target_path`, which is created with `new_mode` if it is missing.
// `target_path` is the copy itself if the source ends in "." or has the same last component.
// A file goes inside `target_path` only if that is a directory.
StatusOr<std::string> prepare_copy_path(const std::string& source_path, const EntryStatus& source,
                                        TreeDirectory& target_base, const std::string& target_path,
                                        uint32_t new_mode);

// The name under which an entry is written. It starts with get_temporary_prefix(name), and
// identifies the directory of its source, so that a later copy can remove it.
std::string generate_temporary_name(const std::string& name, const EntryStatus& source_directory);
std::string get_temporary_prefix(const std::string& name);
bool is_temporary_name(const std::string& name);
bool has_source_directory(const std::string& temporary_name, const EntryStatus& source_directory);

// Returns the directory of `path`, which may be ".", and its last component.
std::pair<std::string, std::string> split_path(std::string path);

}  // namespace ldfs::cli
