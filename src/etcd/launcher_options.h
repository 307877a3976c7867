#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "etcd/certificates.h"
#include "protocol/credential.h"

namespace ldfs::etcd {

// The "HOST:PORT" addresses of one manager's launcher and etcd member.
struct ManagerEndpoints {
  std::string name;
  std::string launcher_address;
  std::string client_address;
  std::string peer_address;

  std::string get_client_url() const { return "https://" + client_address; }
  std::string get_peer_url() const { return "https://" + peer_address; }
};

struct LauncherOptions {
  ClusterKey cluster_key;
  TlsFiles tls_files;
  // A file outside the data directory that permits starting with no data. The launcher deletes it
  // when it first has data.
  std::filesystem::path bootstrap_path;
  ManagerEndpoints local;
  ManagerEndpoints listen;  // The addresses that `local` is bound to.
  std::vector<ManagerEndpoints> peers;
  Duration election_timeout = 500ms;
  Duration min_start_timeout = 90s;          // Of a member that starts a cluster.
  uint64_t metadata_limit_bytes = 4 * kGiB;  // See StoreHealth::limit_bytes.
};

}  // namespace ldfs::etcd
