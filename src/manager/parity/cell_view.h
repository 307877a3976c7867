#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/cluster_view.h"
#include "protocol/code_table.h"

namespace ldfs {

// Indexes the cell reports of the last heartbeats. Do not keep it across a suspension.
class CellView {
 public:
  struct Holder {
    ServerId server = 0;
    const CellGroupReport* report = nullptr;
  };

  explicit CellView(const ClusterView& view);

  // Returns null unless `server` answers, and has reported on `group`.
  const CellGroupReport* find_report(GroupId group, ServerId server) const;
  // Includes the servers that are down.
  std::span<const Holder> get_holders(GroupId group) const;
  // Returns the largest reported size of a position of the set.
  uint64_t estimate_position_bytes(const CodeTable& table, uint32_t set_index) const;
  // Whether an answering server's audit has found that the set needs no cells. A size of 0 proves
  // nothing, since the servers that have cells may be silent or have lost them.
  bool is_set_empty(const CodeTable& table, uint32_t set_index) const;
  // Returns the positions of the set that are not known to be complete on an answering owner,
  // leaving out `excluded_server`.
  uint32_t count_incomplete_positions(const CodeTable& table, uint32_t set_index,
                                      std::optional<ServerId> excluded_server = {}) const;
  // Whether `server` is removed and down.
  bool is_gone(ServerId server) const;
  // Whether more than kParityCellCount owners are gone or lack cells, or one has found a lost
  // stripe.
  bool is_set_lost(const CodeTable& table, uint32_t set_index) const;

 private:
  const ClusterView& view_;
  absl::flat_hash_map<GroupId, std::vector<Holder>> holders_;
};

}  // namespace ldfs
