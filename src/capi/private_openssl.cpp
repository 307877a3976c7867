// Defines no external symbol, so only libldfs.so contains this file.
#include <openssl/crypto.h>

namespace ldfs {
namespace {

// The provider and engine modules that openssl.cnf names would call the application's libcrypto.
[[gnu::constructor]] void initialize_private_openssl() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT | OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
}

}  // namespace
}  // namespace ldfs
