#include <fcntl.h>
#include <openssl/crypto.h>
#include <sys/socket.h>
#include <unistd.h>

#include "cli/commands.h"
#include "cli/open_file_limit.h"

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
  add_usage_commands(root);
  add_encode_command(root);
  add_run_command(root);
  add_bench_commands(root);
  add_check_commands(root);
}

// Otherwise a connection or data file would get the number of a closed standard descriptor, and its
// output. An unconnected socket fails all I/O and, unlike /dev/null, an open of /dev/stdin. Each
// new descriptor gets the lowest free number. The program of `ldfs run` finds them closed again.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  }
  if (fcntl(STDERR_FILENO, F_GETFD) < 0) open("/dev/null", O_WRONLY | O_CLOEXEC);
}

}  // namespace
}  // namespace ldfs::cli

int main(int argc, char** argv) {
  ldfs::cli::reserve_standard_descriptors();
  ldfs::cli::raise_open_file_limit();
  // The protocol fixes its algorithms, and openssl.cnf could hide them. libldfs.so does the same.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT | OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
  return ldfs::cli::Command::run_program(argc, argv, ldfs::cli::add_commands);
}
