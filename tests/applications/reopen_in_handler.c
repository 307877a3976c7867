// The handler of SIGUSR1 reopens and locks a file during a write of the main thread of two.
//
// Usage: reopen_in_handler PATH flock|flock_pwrite|fcntl_pwrite|append LENGTH
// The mode append uses fcntl and O_APPEND, and checks the offsets of both descriptions.
// Before and after the write, it prints an empty line and reads one.
// Exit status: 0 if all results are correct, 1 after a wrong result, 2 if the set-up failed.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

static const char* path;
static bool uses_flock, uses_append;
static volatile sig_atomic_t descriptor, lock_count;

static void open_and_lock_file(void) {
  descriptor = open(path, O_WRONLY | O_CREAT | (uses_append ? O_APPEND : 0), 0644);
  struct flock lock = {.l_type = F_WRLCK};
  lock_count +=
      (uses_flock ? flock(descriptor, LOCK_EX | LOCK_NB) : fcntl(descriptor, F_SETLK, &lock)) == 0;
}

static void reopen_file(int signal_number) {
  (void)signal_number;
  close(descriptor);
  open_and_lock_file();
}

static void* wait_for_exit(void* argument) {
  pause();
  return argument;
}

static void wait_for_test(void) {
  if (puts("") == EOF || fflush(stdout) != 0 || getchar() == EOF) errx(2, "the test has ended");
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) errx(2, "usage: reopen_in_handler PATH MODE LENGTH");
  path = arguments[1];
  uses_flock = strstr(arguments[2], "flock") != NULL;
  uses_append = strcmp(arguments[2], "append") == 0;
  const ssize_t length = atol(arguments[3]);
  char* const data = malloc(length);
  pthread_t thread;
  if (!data || pthread_create(&thread, NULL, wait_for_exit, NULL) != 0) errx(2, "out of memory");
  memset(data, 'x', length);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, NULL);
  signal(SIGUSR1, reopen_file);
  open_and_lock_file();
  const int original = uses_append ? dup(descriptor) : -1;
  wait_for_test();
  const ssize_t count = strstr(arguments[2], "pwrite") ? pwrite(descriptor, data, length, 0)
                                                       : write(descriptor, data, length);
  free(data);
  wait_for_test();
  if (count != length || lock_count != 2) errx(1, "count=%zd lock_count=%d", count, lock_count);
  if (!uses_append) return 0;
  const long old_offset = lseek(original, 0, SEEK_CUR);
  const long new_offset = lseek(descriptor, 0, SEEK_CUR);
  if (old_offset != length || new_offset != 0)
    errx(1, "old_offset=%ld new_offset=%ld", old_offset, new_offset);
  return 0;
}
