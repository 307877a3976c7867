#include <sys/resource.h>

#include "cli/commands.h"

namespace ldfs::cli {
namespace {

void add_commands(Command root) {
  // One line for each source file.
  add_cluster_commands(root);
  add_mount_command(root);
  add_node_commands(root);
  add_server_commands(root);
  add_status_commands(root);
  add_top_command(root);
  add_scrub_command(root);
  add_credential_commands(root);
  add_transfer_commands(root);
  add_listing_commands(root);
  add_modification_commands(root);
  add_run_command(root);
  add_bench_commands(root);
  add_check_commands(root);
}

// A server has a connection for each client, far more than the usual soft limit of 1,024.
void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace
}  // namespace ldfs::cli

int main(int argc, char** argv) {
  ldfs::cli::raise_open_file_limit();
  return ldfs::cli::Command::run_program(argc, argv, ldfs::cli::add_commands);
}
