// What the programs with the usage `PROGRAM CASE PATH...` share. They run on four or more ranks, of
// which rank r uses PATH r modulo their count.
#pragma once

#include <fcntl.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define EXPECT(condition) check_condition(condition, #condition, __LINE__)
#define EXPECT_CLASS(call, expected_class) EXPECT(get_error_class(call) == (expected_class))
#define CHECK(call) EXPECT_CLASS(call, MPI_SUCCESS)

static int rank, rank_count;
static const char* path;

static inline void check_condition(bool condition, const char* text, int line) {
  if (condition) return;
  fprintf(stderr, "rank %d, line %d: %s failed\n", rank, line, text);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static inline int get_error_class(int error_code) {
  int error_class;
  MPI_Error_class(error_code, &error_class);
  return error_class;
}

static inline int try_open(int access_mode, MPI_File* file) {
  return MPI_File_open(MPI_COMM_WORLD, path, access_mode, MPI_INFO_NULL, file);
}

static inline MPI_File create_file(int access_mode) {
  MPI_File file;
  CHECK(try_open(access_mode | MPI_MODE_CREATE | MPI_MODE_DELETE_ON_CLOSE, &file));
  return file;
}

static inline MPI_Offset get_size(MPI_File file) {
  MPI_Offset size;
  CHECK(MPI_File_get_size(file, &size));
  return size;
}

static inline void set_interleaved_view(MPI_File file, MPI_Offset displacement,
                                        MPI_Datatype element) {
  int size;
  MPI_Type_size(element, &size);
  MPI_Datatype type;
  MPI_Type_create_resized(element, 0, rank_count * size, &type);
  MPI_Type_commit(&type);
  CHECK(
      MPI_File_set_view(file, displacement + rank * size, element, type, "native", MPI_INFO_NULL));
  MPI_Type_free(&type);
}

// Returns the descriptor whose path contains `text`, or -1.
static inline int find_descriptor(const char* text) {
  for (int descriptor = 0; descriptor < 1000; descriptor++) {
    char link_path[32], target[4096] = "";
    sprintf(link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, target, sizeof(target) - 1) > 0 && strstr(target, text))
      return descriptor;
  }
  return -1;
}

static int handler_call_count;

static inline void count_handler_call(MPI_File* file, int* error_code, ...) {
  handler_call_count += file && *error_code != MPI_SUCCESS;
}

typedef struct {
  const char* name;
  void (*check)(void);
  int thread_level;
} Case;

// `cases` ends with an empty entry. Returns the exit status.
static inline int run_case(const Case* cases, int argc, char** argv) {
  for (; argc > 2 && cases->name; cases++) {
    if (strcmp(argv[1], cases->name) != 0) continue;
    int thread_level;
    MPI_Init_thread(NULL, NULL, cases->thread_level, &thread_level);
    EXPECT(thread_level == cases->thread_level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    path = argv[2 + rank % (argc - 2)];
    cases->check();
    return MPI_Finalize();
  }
  return 64;
}
