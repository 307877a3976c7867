// A manager's copy of the namespace: the keys and values after some prefix of the journal.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "namespace/store_view.h"
#include "protocol/namespace_position.h"
#include "runtime/task.h"

namespace ldfs {

// Reads do not suspend. They fail with EIO if the stored data is damaged.
class NamespaceReader {
 public:
  virtual ~NamespaceReader() = default;

  virtual StatusOr<VersionedValue> read_key(std::string_view key) const = 0;
  // An empty `range.end` is above all keys; none starts with two bytes 0xff. `range.limit` is not
  // 0.
  virtual StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const = 0;
};

class NamespaceCache : public NamespaceReader {
 public:
  // Empty in a new or cleared cache, and while it is being loaded.
  virtual std::optional<NamespacePosition> get_position() const = 0;

  // Applies `changes` in order, and sets the position, atomically. A change with revision 0 removes
  // its key. Reads see the result at once. A crash keeps a prefix of the calls since the last sync.
  virtual Status apply_changes(std::span<const KeyValue> changes,
                               std::optional<NamespacePosition> position) = 0;
  // Makes all earlier calls durable. Calls may overlap.
  virtual Task<Status> sync() = 0;
  // Removes all keys and the position, and repairs any damage. Open views fail from then on.
  virtual Status clear_contents() = 0;

  // The only call that is thread-safe. Passes the present contents to `read`. Returns false, and
  // the results are void, if a read has failed or has met a concurrent change.
  virtual bool try_read_concurrently(
      absl::FunctionRef<void(const NamespaceReader&)> read) const = 0;

  // The present contents, which later changes do not affect. It must not outlive the cache.
  virtual std::unique_ptr<NamespaceReader> open_view() = 0;
  // Runs `read`, which must own the views that it uses, without blocking the event loop.
  virtual Task<StatusOr<std::string>> read_in_background(
      absl::AnyInvocable<StatusOr<std::string>()> read) = 0;
  // The sum of the sizes of all keys and values, or an estimate of it.
  virtual uint64_t estimate_size() const = 0;
};

}  // namespace ldfs
