#include "check/order_check.h"

#include <fmt/core.h>

#include <numeric>
#include <set>

#include "check/precedence_graph.h"
#include "check/range_sweep.h"

namespace ldfs::check {
namespace {

// Each round derives constraints from the intervals that the previous one narrowed.
constexpr int kMaxRoundCount = 4;

// `range` held the bytes of the mutation `source` from that mutation's instant until the instant
// of `witness`, which is an observation or the mutation itself. Two lifetimes with different
// sources and overlapping ranges are disjoint in time.
struct Lifetime {
  uint32_t source = 0;
  uint32_t witness = 0;
  ByteRange range;
};

enum class Rule : uint8_t {
  kReadsFrom,  // A source precedes its witness.
  kAtomicity,  // One observation found the later source in the range of the earlier one.
  kExclusion,  // The earlier source precedes the later witness, so its whole lifetime does.
  kFailure,    // P5: the earlier source had failed when the later one started.
};

// Why an edge exists: a rule, and the indexes of the lifetimes to which it applied.
struct Reason {
  Rule rule{};
  uint32_t earlier = 0;
  uint32_t later = 0;
};

// The graph's nodes are the stripe's mutations followed by its observations.
class OrderCheck {
 public:
  OrderCheck(const StripeHistory& stripe, const std::vector<Attribution>& attributions) {
    for (const Mutation& mutation : stripe.mutations) add_node(*mutation.operation);
    for (const Observation& observation : stripe.observations) add_node(*observation.operation);

    const uint32_t mutation_count = stripe.mutations.size();
    std::vector<bool> is_observed(mutation_count);
    for (const auto& [observation_index, source, range] : attributions) {
      const uint32_t index = lifetimes_.size();
      lifetimes_.push_back({source, mutation_count + observation_index, range});
      add_edge(source, lifetimes_.back().witness, {Rule::kReadsFrom, index, index});
      is_observed[source] = true;
    }
    for (uint32_t index = 0; index < lifetimes_.size(); ++index) {
      const ByteRange source_range = stripe.mutations[lifetimes_[index].source].range;
      for (const int step : {-1, 1}) add_atomicity_edges(index, source_range, step);
    }
    // A failed mutation that nobody observed is taken not to have happened.
    for (uint32_t source = 0; source < mutation_count; ++source) {
      if (is_observed[source] || operations_[source]->error == 0) {
        lifetimes_.push_back({source, source, stripe.mutations[source].range});
      }
    }
  }

  std::optional<Violation> find_violation() {
    for (int round = 0; round <= kMaxRoundCount; ++round) {
      const uint64_t change_count = graph_.get_change_count();
      if (round > 0) {
        add_lifetime_edges(Rule::kFailure);
        add_lifetime_edges(Rule::kExclusion);
      }
      const std::vector<uint32_t> contradiction = graph_.propagate_bounds();
      if (!contradiction.empty()) return explain_contradiction(contradiction);
      if (round > 0 && graph_.get_change_count() == change_count) break;
    }
    return std::nullopt;
  }

 private:
  void add_node(const Operation& operation) {
    operations_.push_back(&operation);
    graph_.add_node(operation.start, operation.error == 0 ? operation.end : kNever);
  }

  void add_edge(uint32_t from, uint32_t to, const Reason& reason) {
    if (graph_.add_edge(from, to)) reasons_.push_back(reason);
  }

  // Walks over the neighbours of lifetime `earlier` in its observation, in the direction `step`.
  void add_atomicity_edges(uint32_t earlier, ByteRange source_range, int step) {
    const Lifetime& lifetime = lifetimes_[earlier];
    for (uint32_t later = earlier + step; later < lifetimes_.size(); later += step) {
      const Lifetime& neighbour = lifetimes_[later];
      if (neighbour.witness != lifetime.witness || neighbour.source == lifetime.source ||
          !neighbour.range.overlaps(source_range)) {
        return;
      }
      add_edge(lifetime.source, neighbour.source, {Rule::kAtomicity, earlier, later});
    }
  }

  // By `rule`, lifetime A precedes an overlapping lifetime B if the upper bound of A is below the
  // lower bound of B.
  Duration get_upper_bound(Rule rule, const Lifetime& lifetime) const {
    if (rule == Rule::kExclusion) return graph_.get_latest(lifetime.source);
    const Operation& source = *operations_[lifetime.source];
    return source.error == 0 ? kNever : source.end;
  }

