#include "client/routing/client_cell_network.h"

namespace ldfs {

std::shared_ptr<Connection> ClientCellNetwork::connect(ServerId server) {
  if (server >= pool_.get_server_count()) return nullptr;
  if (!pool_.get_connection(server)) pool_.query_fences(server);
  return pool_.get_connection(server);
}

// No read goes to a suspected server, so this call also looks for its return.
bool ClientCellNetwork::is_suspected(ServerId server) {
  if (server >= pool_.get_server_count()) return false;
  const Status& failure = pool_.get_last_failure(server);
  // The read must return that error.
  if (is_credential_rejection(failure)) return false;
  const bool is_silent = pool_.is_silent(server);
  if (failure.ok() && !is_silent) return false;
  if (is_silent || pool_.has_fence_query(server)) {
    pool_.check_liveness(server);
  } else {
    pool_.poll_fences(server);
  }
  return true;
}

void ClientCellNetwork::check_liveness(ServerId server) {
  if (server < pool_.get_server_count()) pool_.check_liveness(server);
}

}  // namespace ldfs
