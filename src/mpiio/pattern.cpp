#include "mpiio/pattern.h"

#include <mutex>
#include <ranges>
#include <unordered_map>

#include "mpiio/error.h"

namespace ldfs::mpiio {

int64_t add_checked(int64_t left, int64_t right) {
  int64_t sum = 0;
  check_condition(!__builtin_add_overflow(left, right, &sum), MPI_ERR_ARG);
  return sum;
}

int64_t multiply_checked(int64_t left, int64_t right) {
  int64_t product = 0;
  check_condition(!__builtin_mul_overflow(left, right, &product), MPI_ERR_ARG);
  return product;
}

Pattern Pattern::shift(int64_t distance) const {
  if (size_ == 0) return *this;
  add_checked(get_end_offset(), distance);
  Pattern result = *this;
  result.offset_ = add_checked(offset_, distance);
  return result;
}

Pattern Pattern::repeat(int64_t count, int64_t stride) const {
  if (count == 1) return *this;
  Pattern result(multiply_checked(size_, count));
  if (result.size_ == 0) return result;
  if (!node_ && stride == size_) return result.shift(offset_);

  const int64_t last_origin = multiply_checked(count - 1, stride);
  result.node_ = std::make_shared<Node>(
      Node{.parts = {{*this, size_}},
           .stride = stride,
           .lowest_offset = add_checked(get_lowest_offset(), std::min<int64_t>(last_origin, 0)),
           .end_offset = add_checked(get_end_offset(), std::max<int64_t>(last_origin, 0)),
           .range_count = get_range_count() * count,
           .shortest_length = get_shortest_length(),
           .last_start = get_last_start() + last_origin,
           .order = get_order_before(get_lowest_offset() + stride)});
  return result;
}

bool Pattern::are_equal(const Node* first, const Node* second) {
  if (!first || !second) return first == second;
  return first->stride == second->stride &&
         std::ranges::equal(first->parts, second->parts,
                            [](const auto& left, const auto& right) {
                              return left.end_position == right.end_position &&
                                     left.pattern.offset_ == right.pattern.offset_ &&
                                     are_equal(left.pattern.node_.get(), right.pattern.node_.get());
                            }) &&
         first->range_count == second->range_count;
}

void Pattern::deduplicate(size_t key) {
  if (!node_) return;
  static std::mutex mutex;
  // Never destroyed, because a program may write in an exit handler.
  static auto& trees = *new std::unordered_map<size_t, std::weak_ptr<const Node>>;
  static size_t next_removal_size = 0;
  const std::scoped_lock lock(mutex);
  if (auto tree = trees[key].lock(); are_equal(tree.get(), node_.get())) node_ = std::move(tree);
  trees[key] = node_;
  if (trees.size() < next_removal_size) return;
  std::erase_if(trees, [](const auto& item) { return item.second.expired(); });
  next_removal_size = 2 * trees.size();
}

Order Pattern::get_order_before(int64_t offset) const {
  if (offset >= get_end_offset()) return get_order();
  return std::max(get_order(),
                  offset >= get_last_start() ? Order::kOverlapping : Order::kUnordered);
}

Order Pattern::get_order() const { return node_ ? node_->order : Order::kAscending; }
int64_t Pattern::get_last_start() const { return offset_ + (node_ ? node_->last_start : 0); }
int64_t Pattern::get_lowest_offset() const { return offset_ + (node_ ? node_->lowest_offset : 0); }
int64_t Pattern::get_end_offset() const { return offset_ + (node_ ? node_->end_offset : size_); }
int64_t Pattern::get_range_count() const { return node_ ? node_->range_count : 1; }
int64_t Pattern::get_shortest_length() const { return node_ ? node_->shortest_length : size_; }

int64_t Pattern::get_range_limit(int64_t length) const {
  return node_ ? std::min(node_->range_count, length / node_->shortest_length + 2) : 1;
}

int64_t Pattern::get_length_limit(int64_t range_count) const {
  return get_range_count() <= range_count ? INT64_MAX : get_shortest_length() * range_count;
}

int64_t Pattern::get_offset(int64_t position) const {
  int64_t result = 0;
  visit_ranges(position, 1, [&](int64_t offset, int64_t /*length*/) { result = offset; });
  return result;
}

int64_t Pattern::find_position(int64_t offset) const {
  if (offset >= get_end_offset()) return size_;
  return *std::ranges::partition_point(std::views::iota(int64_t{0}, size_), [&](int64_t position) {
    return get_offset(position) < offset;
  });
}

void Pattern::Builder::append(Pattern pattern) {
  if (pattern.size_ == 0) return;
  size_ = add_checked(size_, pattern.size_);
  if (!node_.parts.empty()) {
    auto& [last, end_position] = node_.parts.back();
    if (!last.node_ && !pattern.node_ && last.get_end_offset() == pattern.offset_) {
      last.size_ += pattern.size_;
      end_position = size_;
      return;
    }
  }
  node_.parts.push_back({std::move(pattern), size_});
}

Pattern Pattern::Builder::build() && {
  if (node_.parts.empty()) return Pattern();
  if (node_.parts.size() == 1) return node_.parts.front().pattern;
  node_.last_start = node_.parts.back().pattern.get_last_start();
  for (const auto& [pattern, end_position] : std::views::reverse(node_.parts)) {
    node_.order = std::max(node_.order, pattern.get_order_before(node_.lowest_offset));
    node_.lowest_offset = std::min(node_.lowest_offset, pattern.get_lowest_offset());
    node_.end_offset = std::max(node_.end_offset, pattern.get_end_offset());
    node_.range_count += pattern.get_range_count();
    node_.shortest_length = std::min(node_.shortest_length, pattern.get_shortest_length());
  }
  Pattern result(size_);
  result.node_ = std::make_shared<Node>(std::move(node_));
  return result;
}

}  // namespace ldfs::mpiio
