#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

namespace ldfs::mpiio {

// How each range of a pattern starts: at or after the end of the earlier ones, at or after their
// starts, or anywhere.
enum class Order : uint8_t { kAscending, kOverlapping, kUnordered };

// The byte ranges of a datatype, in the order of its type map, as a tree that is no larger than the
// datatype's description. A "position" counts data bytes; an "offset" also counts the gaps.
class Pattern {
 public:
  class Builder;

  explicit Pattern(int64_t size = 0) : size_(size) {}

  Pattern shift(int64_t distance) const;
  Pattern repeat(int64_t count, int64_t stride) const;

  // Uses the tree of the previous pattern with the same `key` instead of its own, if that tree
  // still exists and is equal.
  void deduplicate(size_t key);

  int64_t get_size() const { return size_; }
  bool is_contiguous() const { return !node_; }
  Order get_order() const;
  int64_t get_lowest_offset() const;
  int64_t get_end_offset() const;
  int64_t get_range_count() const;
  // Returns a bound of the number of ranges in any part of `length` bytes.
  int64_t get_range_limit(int64_t length) const;
  // Returns a positive length within which any part has at most `range_count` + 1 ranges.
  int64_t get_length_limit(int64_t range_count) const;

  int64_t get_offset(int64_t position) const;
  // Returns the first position whose offset is at least `offset`, or the size, if ascending.
  int64_t find_position(int64_t offset) const;

  // Calls visit(offset, length) for the ranges of `length` bytes from `position` on.
  void visit_ranges(int64_t position, int64_t length, auto&& visit, int64_t origin = 0) const;

 private:
  struct Node;

  static bool are_equal(const Node* first, const Node* second);

  int64_t get_shortest_length() const;
  int64_t get_last_start() const;
  // Returns the order of this pattern when a range at `offset` follows it.
  Order get_order_before(int64_t offset) const;

  int64_t offset_ = 0;
  int64_t size_;
  std::shared_ptr<const Node> node_;  // Null for a single range.
};

// A sequence of parts that repeats every `stride` bytes.
struct Pattern::Node {
  struct Part {
    Pattern pattern;
    int64_t end_position;
  };

  std::vector<Part> parts;
  int64_t stride = 0;
  // These cover all repetitions.
  int64_t lowest_offset = INT64_MAX;
  int64_t end_offset = INT64_MIN;
  int64_t range_count = 0;
  int64_t shortest_length = INT64_MAX;
  int64_t last_start = 0;
  Order order = Order::kAscending;
};

// Concatenates patterns, and merges adjacent ranges.
class Pattern::Builder {
 public:
  explicit Builder(size_t max_part_count) { node_.parts.reserve(max_part_count); }

  void append(Pattern pattern);
  Pattern build() &&;

 private:
  Node node_;
  int64_t size_ = 0;
};

void Pattern::visit_ranges(int64_t position, int64_t length, auto&& visit, int64_t origin) const {
  if (length == 0) return;
  origin += offset_;
  if (!node_) {
    visit(origin + position, length);
    return;
  }
  const std::vector<Node::Part>& parts = node_->parts;
  auto part = parts.begin();
  if (position > 0) {
    origin += position / parts.back().end_position * node_->stride;
    position %= parts.back().end_position;
    part = std::ranges::upper_bound(parts, position, {}, &Node::Part::end_position);
    position -= part->end_position - part->pattern.size_;
  }
  for (;; position = 0) {
    const Pattern& pattern = part->pattern;
    const int64_t count = std::min(length, pattern.size_ - position);
    if (pattern.node_) {
      pattern.visit_ranges(position, count, visit, origin);
    } else {
      visit(origin + pattern.offset_ + position, count);
    }
    length -= count;
    if (length == 0) return;
    if (++part == parts.end()) {
      part = parts.begin();
      origin += node_->stride;
    }
  }
}

// Both throw MPI_ERR_ARG on overflow.
int64_t add_checked(int64_t left, int64_t right);
int64_t multiply_checked(int64_t left, int64_t right);

}  // namespace ldfs::mpiio
