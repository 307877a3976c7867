// Usage: mpiio_semantics CASE PATH...
// Checks what MPI-IO calls return. main() lists the cases.
#include <pthread.h>
#include <sys/resource.h>

#include "mpiio_cases.h"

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
  CHECK(MPI_File_seek(file, 0, MPI_SEEK_CUR));
  EXPECT_CLASS(MPI_File_write_all_begin(file, values, count, MPI_INT), MPI_ERR_NO_SPACE);
  EXPECT_CLASS(MPI_File_write_all_end(file, values, &status), MPI_ERR_NO_SPACE);
  // These have two and three rounds, of which all but the last write in the background.
  for (int long_count = 1500000; long_count < 3000000; long_count += 1000000) {
    int* long_values = calloc(long_count, sizeof(int));
    EXPECT_CLASS(MPI_File_write_at_all(file, 0, long_values, long_count, MPI_INT, &status),
                 MPI_ERR_NO_SPACE);
    free(long_values);
  }
  CHECK(MPI_File_seek(file, 0, MPI_SEEK_CUR));
  EXPECT_CLASS(MPI_File_read_all(file, values, count, MPI_INT, &status), MPI_ERR_IO);
  EXPECT_CLASS(MPI_File_close(&file), MPI_ERR_COUNT);  // That of the first failed write.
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
  CHECK(MPI_File_iwrite_all(file, values, rank == 1, MPI_INT, &request));
  EXPECT_CLASS(MPI_Wait(&request, &status), rank == 1 ? MPI_ERR_IO : MPI_SUCCESS);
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
  EXPECT_CLASS(MPI_File_close(&file), MPI_ERR_UNSUPPORTED_DATAREP);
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

