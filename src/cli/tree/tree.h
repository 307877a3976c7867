// The local file system and the cluster, as `put -r` and `get -r` use them. Calls block, and may
// run on several threads at once. Their errors do not name the path.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "common/status.h"
#include "common/types.h"

namespace ldfs::cli {

struct EntryStatus {
  uint64_t inode = 0;
  uint32_t mode = 0;  // As st_mode. In a listing, it is 0 if the status is unavailable.
  uint32_t uid = 0;
  uint32_t gid = 0;
  Duration access_time{};
  Duration modification_time{};
  uint64_t size = 0;  // Of a regular file. A listing need not have it.
  std::string link_target;
  Duration change_time{};
  uint64_t device = 0;
  uint64_t link_count = 1;
  bool may_have_extended_attributes = false;
};

// By name: the ACLs, and the attributes in `user.`.
using ExtendedAttributes = std::map<std::string, std::string>;

// Empty fields stay as they are.
struct StatusChanges {
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<Duration> access_time;
  std::optional<Duration> modification_time;
};

using Listing = std::map<std::string, EntryStatus>;

// An open regular file.
class TreeFile {
 public:
  virtual ~TreeFile() = default;

  virtual const EntryStatus& get_initial_status() const = 0;
  // These two also work if the file has lost its name meanwhile.
  virtual StatusOr<EntryStatus> read_current_status() = 0;
  virtual StatusOr<ExtendedAttributes> read_extended_attributes() = 0;
  // Returns the first offset from `offset` on that may not be in a hole, or at least the size.
  // Only one thread calls it at a time, and not before a write.
  virtual uint64_t skip_hole(uint64_t offset) = 0;
  // The result is short only at the end of the file.
  virtual StatusOr<size_t> read(uint64_t offset, std::span<char> destination) = 0;
  // Writes the `ranges` of the file from `data`, which holds the bytes from `offset` on. The
  // address of `data`, `offset` and the start of each range are multiples of kBlockSize.
  virtual Status write(uint64_t offset, std::string_view data,
                       std::span<const ByteRange> ranges) = 0;
  // Call it before the first write to a file that another command may resume and publish. It either
  // excludes that command until finish_writes(), and so fails while one has the file, or makes each
  // change yield to those that follow its call of `verify_name`, which fails after such a takeover.
  virtual Status guard_writes(std::function<Status()> verify_name) = 0;
  // Makes the finished writes durable.
  virtual Status sync_writes() { return OkStatus(); }
  // For a source whose reads do not update its access time themselves.
  virtual void update_access_time() {}
  // Gives a new file its size, and makes its bytes durable. Reads then come from the storage.
  virtual Status finish_writes() = 0;
};

// An open directory. No call follows a symbolic link in `name`, unless this is a base directory.
// There, a name may be a path.
class TreeDirectory {
 public:
  virtual ~TreeDirectory() = default;

  virtual StatusOr<Listing> list_entries() = 0;
  virtual Status check_exists(const std::string& name) { return read_status(name).status(); }
  // In these four, "." is the directory itself.
  virtual StatusOr<EntryStatus> read_status(const std::string& name) = 0;
  virtual Status change_status(const std::string& name, const StatusChanges& changes) = 0;
  virtual StatusOr<ExtendedAttributes> read_extended_attributes(const std::string& name) = 0;
  // Without a `value`, removes the attribute.
  virtual Status set_extended_attribute(const std::string& name, const std::string& key,
                                        const std::optional<std::string>& value) = 0;
  virtual StatusOr<std::shared_ptr<TreeDirectory>> open_directory(const std::string& name) = 0;
  virtual StatusOr<std::unique_ptr<TreeFile>> open_file(const std::string& name) = 0;
  // As create_file(), for a file that it has created earlier.
  virtual StatusOr<std::unique_ptr<TreeFile>> reopen_file(const std::string& name,
                                                          uint64_t size) = 0;
  // These four fail with EEXIST. A new file has mode 0600.
  virtual Status create_directory(const std::string& name, uint32_t permissions) = 0;
  virtual StatusOr<std::unique_ptr<TreeFile>> create_file(const std::string& name,
                                                          uint64_t size) = 0;
  virtual Status create_link(const std::string& name, const std::string& target) = 0;
  // `path` is relative to the base directory.
  virtual Status create_hard_link(const std::string& name, const std::string& path) = 0;
  virtual Status rename_entry(const std::string& name, const std::string& new_name) = 0;
  virtual Status remove_file(const std::string& name) = 0;
  // Makes the earlier changes of the entries durable.
  virtual Status sync_entries() { return OkStatus(); }
};

}  // namespace ldfs::cli
