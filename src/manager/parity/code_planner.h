// Chooses the servers of code sets. A set has at most one cell on a host, and a limited number in
// each failure domain.
#pragma once

#include <map>

#include "control/cluster_view.h"
#include "manager/target_table.h"
#include "protocol/code_table.h"

namespace ldfs {

class CodePlanner {
 public:
  // The active servers of `view` can take positions. A server that `weights` lacks has kFullWeight.
  CodePlanner(const ClusterView& view, uint32_t replicas, const std::vector<TargetServer>& weights);

  void exclude_server(ServerId server) { servers_[server].is_eligible = false; }
  // Returns the most cells of one set that the eligible servers can take.
  uint32_t count_placeable_cells() const;
  // Returns the id of the widest code that they can take, or EOPNOTSUPP.
  StatusOr<uint32_t> select_code() const;
  // They can take the code `code_id`.
  CodeTable create_table(uint32_t code_id);

  // Counts the positions of `table` as the servers' loads.
  void load_table(const CodeTable& table);
  // Whether `server` may replace the one at `index` of `set`.
  bool can_replace(std::span<const ServerId> set, size_t index, ServerId server) const;
  // Whether `set` obeys the limits for hosts and failure domains.
  bool is_set_spread(std::span<const ServerId> set) const;
  // Returns the best eligible replacement. With `is_optional`, only one that improves the spread
  // over failure domains, or keeps that and improves the balance.
  std::optional<ServerId> select_replacement(std::span<const ServerId> set, size_t index,
                                             bool is_optional) const;
  void record_move(ServerId source, ServerId target);

 private:
  struct Server {
    uint32_t host = 0;
    uint32_t domain = 0;
    uint32_t weight = kFullWeight;
    uint32_t position_count = 0;
    bool is_eligible = false;
  };

  // These ignore the server at `index`, which may be the size of `set`.
  uint32_t count_in_domain(std::span<const ServerId> set, size_t index, ServerId server) const;
  std::optional<ServerId> select_server(std::span<const ServerId> set, size_t index) const;
  double get_load(ServerId server, uint32_t added_count) const;

  uint32_t max_cells_per_domain_;
  std::vector<Server> servers_;  // Indexed by ServerId.
};

}  // namespace ldfs