  Duration get_lower_bound(Rule rule, const Lifetime& lifetime) const {
    return rule == Rule::kExclusion ? graph_.get_earliest(lifetime.witness)
                                    : operations_[lifetime.source]->start;
  }

  // Of the quadratically many edges that `rule` implies, adds for each lifetime the two that narrow
  // it most: from its latest predecessor and, with time negated, to its earliest successor.
  void add_lifetime_edges(Rule rule) {
    std::vector<uint32_t> bounded_indexes;
    std::vector<SweepEntry> predecessors;
    std::vector<SweepEntry> successors;
    std::vector<SweepQuery> predecessor_queries;
    std::vector<SweepQuery> successor_queries;
    for (uint32_t index = 0; index < lifetimes_.size(); ++index) {
      const auto& [source, witness, range] = lifetimes_[index];
      const Duration lower_bound = get_lower_bound(rule, lifetimes_[index]);
      predecessor_queries.push_back({range, lower_bound, source});
      successors.push_back({range, -lower_bound, -graph_.get_latest(source), source});
      const Duration upper_bound = get_upper_bound(rule, lifetimes_[index]);
      if (upper_bound == kNever) continue;
      bounded_indexes.push_back(index);
      predecessors.push_back({range, upper_bound, graph_.get_earliest(witness), source});
      successor_queries.push_back({range, -upper_bound, source});
    }

    const auto order_lifetimes = [&](uint32_t earlier, uint32_t later) {
      add_edge(lifetimes_[earlier].witness, lifetimes_[later].source, {rule, earlier, later});
    };
    for (uint32_t index = 0; const auto found : find_maxima(predecessors, predecessor_queries)) {
      if (found) order_lifetimes(bounded_indexes[*found], index);
      ++index;
    }
    for (uint32_t index = 0; const auto found : find_maxima(successors, successor_queries)) {
      if (found) order_lifetimes(bounded_indexes[index], *found);
      ++index;
    }
  }

  static std::string describe_lifetime(const Lifetime& lifetime) {
    const auto& [source, witness, range] = lifetime;
    return source == witness
               ? fmt::format("#{} wrote [{}, {})", source, range.begin, range.end)
               : fmt::format("#{} found #{} in [{}, {})", witness, source, range.begin, range.end);
  }

  std::string describe_reason(const Reason& reason) const {
    const Lifetime& earlier = lifetimes_[reason.earlier];
    const Lifetime& later = lifetimes_[reason.later];
    if (reason.rule == Rule::kReadsFrom) return describe_lifetime(earlier);
    std::string text = describe_lifetime(earlier) + ", " + describe_lifetime(later) + ", and ";
    if (reason.rule == Rule::kAtomicity) {
      return text + fmt::format("#{} covers both ranges", earlier.source);
    }
    if (reason.rule == Rule::kExclusion) {
      return text + fmt::format("#{} took effect before #{}", earlier.source, later.witness);
    }
    return text + fmt::format("#{} failed before #{} started", earlier.source, later.source);
  }

  Violation explain_contradiction(const std::vector<uint32_t>& edge_indexes) const {
    Violation violation{ViolationKind::kNotLinearizable,
                        "no order agrees with these constraints and the calls' times"};
    std::set<uint32_t> nodes;
    for (const uint32_t edge_index : edge_indexes) {
      const auto [from, to] = graph_.get_edge(edge_index);
      const Reason& reason = reasons_[edge_index];
      if (reason.rule == Rule::kFailure) violation.kind = ViolationKind::kLateWrite;
      violation.explanation +=
          fmt::format("\n  #{} precedes #{}, because {}", from, to, describe_reason(reason));
      for (const uint32_t index : {reason.earlier, reason.later}) {
        nodes.insert({lifetimes_[index].source, lifetimes_[index].witness});
      }
    }
    for (const uint32_t node : nodes) {
      violation.explanation +=
          fmt::format("\n  #{} is {}", node, describe_operation(*operations_[node]));
    }
    return violation;
  }

  PrecedenceGraph graph_;
  std::vector<const Operation*> operations_;  // By node.
  std::vector<Reason> reasons_;               // By edge.
  std::vector<Lifetime> lifetimes_;
};

}  // namespace

std::optional<Violation> check_order(const StripeHistory& stripe,
                                     const std::vector<Attribution>& attributions) {
  if (attributions.empty()) return std::nullopt;
  return OrderCheck(stripe, attributions).find_violation();
}

}  // namespace ldfs::check
