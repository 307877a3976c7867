// The private certificate authority under which managers and etcd members authenticate each other.
#pragma once

#include <filesystem>
#include <string>

#include "common/status.h"

namespace ldfs::etcd {

// Both in PEM format.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

// The files of one manager, all in `directory`.
struct TlsFiles {
  std::filesystem::path directory;

  std::string get_authority_path() const { return directory / "etcd-ca.crt"; }
  std::string get_certificate_path() const { return directory / "etcd.crt"; }
  std::string get_key_path() const { return directory / "etcd.key"; }
};

// Fails with EKEYREJECTED, and names the file, if etcd cannot use `files` at `address`.
Status check_tls_files(const TlsFiles& files, const std::string& address);

CertifiedKey create_authority();
// Returns a certificate for both ends of a connection. `host` is a DNS name or an IP address.
StatusOr<CertifiedKey> issue_certificate(const CertifiedKey& authority, const std::string& host);

}  // namespace ldfs::etcd
