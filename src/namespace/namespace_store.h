#pragma once

#include <absl/functional/function_ref.h>

#include <type_traits>
#include <utility>

#include "namespace/cache/namespace_cache.h"

namespace ldfs {

// The namespace as one operation sees it: a reader, under the operation's own writes.
class NamespaceView {
 public:
  // `last_revision` is that of the last transaction that `reader` shows.
  NamespaceView(const NamespaceReader& reader, Revision last_revision)
      : reader_(reader), last_revision_(last_revision) {}

  // The revision that the writes get.
  Revision get_revision() const { return last_revision_ + 1; }

  StatusOr<VersionedValue> read_key(const std::string& key) const {
    const auto written = writes_.find(key);
    if (written == writes_.end()) return reader_.read_key(key);
    const std::optional<std::string>& value = written->second;
    return value ? VersionedValue{*value, get_revision()} : VersionedValue{};
  }
  // Does not show the operation's own writes.
  StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const {
    return reader_.read_range(range);
  }

  void put_key(std::string key, std::string value) { writes_[std::move(key)] = std::move(value); }
  void remove_key(std::string key) { writes_[std::move(key)].reset(); }
  void discard_writes() { writes_.clear(); }
  const WriteSet& get_writes() const { return writes_; }
  WriteSet take_writes() { return std::exchange(writes_, {}); }

 private:
  const NamespaceReader& reader_;
  Revision last_revision_;
  WriteSet writes_;
};

// Runs operations on the namespace, one after the other. Each one that writes is a transaction,
// and has a revision of its own.
class NamespaceStore {
 public:
  virtual ~NamespaceStore() = default;

  // Runs `operation(NamespaceView&)`, which returns a Status or a StatusOr, one or more times.
  // Returns its last result once what it has read and written is committed. Its writes are
  // committed even if that result is an error. After a failure of the store, the outcome is not
  // final.
  template <typename Operation, typename Result = std::invoke_result_t<Operation, NamespaceView&>>
  Task<Result> execute(Operation operation) {
    Result result;
    const auto run = [&](NamespaceView& view) { result = operation(view); };
    LDFS_CO_RETURN_IF_ERROR(co_await run_operation(run));
    co_return result;
  }
  // The same for an operation without a result.
  virtual Task<Status> run_operation(absl::FunctionRef<void(NamespaceView&)> run) = 0;
};

}  // namespace ldfs
