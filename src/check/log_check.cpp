#include "check/log_check.h"

#include "check/log_content.h"
#include "common/status.h"

namespace ldfs::check {
namespace {

Status report_calls(const std::string& finding, std::initializer_list<const Operation*> calls) {
  std::string explanation = finding;
  for (const Operation* call : calls) explanation += "\n  " + describe_operation(*call);
  return make_status(EIO, explanation);
}

class LogCheck {
 public:
  explicit LogCheck(const std::vector<const Operation*>& operations) {
    for (const Operation* operation : operations) {
      if (operation->kind == OperationKind::kAppend) appends_[operation->tag] = operation;
      if (operation->kind == OperationKind::kReadLog && operation->error == 0) {
        reads_.push_back(operation);
      }
      if (operation->kind == OperationKind::kGetSize && operation->error == 0)
        size_queries_.push_back(operation);
    }
    if (appends_.empty() || reads_.empty() ||
        std::ranges::any_of(operations, &Operation::is_mutation))
      size_queries_.clear();
  }

  Status check_calls() {
    for (const Operation* read : reads_) LDFS_RETURN_IF_ERROR(merge_records(*read));
    LDFS_RETURN_IF_ERROR(check_record_order());
    LDFS_RETURN_IF_ERROR(check_sizes_at_record_ends());
    return check_read_lengths();
  }

 private:
  // Every read must return a prefix of one sequence of distinct records.
  Status merge_records(const Operation& read) {
    uint64_t offset = 0;
    for (size_t index = 0; index < read.content.size(); offset += read.content[index++].length) {
      const auto [length, tag] = read.content[index];
      if (tag == kIncompleteRecord) {
        if (offset + length == read.range.end) break;
        return report_calls(fmt::format("the file ends inside the record at offset {}", offset),
                            {&read});
      }
      const auto found = appends_.find(tag);
      const Operation* append = found == appends_.end() ? nullptr : found->second;
      if (!append || append->range.size() != length || read.end < append->start ||
          append->is_rejected()) {
        return report_calls(fmt::format("offset {} has zeros, or no whole record", offset),
                            {&read});
      }
      if (index == records_.size()) {
        records_.push_back(append);
        if (append->size != 0 && append->size != offset + length)
          return report_calls(fmt::format("offset {} has a moved record", offset), {append, &read});
        if (!record_ends_.emplace(tag, offset + length).second) {
          return report_calls(fmt::format("offset {} repeats a record", offset), {append, &read});
        }
      } else if (records_[index] != append) {
        return report_calls(fmt::format("reads show two records at offset {}", offset),
                            {records_[index], append, &read});
      }
    }
    return OkStatus();
  }

  Status check_record_order() const {
    const Operation* last_started = nullptr;
    for (const Operation* append : records_) {
      if (last_started && append->error == 0 && append->end < last_started->start) {
        return report_calls("a record follows that of a later call", {append, last_started});
      }
      if (!last_started || append->start > last_started->start) last_started = append;
    }
    return OkStatus();
  }

  Status check_sizes_at_record_ends() const {
    std::set<uint64_t> sizes{0};
    for (const auto& [tag, end] : record_ends_) sizes.insert(end);
    for (const Operation* query : size_queries_) {
      if (query->size < *sizes.rbegin() && !sizes.contains(query->size))
        return report_calls("a size lies inside a record", {query});
    }
    return OkStatus();
  }

  // A read or size must include each append that succeeded, and each read or size query that ended,
  // before its start.
  Status check_read_lengths() {
    struct SizeBound {
      const Operation* call = nullptr;
      uint64_t size = 0;
    };
    std::multimap<Duration, SizeBound> bounds;
    const auto get_end = [](const Operation* call) {
      return call->is_read() ? call->get_content_end() : call->size;
    };
    std::ranges::copy(size_queries_, std::back_inserter(reads_));
    for (const Operation* read : reads_) bounds.insert({read->end, {read, get_end(read)}});
    const uint64_t known_size = records_.empty() ? 0 : record_ends_.at(records_.back()->tag);
    for (const auto& [tag, append] : appends_) {
      if (append->error != 0) continue;
      // A record that no read has returned follows all the others.
      const uint64_t min_end = std::max(append->size, known_size + append->range.size());
      bounds.insert({append->end, {append, record_ends_.try_emplace(tag, min_end).first->second}});
    }
    std::ranges::sort(reads_, {}, &Operation::start);
    SizeBound highest;
    for (const Operation* read : reads_) {
      for (; !bounds.empty() && bounds.begin()->first < read->start; bounds.erase(bounds.begin())) {
        if (bounds.begin()->second.size > highest.size) highest = bounds.begin()->second;
      }
      const uint64_t limit = read->is_read() ? read->range.end : kMaxFileSize;
      if (highest.call && get_end(read) < std::min(highest.size, limit)) {
        return report_calls("the file ends before the bytes of an earlier call",
                            {highest.call, read});
      }
    }
    return OkStatus();
  }

  std::map<uint64_t, const Operation*> appends_;  // By tag.
  std::vector<const Operation*> reads_;
  std::vector<const Operation*> size_queries_;
  std::vector<const Operation*> records_;     // The appends in file order.
  std::map<uint64_t, uint64_t> record_ends_;  // By tag.
};

}  // namespace

void check_log(const std::vector<const Operation*>& operations,
               std::vector<Violation>& violations) {
  const Status status = LogCheck(operations).check_calls();
  if (!status.ok()) violations.push_back({ViolationKind::kBrokenLog, get_message(status)});
}

}  // namespace ldfs::check