// The directory of `path` is local to the node, and `path` is a link to a file on a mount.
static void check_shared_pointer_through_link(void) {
  MPI_File file;
  CHECK(try_open(MPI_MODE_CREATE | MPI_MODE_RDWR, &file));
  for (int index = 0; index < 20; index++) {
    CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(get_size(file) == rank_count * 20 * 4);
  CHECK(MPI_File_close(&file));
}

// A write of one `type` from the middle of an array stores the bytes of MPI_Pack, or fails.
static int compare_with_pack(MPI_File file, MPI_Datatype type) {
  unsigned char bytes[200], expected[100], actual[100];
  for (int index = 0; index < 200; index++) bytes[index] = index;
  MPI_Type_commit(&type);
  int size = 0, count;
  MPI_Pack(bytes + 100, 1, type, expected, sizeof(expected), &size, MPI_COMM_SELF);
  MPI_Status status;
  const int result = MPI_File_write_at(file, rank * 100, bytes + 100, 1, type, &status);
  MPI_Type_free(&type);
  if (result != MPI_SUCCESS) return result;
  MPI_Get_count(&status, MPI_BYTE, &count);
  CHECK(MPI_File_read_at(file, rank * 100, actual, size, MPI_BYTE, &status));
  EXPECT(count == size && memcmp(actual, expected, size) == 0);
  return MPI_SUCCESS;
}

static void check_library_datatypes(void) {
  MPI_File file = create_file(MPI_MODE_RDWR);
  MPI_Datatype type;
  // MPICH refuses an undistributed dimension on several processes.
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  for (int index = 0; index < 4; index++) {
    int distributions[] = {MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_BLOCK};
    distributions[index % 2] = MPI_DISTRIBUTE_NONE;
    const int lengths[] = {MPI_DISTRIBUTE_DFLT_DARG, MPI_DISTRIBUTE_DFLT_DARG};
    if (MPI_Type_create_darray(4, rank % 4, 2, (int[]){6, 4}, distributions, lengths, (int[]){2, 2},
                               index < 2 ? MPI_ORDER_C : MPI_ORDER_FORTRAN, MPI_INT,
                               &type) == MPI_SUCCESS) {
      CHECK(compare_with_pack(file, type));
    }
  }
  // Open MPI takes a stride of -1 byte for the default one.
  MPI_Type_create_hvector(5, 1, -1, MPI_BYTE, &type);
  const int error_class = get_error_class(compare_with_pack(file, type));
  EXPECT(error_class == MPI_SUCCESS || error_class == MPI_ERR_TYPE);
  EXPECT_CLASS(MPI_File_close(&file), error_class);
}

static void clear_error(MPI_File* file, int* error_code, ...) {
  if (file) *error_code = MPI_SUCCESS;
}

static void check_handler_result(void) {
  MPI_Errhandler handler;
  MPI_File_create_errhandler(clear_error, &handler);
  MPI_File_set_errhandler(MPI_FILE_NULL, handler);
  MPI_File file;
  CHECK(try_open(MPI_MODE_RDONLY, &file));
  file = create_file(MPI_MODE_WRONLY);
  CHECK(MPI_File_read(file, &handler_call_count, 1, MPI_INT, MPI_STATUS_IGNORE));
  CHECK(MPI_File_close(&file));
}

// MPICH has 2,048 communicators. HDF5 opens each file on a duplicate of its own.
static void check_many_files(void) {
  enum { FILE_COUNT = 700 };
  static MPI_File files[FILE_COUNT];
  static MPI_Comm communicators[FILE_COUNT];
  for (int index = 0; index < FILE_COUNT; index++) {
    MPI_Comm_dup(MPI_COMM_SELF, &communicators[index]);
    CHECK(MPI_File_open(communicators[index], path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL,
                        &files[index]));
  }
  for (int index = 0; index < FILE_COUNT; index++) {
    CHECK(MPI_File_close(&files[index]));
    MPI_Comm_free(&communicators[index]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(rank > 0 || unlink(path) == 0);
}

static void* use_own_files(void* communicator) {
  enum { COUNT = 100 };
  const int number = MPI_Comm_c2f(*(MPI_Comm*)communicator);
  char name[4096];
  MPI_Comm_get_name(*(MPI_Comm*)communicator, name + sprintf(name, "%s", path), &(int){0});
  for (int round = 0; round < 3; round++) {
    MPI_File file;
    CHECK(MPI_File_open(*(MPI_Comm*)communicator, name,
                        MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL,
                        &file));
    int values[COUNT], read_values[COUNT];
    for (int index = 0; index < COUNT; index++) values[index] = number + index * rank_count + rank;
    CHECK(MPI_File_write_ordered(file, values, rank + 1, MPI_INT, MPI_STATUS_IGNORE));
    EXPECT(get_size(file) >= rank_count * (rank_count + 1) * 2);
    set_interleaved_view(file, 0, MPI_INT);
    CHECK(MPI_File_write_at_all(file, 0, values, COUNT, MPI_INT, MPI_STATUS_IGNORE));
    CHECK(MPI_File_read_at_all(file, 0, read_values, COUNT, MPI_INT, MPI_STATUS_IGNORE));
    EXPECT(memcmp(values, read_values, sizeof(values)) == 0);
    CHECK(MPI_File_close(&file));
  }
  return NULL;
}

// The files of congruent communicators share one duplicate.
static void check_threads(void) {
  MPI_File file = create_file(MPI_MODE_RDWR);
  MPI_Comm communicators[2];
  pthread_t threads[2];
  for (int index = 0; index < 2; index++) {
    MPI_Comm_dup(MPI_COMM_WORLD, &communicators[index]);
    MPI_Comm_set_name(communicators[index], index ? "-1" : "-0");
    pthread_create(&threads[index], NULL, use_own_files, &communicators[index]);
  }
  CHECK(MPI_File_close(&file));
  for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
}

// The file exists, and its directory is at its byte limit.
static void check_quota(void) {
  static int values[10000];
  MPI_File file;
  CHECK(try_open(MPI_MODE_RDWR, &file));
  set_interleaved_view(file, 0, MPI_INT);
  EXPECT_CLASS(MPI_File_write_all(file, values, 10000, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_QUOTA);
  EXPECT_CLASS(MPI_File_close(&file), MPI_ERR_QUOTA);
}

int main(int argc, char** argv) {
  const Case cases[] = {{"open", check_open, MPI_THREAD_SINGLE},
                        {"failure_of_one_rank", check_failure_of_one_rank, MPI_THREAD_SINGLE},
                        {"outage", check_outage, MPI_THREAD_SINGLE},
                        {"quota", check_quota, MPI_THREAD_SINGLE},
                        {"refusals", check_refusals, MPI_THREAD_SINGLE},
                        {"pass_through", check_pass_through, MPI_THREAD_SINGLE},
                        {"shared_pointer", check_shared_pointer, MPI_THREAD_SINGLE},
                        {"link", check_shared_pointer_through_link, MPI_THREAD_SINGLE},
                        {"memory_limit", check_memory_limit, MPI_THREAD_SINGLE},
                        {"library_datatypes", check_library_datatypes, MPI_THREAD_SINGLE},
                        {"handler_result", check_handler_result, MPI_THREAD_SINGLE},
                        {"many_files", check_many_files, MPI_THREAD_SINGLE},
                        {"threads", check_threads, MPI_THREAD_MULTIPLE},
                        {0}};
  return run_case(cases, argc, argv);
}
