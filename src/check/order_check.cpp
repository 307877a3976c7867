#include "check/order_check.h"

#include <absl/container/flat_hash_map.h>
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
  bool is_size = false;  // StripeHistory::is_size.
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

// The graph's nodes are the steps of the calls.
class OrderCheck {
 public:
  explicit OrderCheck(std::span<const AttributedStripe> stripes) {
    absl::flat_hash_set<uint32_t> observed_nodes;
    for (const auto& [stripe, attributions] : stripes) {
      for (const Mutation& mutation : stripe->mutations) find_or_add_node(mutation);
      for (const Attribution& attribution : attributions)
        observed_nodes.insert(find_or_add_node(stripe->mutations[attribution.mutation_index]));
    }
    for (const auto& [stripe, attributions] : stripes) {
      const uint32_t first_index = lifetimes_.size();
      add_observed_lifetimes(*stripe, attributions);
      // A failed mutation that nobody observed in any stripe is taken not to have happened.
      for (const Mutation& mutation : stripe->mutations) {
        const uint32_t source = find_or_add_node(mutation);
        if (observed_nodes.contains(source) || mutation.operation->error == 0)
          lifetimes_.push_back({source, source, mutation.range, stripe->is_size});
      }
      stripe_lifetimes_.push_back({first_index, static_cast<uint32_t>(lifetimes_.size())});
    }
  }

  std::optional<Violation> find_violation() {
    for (int round = 0; round <= kMaxRoundCount; ++round) {
      const uint64_t change_count = graph_.get_change_count();
      if (round > 0) {
        for (const Interval<uint32_t> indexes : stripe_lifetimes_) {
          add_lifetime_edges(Rule::kFailure, indexes);
          add_lifetime_edges(Rule::kExclusion, indexes);
        }
      }
      const std::vector<uint32_t> contradiction = graph_.propagate_bounds();
      if (!contradiction.empty()) return explain_contradiction(contradiction);
      if (round > 0 && graph_.get_change_count() == change_count) break;
    }
    return std::nullopt;
  }

 private:
  // `entry` is a Mutation or an Observation.
  uint32_t find_or_add_node(const auto& entry) {
    const Operation& operation = *entry.operation;
    const auto [found, is_new] = nodes_.try_emplace({&operation, entry.step}, operations_.size());
    if (is_new) {
      operations_.push_back(&operation);
      graph_.add_node(operation.start, operation.error == 0 ? operation.end : kNever);
    }
    return found->second;
  }

  void add_observed_lifetimes(const StripeHistory& stripe,
                              const std::vector<Attribution>& attributions) {
    const uint32_t first_index = lifetimes_.size();
    for (const auto& [observation_index, mutation_index, range] : attributions) {
      const uint32_t index = lifetimes_.size();
      lifetimes_.push_back({find_or_add_node(stripe.mutations[mutation_index]),
                            find_or_add_node(stripe.observations[observation_index]), range,
                            stripe.is_size});
      add_edge(lifetimes_[index].source, lifetimes_[index].witness,
               {Rule::kReadsFrom, index, index});
    }
    for (uint32_t index = first_index; const Attribution& attribution : attributions) {
      const ByteRange source_range = stripe.mutations[attribution.mutation_index].range;
      for (const int step : {-1, 1}) add_atomicity_edges(index, source_range, step, first_index);
      ++index;
    }
  }

  void add_edge(uint32_t from, uint32_t to, const Reason& reason) {
    if (graph_.add_edge(from, to)) reasons_.push_back(reason);
  }

  // Walks over the neighbours of lifetime `earlier` in its observation, in the direction `step`.
  void add_atomicity_edges(uint32_t earlier, ByteRange source_range, int step,
                           uint32_t first_index) {
    const Lifetime& lifetime = lifetimes_[earlier];
    for (uint32_t later = earlier + step; later >= first_index && later < lifetimes_.size();
         later += step) {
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
  void add_lifetime_edges(Rule rule, Interval<uint32_t> indexes) {
    std::vector<uint32_t> bounded_indexes;
    std::vector<SweepEntry> predecessors;
    std::vector<SweepEntry> successors;
    std::vector<SweepQuery> predecessor_queries;
    std::vector<SweepQuery> successor_queries;
    for (uint32_t index = indexes.begin; index < indexes.end; ++index) {
      const auto& [source, witness, range, is_size] = lifetimes_[index];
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
    for (uint32_t index = indexes.begin;
         const auto found : find_maxima(predecessors, predecessor_queries)) {
      if (found) order_lifetimes(bounded_indexes[*found], index);
      ++index;
    }
    for (uint32_t index = 0; const auto found : find_maxima(successors, successor_queries)) {
      if (found) order_lifetimes(bounded_indexes[index], indexes.begin + *found);
      ++index;
    }
  }

  static std::string describe_lifetime(const Lifetime& lifetime) {
    const auto& [source, witness, range, is_size] = lifetime;
    if (is_size) {
      return source == witness ? fmt::format("#{} changed the size", source)
                               : fmt::format("#{} found the size that #{} left", witness, source);
    }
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
  std::vector<Interval<uint32_t>> stripe_lifetimes_;  // By stripe: its indexes in `lifetimes_`.
  absl::flat_hash_map<std::pair<const Operation*, StepId>, uint32_t> nodes_;
};

}  // namespace

std::optional<Violation> check_order(std::span<const AttributedStripe> stripes) {
  return OrderCheck(stripes).find_violation();
}

}  // namespace ldfs::check
