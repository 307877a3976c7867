#include "check/range_sweep.h"

namespace ldfs::check {
namespace {

// The two highest values that have different owners, which is enough to exclude any one owner.
class TopTwo {
 public:
  struct Element {
    Duration value = Duration::min();  // The minimum marks an unused element.
    uint32_t owner = 0;
    uint32_t entry_index = 0;
  };

  void insert(const Element& element) {
    if (element.value <= second_.value) return;
    if (element.value > first_.value) {
      if (element.owner != first_.owner) second_ = first_;
      first_ = element;
    } else if (element.owner != first_.owner) {
      second_ = element;
    }
  }

  void insert_all(const TopTwo& other) {
    insert(other.first_);
    insert(other.second_);
  }

  std::optional<uint32_t> get_maximum(std::optional<uint32_t> excluded_owner) const {
    const Element& element = first_.owner == excluded_owner ? second_ : first_;
    if (element.value == Duration::min()) return std::nullopt;
    return element.entry_index;
  }

 private:
  Element first_;
  Element second_;
};

// Two ranges overlap if one contains the other's first byte. One segment tree over the first bytes
// serves each of the two cases.
class OverlapTree {
 public:
  // `offsets` has the `begin` of every range that is inserted or queried.
  explicit OverlapTree(std::vector<uint64_t> offsets) : offsets_(std::move(offsets)) {
    std::ranges::sort(offsets_);
    offsets_.erase(std::ranges::unique(offsets_).begin(), offsets_.end());
    by_range_.resize(2 * offsets_.size());
    by_begin_.resize(2 * offsets_.size());
  }

  void insert(ByteRange range, const TopTwo::Element& element) {
    visit_nodes(
        range, [&](size_t node) { by_begin_[node].insert(element); },
        [&](size_t node) { by_range_[node].insert(element); });
  }

  TopTwo find_overlapping(ByteRange range) const {
    TopTwo result;
    visit_nodes(
        range, [&](size_t node) { result.insert_all(by_range_[node]); },
        [&](size_t node) { result.insert_all(by_begin_[node]); });
    return result;
  }

 private:
  size_t find_leaf(uint64_t offset) const {
    return offsets_.size() + (std::ranges::lower_bound(offsets_, offset) - offsets_.begin());
  }

  // Visits the path from the leaf of `range.begin` to the root, and the nodes that tile `range`.
  void visit_nodes(ByteRange range, auto visit_ancestor, auto visit_tile) const {
    if (range.empty()) return;
    size_t left = find_leaf(range.begin);
    for (size_t node = left; node > 0; node /= 2) visit_ancestor(node);
    for (size_t right = find_leaf(range.end); left < right; left /= 2, right /= 2) {
      if (left % 2 == 1) visit_tile(left++);
      if (right % 2 == 1) visit_tile(--right);
    }
  }

  std::vector<uint64_t> offsets_;
  std::vector<TopTwo> by_range_;
  std::vector<TopTwo> by_begin_;
};

}  // namespace

std::vector<std::optional<uint32_t>> find_maxima(const std::vector<SweepEntry>& entries,
                                                 const std::vector<SweepQuery>& queries) {
  std::vector<std::optional<uint32_t>> maxima(queries.size());
  if (entries.empty() || queries.empty()) return maxima;

  std::vector<uint64_t> offsets;
  offsets.reserve(entries.size() + queries.size());
  for (const SweepEntry& entry : entries) offsets.push_back(entry.range.begin);
  for (const SweepQuery& query : queries) offsets.push_back(query.range.begin);
  OverlapTree tree(std::move(offsets));

  const std::vector<uint32_t> entry_order = sort_indexes(entries, &SweepEntry::time);
  auto next = entry_order.begin();
  for (const uint32_t query_index : sort_indexes(queries, &SweepQuery::time)) {
    const SweepQuery& query = queries[query_index];
    for (; next != entry_order.end() && entries[*next].time < query.time; ++next) {
      const SweepEntry& entry = entries[*next];
      tree.insert(entry.range, {entry.value, entry.owner, *next});
    }
    maxima[query_index] = tree.find_overlapping(query.range).get_maximum(query.excluded_owner);
  }
  return maxima;
}

}  // namespace ldfs::check
