// Usage: mpiio_semantics CASE PATH...
// Checks what MPI-IO calls return on four or more ranks, of which rank r uses PATH r modulo their
// count. main() lists the cases.
#include <fcntl.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#define EXPECT(condition) check_condition(condition, #condition, __LINE__)
#define EXPECT_CLASS(call, expected_class) EXPECT(get_error_class(call) == (expected_class))
#define CHECK(call) EXPECT_CLASS(call, MPI_SUCCESS)

static int rank, rank_count;
static const char* path;

static void check_condition(bool condition, const char* text, int line) {
  if (condition) return;
  fprintf(stderr, "rank %d, line %d: %s failed\n", rank, line, text);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static int get_error_class(int error_code) {
  int error_class;
  MPI_Error_class(error_code, &error_class);
  return error_class;
}

static int try_open(int access_mode, MPI_File* file) {
  return MPI_File_open(MPI_COMM_WORLD, path, access_mode, MPI_INFO_NULL, file);
}

static MPI_File create_file(int access_mode) {
  MPI_File file;
  CHECK(try_open(access_mode | MPI_MODE_CREATE | MPI_MODE_DELETE_ON_CLOSE, &file));
  return file;
}

static MPI_Offset get_size(MPI_File file) {
  MPI_Offset size;
  CHECK(MPI_File_get_size(file, &size));
  return size;
}

static void set_interleaved_view(MPI_File file, MPI_Offset displacement, MPI_Datatype element) {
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
static int find_descriptor(const char* text) {
  for (int descriptor = 0; descriptor < 1000; descriptor++) {
    char link_path[32], target[4096] = "";
    sprintf(link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, target, sizeof(target) - 1) > 0 && strstr(target, text))
      return descriptor;
  }
  return -1;
}

static int handler_call_count;

static void count_handler_call(MPI_File* file, int* error_code, ...) {
  handler_call_count += file && *error_code != MPI_SUCCESS;
}

static void check_open(void) {
  MPI_Errhandler handler;
  MPI_File_create_errhandler(count_handler_call, &handler);
  MPI_File_set_errhandler(MPI_FILE_NULL, handler);
  MPI_File other_file;
  EXPECT_CLASS(try_open(MPI_MODE_RDONLY, &other_file), MPI_ERR_NO_SUCH_FILE);
  EXPECT(other_file == MPI_FILE_NULL && handler_call_count == 1);
  if (rank == 1) {  // The creation must wait for this.
    usleep(100000);
    unlink(path);
  }
  MPI_File file = create_file(MPI_MODE_WRONLY);
  EXPECT_CLASS(MPI_File_read(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_ACCESS);
  EXPECT(handler_call_count == 2);
  EXPECT(find_descriptor(rank == 0 ? path : "/.ldfs-grant-") >= 0);
  EXPECT_CLASS(try_open(MPI_MODE_RDONLY | MPI_MODE_CREATE, &other_file), MPI_ERR_AMODE);
  EXPECT_CLASS(try_open(rank ? MPI_MODE_RDWR : MPI_MODE_RDONLY, &other_file), MPI_ERR_NOT_SAME);
  EXPECT_CLASS(try_open(MPI_MODE_RDWR | MPI_MODE_CREATE | MPI_MODE_EXCL, &other_file),
               MPI_ERR_FILE_EXISTS);

  CHECK(MPI_File_set_size(file, 4000));
  CHECK(MPI_File_preallocate(file, 10));
  EXPECT(get_size(file) == 4000);
  CHECK(MPI_File_preallocate(file, 4004));
  CHECK(try_open(MPI_MODE_RDONLY | MPI_MODE_APPEND, &other_file));
  MPI_Offset position, shared_position;
  CHECK(MPI_File_get_position(other_file, &position));
  CHECK(MPI_File_get_position_shared(other_file, &shared_position));
  EXPECT(position == 4004 && shared_position == 4004);
  EXPECT_CLASS(MPI_File_write(other_file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_READ_ONLY);
  set_interleaved_view(other_file, 0, MPI_INT);
  CHECK(MPI_File_seek(other_file, 0, MPI_SEEK_END));
  CHECK(MPI_File_get_position(other_file, &position));
  EXPECT(position == (1000 - rank) / rank_count + 1);
  CHECK(MPI_File_close(&other_file));
  CHECK(MPI_File_close(&file));
  EXPECT(file == MPI_FILE_NULL && access(path, F_OK) != 0);
}

// Rank 0 is also the aggregator of these calls.
static void check_failure_of_one_rank(void) {
  static int values[100000];
  MPI_Status status;
  MPI_File file = create_file(MPI_MODE_RDWR);
  EXPECT_CLASS(MPI_File_write_all(file, values, rank == 2 ? -1 : 1, MPI_INT, &status),
               MPI_ERR_COUNT);
  // From here on, its writes fail with ENOSPC and its reads with EBADF.
  if (rank == 0) dup2(open("/dev/full", O_WRONLY), find_descriptor(path));
  EXPECT_CLASS(MPI_File_write_ordered(file, values, 100000, MPI_INT, &status), MPI_ERR_NO_SPACE);
  set_interleaved_view(file, 0, MPI_INT);
  const int count = rank == 0 ? 0 : 10000;
  EXPECT_CLASS(MPI_File_write_all(file, values, count, MPI_INT, &status), MPI_ERR_NO_SPACE);
  EXPECT_CLASS(MPI_File_write_all_begin(file, values, count, MPI_INT), MPI_ERR_NO_SPACE);
  EXPECT_CLASS(MPI_File_write_all_end(file, values, &status), MPI_ERR_NO_SPACE);
  EXPECT_CLASS(MPI_File_read_all(file, values, count, MPI_INT, &status), MPI_ERR_IO);
  CHECK(MPI_File_close(&file));
}

// $OUTAGE_COMMAND is a shell command that stops the servers.
static void check_outage(void) {
  int values[100] = {0};
  MPI_Status status;
  MPI_File file = create_file(MPI_MODE_RDWR);
  set_interleaved_view(file, 0, MPI_INT);
  CHECK(MPI_File_write_at_all(file, 0, values, 100, MPI_INT, &status));
  EXPECT(rank > 0 || system(getenv("OUTAGE_COMMAND")) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_CLASS(MPI_File_read_at_all(file, 0, values, rank % 2 * 100, MPI_INT, &status), MPI_ERR_IO);
  EXPECT_CLASS(MPI_File_read_at(file, 0, values, 100, MPI_INT, &status), MPI_ERR_IO);
  MPI_Request request;
  EXPECT_CLASS(MPI_File_iwrite_all(file, values, rank == 1, MPI_INT, &request),
               rank == 1 ? MPI_ERR_IO : MPI_SUCCESS);
  CHECK(MPI_Wait(&request, &status));
  EXPECT_CLASS(MPI_File_sync(file), MPI_ERR_IO);
}

static void check_refusals(void) {
  MPI_File file = create_file(MPI_MODE_RDWR);
  EXPECT_CLASS(MPI_File_set_atomicity(file, 1), MPI_ERR_UNSUPPORTED_OPERATION);
  CHECK(MPI_File_set_atomicity(file, 0));
  EXPECT_CLASS(MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "external32", MPI_INFO_NULL),
               MPI_ERR_UNSUPPORTED_DATAREP);
  EXPECT(MPI_File_write(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  EXPECT(get_size(file) == 0);
  CHECK(MPI_File_close(&file));
}

// Only the MPI library's own implementation accepts atomic mode.
static void check_pass_through(void) {
  MPI_File file = create_file(MPI_MODE_RDWR | MPI_MODE_EXCL);
  EXPECT(getenv("ROMIO_HINTS") == NULL);
  CHECK(MPI_File_set_atomicity(file, 1));
  CHECK(MPI_File_write_at_all(file, rank, &rank, 1, MPI_BYTE, MPI_STATUS_IGNORE));
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(get_size(file) == rank_count);
  CHECK(MPI_File_close(&file));
}

// Concurrent calls store every record once, and those of one rank in their order.
static void check_shared_pointer(void) {
  enum { RECORD_COUNT = 20 };
  MPI_File file = create_file(MPI_MODE_RDWR);
  for (int index = 0; index < RECORD_COUNT; index++) {
    CHECK(MPI_File_write_shared(file, ((int[]){rank, index}), 2, MPI_INT, MPI_STATUS_IGNORE));
  }
  CHECK(MPI_File_seek_shared(file, -8, MPI_SEEK_CUR));
  MPI_Offset position;
  CHECK(MPI_File_get_position_shared(file, &position));
  EXPECT(position + 8 == get_size(file) && position + 8 == rank_count * RECORD_COUNT * 8);
  int next_index = 0, record[2];
  for (int index = 0; index < rank_count * RECORD_COUNT; index++) {
    CHECK(MPI_File_read(file, record, 2, MPI_INT, MPI_STATUS_IGNORE));
    if (record[0] == rank) EXPECT(record[1] == next_index++);
  }
  EXPECT(next_index == RECORD_COUNT);
  CHECK(MPI_File_close(&file));
}

static long get_peak_memory(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * 1024;
}

// Ranges of one byte need the most memory. A list of a rank's ranges would take 192 MiB.
static void check_memory_limit(void) {
  enum { LENGTH = 12 << 20 };
  static char bytes[LENGTH];
  for (int index = 0; index < LENGTH; index++) bytes[index] = index % 101 + rank;
  MPI_File file = create_file(MPI_MODE_RDWR);
  const long initial_memory = get_peak_memory();
  set_interleaved_view(file, 0, MPI_BYTE);
  CHECK(MPI_File_write_at_all(file, 0, bytes, LENGTH, MPI_BYTE, MPI_STATUS_IGNORE));
  memset(bytes, 0, LENGTH);
  CHECK(MPI_File_read_at_all(file, 0, bytes, LENGTH, MPI_BYTE, MPI_STATUS_IGNORE));
  for (int index = 0; index < LENGTH; index++) EXPECT(bytes[index] == (char)(index % 101 + rank));
  EXPECT(get_peak_memory() - initial_memory < 80 << 20);
  CHECK(MPI_File_close(&file));
}

int main(int argc, char** argv) {
  const struct {
    const char* name;
    void (*check)(void);
  } cases[] = {{"open", check_open},
               {"failure_of_one_rank", check_failure_of_one_rank},
               {"outage", check_outage},
               {"refusals", check_refusals},
               {"pass_through", check_pass_through},
               {"shared_pointer", check_shared_pointer},
               {"memory_limit", check_memory_limit}};
  for (size_t index = 0; argc > 2 && index < sizeof(cases) / sizeof(cases[0]); index++) {
    if (strcmp(argv[1], cases[index].name) != 0) continue;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    path = argv[2 + rank % (argc - 2)];
    cases[index].check();
    return MPI_Finalize();
  }
  return 64;
}
