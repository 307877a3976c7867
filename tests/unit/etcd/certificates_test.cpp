#include "etcd/certificates.h"

#include <gtest/gtest.h>

#include "common/local_file.h"
#include "unit/temporary_directory.h"

namespace ldfs::etcd {
namespace {

TEST(CertificatesTest, CheckFindsFilesThatEtcdCannotUse) {
  const TemporaryDirectory directory;
  const TlsFiles files{directory.get_path()};
  const auto check_files = [&](const std::string& authority, const CertifiedKey& key,
                               const std::string& address) {
    EXPECT_TRUE(write_private_file(files.get_authority_path(), authority).ok());
    EXPECT_TRUE(write_private_file(files.get_certificate_path(), key.certificate).ok());
    EXPECT_TRUE(write_private_file(files.get_key_path(), key.private_key).ok());
    return get_errno(check_tls_files(files, address));
  };
  const CertifiedKey authority = create_authority();
  const CertifiedKey key = issue_certificate(authority, "host").value();
  EXPECT_EQ(check_files(authority.certificate, key, "host:1"), 0);
  EXPECT_EQ(
      check_files(authority.certificate, issue_certificate(authority, "::1").value(), "[::1]:1"),
      0);
  EXPECT_EQ(check_files(authority.certificate + create_authority().certificate, key, "host:1"), 0);
  EXPECT_EQ(check_files(authority.certificate + key.private_key, key, "host:1"), EKEYREJECTED);
  EXPECT_EQ(check_files(authority.certificate, key, "other:1"), EKEYREJECTED);
  EXPECT_EQ(check_files(create_authority().certificate, key, "host:1"), EKEYREJECTED);
  EXPECT_EQ(check_files("\xef\xbb\xbf" + authority.certificate, key, "host:1"), EKEYREJECTED);
  EXPECT_EQ(check_files(authority.certificate, {key.certificate, authority.private_key}, "host:1"),
            EKEYREJECTED);
}

}  // namespace
}  // namespace ldfs::etcd
