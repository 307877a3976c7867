#include "cli/commands.h"

namespace ldfs::cli {

void add_node_commands(Command root) {
  root.add_command("server", "Run, drain or remove a storage server",
                   "ldfs server run --config /etc/ldfs/server-0/server.toml");
  root.add_command("manager", "Run or remove a manager",
                   "ldfs manager run --config /etc/ldfs/manager-0/manager.toml");
}

}  // namespace ldfs::cli
