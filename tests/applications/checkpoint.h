// Record layout, byte pattern and exit codes shared by the C acceptance cases.
#pragma once

#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { RECORD_BYTES = 47008, RECORDS_PER_RANK = 32 };
enum { EXIT_WRONG_BYTES = 1, EXIT_IO_ERROR = 2, EXIT_USAGE = 64 };

// Never returns 0, so a hole always counts as wrong bytes.
static inline unsigned char get_expected_byte(long record_index, long byte_index) {
  uint64_t offset = (uint64_t)record_index * RECORD_BYTES + byte_index;
  return 1 + (offset * 0x9E3779B97F4A7C15u >> 32) % 255;
}

static inline void fill_record(unsigned char* record, long record_index, long record_bytes) {
  for (long i = 0; i < record_bytes; i++) record[i] = get_expected_byte(record_index, i);
}

static inline long count_wrong_bytes(const unsigned char* record, long record_index,
                                     long record_bytes) {
  long wrong_bytes = 0;
  for (long i = 0; i < record_bytes; i++)
    wrong_bytes += record[i] != get_expected_byte(record_index, i);
  return wrong_bytes;
}

// Returns the index of argv[1] in the NULL-terminated mode_names, or prints the usage and exits.
static inline int parse_mode(int argc, char** argv, const char* const* mode_names) {
  for (int i = 0; argc >= 3 && mode_names[i]; i++)
    if (strcmp(argv[1], mode_names[i]) == 0) return i;
  fprintf(stderr, "usage: %s MODE PATH...\nMODE:", argv[0]);
  for (int i = 0; mode_names[i]; i++) fprintf(stderr, " %s", mode_names[i]);
  fprintf(stderr, "\nEvery PATH names the same file; rank r uses PATH[r %% path_count].\n");
  exit(EXIT_USAGE);
}

static inline const char* get_rank_path(int argc, char** argv, int rank) {
  return argv[2 + rank % (argc - 2)];
}
