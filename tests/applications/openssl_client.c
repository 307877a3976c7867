/* Usage: openssl_client CONFIG_PATH. Connects and writes /file after OpenSSL's exit handler. */
#include <fcntl.h>
#include <ldfs/ldfs.h>
#include <openssl/crypto.h>
#include <stdlib.h>

static const char* config_path;

static void write_file(void) {
  ldfs_client* client = NULL;
  ldfs_file* file = NULL;
  if (ldfs_connect(config_path, &client) != 0 ||
      ldfs_open(client, "/file", O_WRONLY | O_CREAT, 0644, &file) != 0 ||
      ldfs_pwrite(file, "data", 4, 0) != 4) {
    _Exit(EXIT_FAILURE);
  }
}

int main(int argc, char** argv) {
  if (argc != 2) return EXIT_FAILURE;
  config_path = argv[1];
  /* Exit handlers run in reverse order of registration. */
  if (atexit(write_file) != 0) return EXIT_FAILURE;
  return OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, NULL) == 1 ? EXIT_SUCCESS : EXIT_FAILURE;
}
