// Makes calls of the C API while a pthread_cancel() is pending. They must all finish.
//
// Usage: cancelled_client CONFIG_PATH
#include <err.h>
#include <fcntl.h>
#include <ldfs/ldfs.h>
#include <pthread.h>
#include <stdbool.h>
#include <unistd.h>

static bool is_complete;

static void* write_file(void* config_path) {
  ldfs_client* client;
  ldfs_request* request;
  ldfs_io write = {.operation = LDFS_WRITE, .buffer = "data", .length = 4};
  pthread_cancel(pthread_self());
  if (ldfs_connect(config_path, &client) < 0 ||
      ldfs_open(client, "/file", O_WRONLY | O_CREAT, 0644, &write.file) < 0 ||
      ldfs_submit(client, &write, 1, &request) < 0 || ldfs_wait(request) < 0 ||
      ldfs_close(write.file) < 0) {
    _exit(2);
  }
  ldfs_disconnect(client);
  is_complete = true;
  pthread_testcancel();
  return NULL;
}

int main(int argc, char** argv) {
  pthread_t thread;
  void* result;
  if (argc != 2 || pthread_create(&thread, NULL, write_file, argv[1]) != 0) return 2;
  pthread_join(thread, &result);
  if (!is_complete) errx(1, "the cancellation took effect inside a call");
  if (result != PTHREAD_CANCELED) errx(1, "the cancellation was lost");
}
