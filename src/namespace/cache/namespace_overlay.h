#pragma once

#include <absl/container/flat_hash_map.h>

#include "namespace/cache/namespace_cache.h"

namespace ldfs {

// The contents of a reader, under changes that it does not have yet. Those are the few of a round,
// so a range read visits all of them.
class NamespaceOverlay : public NamespaceReader {
 public:
  explicit NamespaceOverlay(const NamespaceReader& base) : base_(base) {}

  StatusOr<VersionedValue> read_key(std::string_view key) const override;
  StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const override;

  // Adds the writes of the transaction `revision`, which is above all earlier ones.
  void add_writes(WriteSet writes, Revision revision);
  // Returns the last change of each key that was written since the previous call, in key order.
  // Revision 0 removes a key.
  std::vector<KeyValue> take_new_changes();
  // The size of their keys and values.
  uint64_t get_new_bytes() const { return new_bytes_; }
  // Call it once the base has all transactions up to `revision`, whose changes have been taken.
  void remove_writes_through(Revision revision);

 private:
  struct Write {
    std::optional<std::string> value;
    Revision revision = 0;
  };
  using WriteMap = absl::flat_hash_map<std::string, Write>;

  // In key order.
  std::vector<const WriteMap::value_type*> select_writes(auto predicate) const;

  const NamespaceReader& base_;
  WriteMap writes_;
  Revision last_revision_ = 0;
  Revision taken_revision_ = 0;
  uint64_t new_bytes_ = 0;
};

}  // namespace ldfs
