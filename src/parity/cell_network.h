#pragma once

#include <memory>

#include "protocol/code_table.h"
#include "transport/connection.h"

namespace ldfs {

// How a client or a server reaches the servers that store cells.
class CellNetwork {
 public:
  virtual ~CellNetwork() = default;

  virtual Clock& get_clock() = 0;
  // Indexed by CodeTable::id. Valid until the caller next suspends.
  virtual std::span<const CodeTable> get_code_tables() const = 0;
  // Returns the connection to `server`, which may still be opening, or null if its address is
  // unknown. Each frame needs a Destination.
  virtual std::shared_ptr<Connection> connect(ServerId server) = 0;
  // Whether a read should avoid `server`, because it has failed or is silent.
  virtual bool is_suspected(ServerId server) = 0;
  // Call it repeatedly while a request to `server` is overdue.
  virtual void check_liveness(ServerId server) = 0;
  // Starts to fetch newer tables and addresses, if there are any.
  virtual void refresh_tables() = 0;
};

}  // namespace ldfs
