// A failed call of the C API in an exit handler must not change the program's memory.
#include <ldfs/ldfs.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { BLOCK_COUNT = 256 };

static void check_memory(void) {
  static char* blocks[BLOCK_COUNT];
  for (size_t size = 1; size < BLOCK_COUNT; ++size) blocks[size] = memset(malloc(size), 'A', size);
  if (ldfs_set_timeout(NULL, 1) == 0 || !strstr(ldfs_get_last_error(), "NULL")) _exit(2);
  for (size_t size = 1; size < BLOCK_COUNT; ++size) {
    if (blocks[size][0] != 'A') _exit(1);
  }
}

int main(void) {
  ldfs_set_timeout(NULL, 1);
  return atexit(check_memory);
}
