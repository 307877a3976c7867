// Events that each happen at one instant of a known interval, and constraints on their order.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "common/types.h"

namespace ldfs::check {

// Nodes and edges are numbered from 0 in the order in which they are added.
class PrecedenceGraph {
 public:
  struct Edge {
    uint32_t from = 0;
    uint32_t to = 0;
  };

  void add_node(Duration earliest, Duration latest);
  // Requires `from` to happen before `to`. Returns false, and adds nothing, if the edge exists or
  // the intervals imply it.
  bool add_edge(uint32_t from, uint32_t to);

  // Narrows the intervals along the edges. Returns the edges of a cycle, or of a path that leads
  // backwards in time; none if the constraints can be satisfied.
  std::vector<uint32_t> propagate_bounds();

  Duration get_earliest(uint32_t node) const { return nodes_[node].earliest; }
  Duration get_latest(uint32_t node) const { return nodes_[node].latest; }
  const Edge& get_edge(uint32_t index) const { return edges_[index]; }
  // Increases whenever an interval narrows.
  uint64_t get_change_count() const { return change_count_; }

 private:
  struct Node {
    Duration earliest{};
    Duration latest{};
    // The edges that last narrowed the two bounds.
    std::optional<uint32_t> earliest_edge;
    std::optional<uint32_t> latest_edge;
  };

  // Omits the edges on or behind a cycle.
  std::vector<uint32_t> sort_edges_topologically() const;
  std::vector<uint32_t> find_cycle(const std::vector<uint32_t>& sorted_edges) const;
  std::vector<uint32_t> trace_bounds(uint32_t node) const;

  std::vector<Node> nodes_;
  std::vector<Edge> edges_;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> edge_set_;
  uint64_t change_count_ = 0;
};

}  // namespace ldfs::check
