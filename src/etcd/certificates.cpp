#include "etcd/certificates.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <memory>

#include "common/address.h"
#include "common/local_file.h"

namespace ldfs::etcd {
namespace {

template <auto kFree>
struct Deleter {
  void operator()(auto* pointer) const { kFree(pointer); }
};

using Bio = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Extension = std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>>;
using OctetString = std::unique_ptr<ASN1_OCTET_STRING, Deleter<ASN1_OCTET_STRING_free>>;
using PrivateKey = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;

PrivateKey generate_key() {
  PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  LDFS_CHECK(key != nullptr);
  return key;
}

// The certificate is valid at all times, so that neither expiry nor a wrong clock stops a cluster.
Certificate create_certificate(EVP_PKEY* key, const char* common_name) {
  Certificate certificate(X509_new());
  X509* raw = certificate.get();
  uint64_t serial = 0;
  LDFS_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1);
  LDFS_CHECK(X509_set_version(raw, X509_VERSION_3) == 1);
  LDFS_CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(raw), serial) == 1);
  LDFS_CHECK(ASN1_TIME_set_string_X509(X509_getm_notBefore(raw), "19700101000000Z") == 1);
  LDFS_CHECK(ASN1_TIME_set_string_X509(X509_getm_notAfter(raw), "99991231235959Z") == 1);
  LDFS_CHECK(X509_set_pubkey(raw, key) == 1);
  LDFS_CHECK(X509_NAME_add_entry_by_txt(X509_get_subject_name(raw), "CN", MBSTRING_ASC,
                                        reinterpret_cast<const unsigned char*>(common_name), -1, -1,
                                        0) == 1);
  return certificate;
}

void add_extension(X509* certificate, int identifier, const std::string& value) {
  const Extension extension(X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()));
  LDFS_CHECK(extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1);
}

std::string get_contents(const Bio& bio) {
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bio.get(), &data));
  return {data, size};
}

CertifiedKey sign_certificate(X509* certificate, EVP_PKEY* key, X509* issuer,
                              EVP_PKEY* issuer_key) {
  LDFS_CHECK(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1);
  LDFS_CHECK(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
  const Bio certificate_text(BIO_new(BIO_s_mem()));
  const Bio key_text(BIO_new(BIO_s_mem()));
  LDFS_CHECK(PEM_write_bio_X509(certificate_text.get(), certificate) == 1);
  LDFS_CHECK(PEM_write_bio_PrivateKey(key_text.get(), key, nullptr, nullptr, 0, nullptr, nullptr) ==
             1);
  return {get_contents(certificate_text), get_contents(key_text)};
}

Bio open_text(const std::string& text) { return Bio(BIO_new_mem_buf(text.c_str(), -1)); }

// Unlike OpenSSL, etcd accepts no byte order mark before the first line.
std::string read_pem_file(const std::string& path) {
  return "\n" + read_local_file(path).value_or("");
}

// etcd parses every PEM block of the authority's file as a certificate.
bool has_only_certificates(const std::string& text) {
  const Bio input = open_text(text);
  while (true) {
    char* name = nullptr;
    char* header = nullptr;
    uint8_t* data = nullptr;
    long size = 0;
    if (PEM_read_bio(input.get(), &name, &header, &data, &size) != 1) return true;
    const uint8_t* position = data;
    const Certificate certificate(d2i_X509(nullptr, &position, size));
    OPENSSL_free(name);
    OPENSSL_free(header);
    OPENSSL_free(data);
    if (!certificate) return false;
  }
}

Status make_pem_error(const std::string& path) {
  return make_error(EKEYREJECTED, "{:?} is not a readable PEM file without a byte order mark",
                    path);
}

}  // namespace

Status check_tls_files(const TlsFiles& files, const std::string& address) {
  const auto read_certificate = [](const std::string& path) {
    return Certificate(
        PEM_read_bio_X509(open_text(read_pem_file(path)).get(), nullptr, nullptr, nullptr));
  };
  const Certificate authority = read_certificate(files.get_authority_path());
  if (!authority) return make_pem_error(files.get_authority_path());
  if (!has_only_certificates(read_pem_file(files.get_authority_path()))) {
    return make_error(EKEYREJECTED, "{:?} has a PEM block that is not a certificate",
                      files.get_authority_path());
  }
  const Certificate certificate = read_certificate(files.get_certificate_path());
  if (!certificate) return make_pem_error(files.get_certificate_path());
  std::string passphrase;  // Without one, OpenSSL would prompt for it.
  const PrivateKey key(PEM_read_bio_PrivateKey(open_text(read_pem_file(files.get_key_path())).get(),
                                               nullptr, nullptr, passphrase.data()));
  if (!key) return make_pem_error(files.get_key_path());
  if (X509_check_private_key(certificate.get(), key.get()) != 1) {
    return make_error(EKEYREJECTED, "{:?} is not the key of {:?}", files.get_key_path(),
                      files.get_certificate_path());
  }
  if (X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) != 1) {
    return make_error(EKEYREJECTED, "{:?} is not the issuer of {:?}", files.get_authority_path(),
                      files.get_certificate_path());
  }
  const std::string host = parse_address(address).value_or(HostAndPort{}).host;
  if (X509_check_ip_asc(certificate.get(), host.c_str(), 0) != 1 &&
      X509_check_host(certificate.get(), host.c_str(), host.size(), 0, nullptr) != 1) {
    return make_error(EKEYREJECTED, "{:?} is not issued for the host {:?}",
                      files.get_certificate_path(), host);
  }
  return OkStatus();
}

CertifiedKey create_authority() {
  const PrivateKey key = generate_key();
  const Certificate certificate = create_certificate(key.get(), "ldfs etcd authority");
  add_extension(certificate.get(), NID_basic_constraints, "critical,CA:TRUE");
  add_extension(certificate.get(), NID_key_usage, "critical,keyCertSign");
  return sign_certificate(certificate.get(), key.get(), certificate.get(), key.get());
}

StatusOr<CertifiedKey> issue_certificate(const CertifiedKey& authority, const std::string& host) {
  const Certificate issuer(
      PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr));
  const PrivateKey issuer_key(
      PEM_read_bio_PrivateKey(open_text(authority.private_key).get(), nullptr, nullptr, nullptr));
  if (!issuer || !issuer_key) {
    return make_error(EINVAL, "the certificate authority's files are not in PEM format");
  }
  const PrivateKey key = generate_key();
  const Certificate certificate = create_certificate(key.get(), "ldfs manager");
  const bool is_ip_address = OctetString(a2i_IPADDRESS(host.c_str())) != nullptr;
  add_extension(certificate.get(), NID_subject_alt_name, (is_ip_address ? "IP:" : "DNS:") + host);
  add_extension(certificate.get(), NID_key_usage, "critical,digitalSignature");
  // etcd's JSON gateway connects to its own gRPC port with the server's certificate.
  add_extension(certificate.get(), NID_ext_key_usage, "serverAuth,clientAuth");
  return sign_certificate(certificate.get(), key.get(), issuer.get(), issuer_key.get());
}

}  // namespace ldfs::etcd
