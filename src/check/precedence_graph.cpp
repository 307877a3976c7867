#include "check/precedence_graph.h"

#include <absl/container/inlined_vector.h>

#include <ranges>

namespace ldfs::check {

void PrecedenceGraph::add_node(Duration earliest, Duration latest) {
  nodes_.push_back({earliest, latest});
}

bool PrecedenceGraph::add_edge(uint32_t from, uint32_t to) {
  if (get_latest(from) < get_earliest(to) || !edge_set_.emplace(from, to).second) return false;
  edges_.push_back({from, to});
  return true;
}

std::vector<uint32_t> PrecedenceGraph::propagate_bounds() {
  const std::vector<uint32_t> sorted_edges = sort_edges_topologically();
  if (sorted_edges.size() < edges_.size()) return find_cycle(sorted_edges);

  for (const uint32_t index : sorted_edges) {
    const auto [from, to] = edges_[index];
    if (get_earliest(from) <= get_earliest(to)) continue;
    nodes_[to].earliest = get_earliest(from);
    nodes_[to].earliest_edge = index;
    ++change_count_;
    if (get_earliest(to) > get_latest(to)) return trace_bounds(to);
  }
  // The earliest times now satisfy every edge, so this pass cannot empty an interval.
  for (const uint32_t index : sorted_edges | std::views::reverse) {
    const auto [from, to] = edges_[index];
    if (get_latest(from) <= get_latest(to)) continue;
    nodes_[from].latest = get_latest(to);
    nodes_[from].latest_edge = index;
    ++change_count_;
  }
  return {};
}

std::vector<uint32_t> PrecedenceGraph::sort_edges_topologically() const {
  std::vector<absl::InlinedVector<uint32_t, 4>> outgoing_edges(nodes_.size());
  std::vector<uint32_t> in_degrees(nodes_.size());
  for (uint32_t index = 0; index < edges_.size(); ++index) {
    outgoing_edges[edges_[index].from].push_back(index);
    ++in_degrees[edges_[index].to];
  }
  std::vector<uint32_t> sorted_edges;
  for (uint32_t index = 0; index < edges_.size(); ++index) {
    if (in_degrees[edges_[index].from] == 0) sorted_edges.push_back(index);
  }
  for (size_t next = 0; next < sorted_edges.size(); ++next) {
    const uint32_t node = edges_[sorted_edges[next]].to;
    if (--in_degrees[node] == 0) {
      std::ranges::copy(outgoing_edges[node], std::back_inserter(sorted_edges));
    }
  }
  return sorted_edges;
}

std::vector<uint32_t> PrecedenceGraph::find_cycle(const std::vector<uint32_t>& sorted_edges) const {
  std::vector<bool> is_sorted(edges_.size());
  for (const uint32_t index : sorted_edges) is_sorted[index] = true;
  // The source of an unsorted edge has an unsorted incoming edge, so a backward walk never ends.
  std::vector<uint32_t> incoming_edge(nodes_.size());
  uint32_t node = 0;
  for (uint32_t index = edges_.size(); index-- > 0;) {
    if (is_sorted[index]) continue;
    node = edges_[index].to;
    incoming_edge[node] = index;
  }
  for (size_t step = 0; step < nodes_.size(); ++step) node = edges_[incoming_edge[node]].from;

  std::vector<uint32_t> cycle{incoming_edge[node]};
  while (edges_[cycle.back()].from != node) {
    cycle.push_back(incoming_edge[edges_[cycle.back()].from]);
  }
  std::ranges::reverse(cycle);
  return cycle;
}

std::vector<uint32_t> PrecedenceGraph::trace_bounds(uint32_t node) const {
  std::vector<uint32_t> path;
  for (auto edge = nodes_[node].earliest_edge; edge;
       edge = nodes_[edges_[*edge].from].earliest_edge) {
    path.push_back(*edge);
  }
  std::ranges::reverse(path);
  for (auto edge = nodes_[node].latest_edge; edge; edge = nodes_[edges_[*edge].to].latest_edge) {
    path.push_back(*edge);
  }
  return path;
}

}  // namespace ldfs::check
