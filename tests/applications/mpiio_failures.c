// Usage: mpiio_failures CASE PATH...
// Checks MPI-IO after failed calls and changes of names. main() lists the cases.
#include <errno.h>
#include <glob.h>
#include <libgen.h>
#include <limits.h>
#include <stdarg.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "mpiio_cases.h"

// Makes `path` relative.
static void enter_parent_directory(void) {
  EXPECT(chdir(dirname(strdup(path))) == 0);
  path = basename(strdup(path));
}

static void create_empty_file(const char* name) { EXPECT(close(creat(name, 0600)) == 0); }

// Makes the I/O of `descriptor` fail. Returns a duplicate of its previous file.
static int inject_failure(int descriptor) {
  const int duplicate = dup(descriptor);
  EXPECT(dup2(open("/dev/full", O_WRONLY), descriptor) == descriptor);
  return duplicate;
}

static void fail_one_read(MPI_File file) {
  const int descriptor = find_descriptor(path), duplicate = inject_failure(descriptor);
  EXPECT_CLASS(MPI_File_read_at(file, 0, &(int){0}, 1, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_IO);
  EXPECT(dup2(duplicate, descriptor) == descriptor && close(duplicate) == 0);
}

static void check_write_after_failed_read(void) {
  for (int repeats_read = 0; repeats_read < 2; repeats_read++) {
    MPI_File file = create_file(MPI_MODE_RDWR);
    int value = 7;
    CHECK(MPI_File_write_at_all(file, rank * 4, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    if (rank == 0) fail_one_read(file);
    CHECK(MPI_File_read_at(file, repeats_read ? 0 : 4, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    const int expected_class = repeats_read ? MPI_SUCCESS : MPI_ERR_IO;
    EXPECT_CLASS(MPI_File_write_at_all(file, 0, &(int){8}, rank == 0, MPI_INT, MPI_STATUS_IGNORE),
                 expected_class);
    EXPECT_CLASS(MPI_File_sync(file), expected_class);
    CHECK(MPI_File_read_at(file, 0, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    EXPECT(value == 7 + repeats_read);
    EXPECT_CLASS(MPI_File_close(&file), expected_class);
  }
}

// Reads the integers from `begin` to `end` of the view.
static int read_values(MPI_File file, int begin, int end, bool is_nonblocking) {
  static int values[100];
  if (!is_nonblocking)
    return MPI_File_read_at(file, begin, values, end - begin, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Request request;
  CHECK(MPI_File_iread_at(file, begin, values, end - begin, MPI_INT, &request));
  return MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// Any reads that cover the failed one allow writes again.
static void check_repetition_of_failed_read(void) {
  for (int variant = 0; variant < 8; variant++) {
    MPI_File file = create_file(MPI_MODE_RDWR);
    CHECK(MPI_File_set_size(file, 10000));
    CHECK(MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL));
    if (variant & 4) set_interleaved_view(file, 0, MPI_INT);
    if (rank == 0) {
      const int descriptor = find_descriptor(path), duplicate = inject_failure(descriptor);
      EXPECT_CLASS(read_values(file, 10, 90, variant & 1), MPI_ERR_IO);
      EXPECT(dup2(duplicate, descriptor) == descriptor && close(duplicate) == 0);
    }
    const int parts[][2] = {{30, 40}, {0, 20}, {50, 100}, {20, 49}, {49, 50}};
    for (int index = 0; index < 5; index++) {
      EXPECT_CLASS(MPI_File_sync(file), MPI_ERR_IO);
      CHECK(read_values(file, parts[index][0], parts[index][1], variant & 2));
    }
    CHECK(MPI_File_write_at(file, rank, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
    CHECK(MPI_File_close(&file));
  }
}

static void check_pointer_after_failure(void) {
  MPI_File file = create_file(MPI_MODE_RDWR);
  CHECK(MPI_File_write_at_all(file, 0, "ab", rank == 0 ? 2 : 0, MPI_CHAR, MPI_STATUS_IGNORE));
  for (int is_collective = 0; is_collective < 2; is_collective++) {
    typeof(MPI_File_read)* const read_file = is_collective ? MPI_File_read_all : MPI_File_read;
    const bool fails = is_collective || rank == 0;
    char byte;
    const int descriptor = find_descriptor(path);
    const int duplicate = rank == 0 ? inject_failure(descriptor) : -1;
    EXPECT_CLASS(read_file(file, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE),
                 fails ? MPI_ERR_IO : MPI_SUCCESS);
    EXPECT(rank > 0 || (dup2(duplicate, descriptor) == descriptor && close(duplicate) == 0));
    if (fails) EXPECT_CLASS(read_file(file, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_IO);
    CHECK(is_collective ? MPI_File_set_view(file, 1, MPI_CHAR, MPI_CHAR, "native", MPI_INFO_NULL)
                        : MPI_File_seek(file, -1, MPI_SEEK_CUR));
    CHECK(read_file(file, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE));
    EXPECT(byte == 'a' + is_collective);
  }
  CHECK(MPI_File_close(&file));
}

static void check_failed_shared_write(void) {
  MPI_File file = create_file(MPI_MODE_RDWR);
  CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
  if (rank == 0) {
    inject_failure(find_descriptor(".ldfs-shared-pointer-"));
    EXPECT_CLASS(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE),
                 MPI_ERR_NO_SPACE);
  }
  EXPECT_CLASS(MPI_File_sync(file), MPI_ERR_NO_SPACE);
  EXPECT_CLASS(MPI_File_close(&file), MPI_ERR_NO_SPACE);
}

static void check_shared_pointer_after_rename(void) {
  enter_parent_directory();
  EXPECT(rank > 0 || mkdir("output", 0700) == 0);
  path = "output/records";
  MPI_File file = create_file(MPI_MODE_RDWR);
  if (rank == 0) {
    CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
    EXPECT(system("mv output previous && mkdir output") == 0);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank > 0) CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(get_size(file) == rank_count * 4);
  CHECK(MPI_File_close(&file));
}

// Returns whether this rank gets the position after the file has left its removed directory.
static int get_position_without_directory(int byte_count) {
  enter_parent_directory();
  EXPECT(rank > 0 || mkdir("output", 0700) == 0);
  path = "output/records";
  MPI_File file = create_file(MPI_MODE_RDWR);
  if (rank == 0) {
    CHECK(MPI_File_write_shared(file, "x", byte_count, MPI_CHAR, MPI_STATUS_IGNORE));
    EXPECT(system("mv output/records . && rm -r output") == 0);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Offset position = -1;
  const int has_position = MPI_File_get_position_shared(file, &position) == MPI_SUCCESS;
  EXPECT(!has_position || position == byte_count);
  CHECK(MPI_File_close(&file));
  return has_position;
}

static void check_removed_directory_with_log(void) { get_position_without_directory(1); }

static void check_removed_directory_without_log(void) { EXPECT(get_position_without_directory(0)); }

static void check_shared_pointer_with_umask(void) {
  create_empty_file(path);
  umask(0222);
  MPI_File file = create_file(MPI_MODE_RDWR);
  CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
  CHECK(MPI_File_sync(file));
  EXPECT(get_size(file) == rank_count * 4);
  CHECK(MPI_File_close(&file));
}

// The ranks that have not opened the log must not start a second one.
static void check_removed_pointer_log(void) {
  enter_parent_directory();
  MPI_File file = create_file(MPI_MODE_RDWR);
  if (rank == 0) {
    CHECK(MPI_File_write_shared(file, &(int){7}, 1, MPI_INT, MPI_STATUS_IGNORE));
    EXPECT(system("rm .ldfs-*") == 0);
    CHECK(MPI_File_write_shared(file, &(int){8}, 1, MPI_INT, MPI_STATUS_IGNORE));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank > 0) {
    EXPECT(MPI_File_get_position_shared(file, &(MPI_Offset){0}) != MPI_SUCCESS);
    EXPECT(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  int values[2];
  CHECK(MPI_File_read_at(file, 0, values, 2, MPI_INT, MPI_STATUS_IGNORE));
  EXPECT(values[0] == 7 && values[1] == 8 && get_size(file) == sizeof(values));
  EXPECT(MPI_File_close(&file) != MPI_SUCCESS);

  const char* const commands[] = {"rm .ldfs-*", "mv .ldfs-* renamed"};
  create_empty_file(path);
  for (int index = 0; index < 2; index++) {
    CHECK(try_open(MPI_MODE_RDONLY, &file));
    if (rank == 0) {
      CHECK(MPI_File_read_shared(file, values, 1, MPI_INT, MPI_STATUS_IGNORE));
      EXPECT(system(commands[index]) == 0);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    const int expected_class = rank == 0 ? MPI_SUCCESS : MPI_ERR_IO;
    EXPECT_CLASS(MPI_File_get_position_shared(file, &(MPI_Offset){0}), expected_class);
    EXPECT_CLASS(MPI_File_read_shared(file, values, 1, MPI_INT, MPI_STATUS_IGNORE), expected_class);
    CHECK(MPI_File_close(&file));
  }
}

// Ordinary use must not fill the directory's record of removed logs.
static void check_unrecorded_close(void) {
  enter_parent_directory();
  MPI_File file = create_file(MPI_MODE_RDWR);
  CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
  glob_t logs;
  EXPECT(glob(".ldfs-shared-pointer-*", 0, NULL, &logs) == 0 && logs.gl_pathc == 1);
  CHECK(MPI_File_close(&file));
  char query[256];
  snprintf(query, sizeof(query), "%s?", logs.gl_pathv[0]);
  EXPECT(access(logs.gl_pathv[0], F_OK) != 0 && errno == ENOENT);
  EXPECT(access(query, F_OK) != 0 && errno == ENODATA);
  globfree(&logs);
}

static int is_log_removal_lost;

// Answers the query for a removed log as a manager does that has lost the record.
int faccessat(int directory, const char* name, int mode, int flags) {
  if (!is_log_removal_lost)
    return (int)syscall(flags ? SYS_faccessat2 : SYS_faccessat, directory, name, mode, flags);
  errno = ENODATA;
  return -1;
}

// Rank 1 starts a second log, which the close must report. The file contains "0123".
static void check_lost_log_removal(void) {
  enter_parent_directory();
  MPI_File file;
  CHECK(try_open(MPI_MODE_RDONLY, &file));
  char value = 0;
  if (rank == 0) {
    CHECK(MPI_File_read_shared(file, &value, 1, MPI_CHAR, MPI_STATUS_IGNORE));
    EXPECT(system("rm .ldfs-*") == 0);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    is_log_removal_lost = 1;
    CHECK(MPI_File_read_shared(file, &value, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  }
  EXPECT_CLASS(MPI_File_close(&file), MPI_ERR_IO);
}

// $PAUSE_COMMAND is a shell command that returns after the mounts' leases have expired.
static void check_shared_pointer_after_lease_expiry(void) {
  MPI_File file;
  CHECK(try_open(MPI_MODE_CREATE | MPI_MODE_RDWR, &file));
  if (rank < 2) CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(rank > 0 || system(getenv("PAUSE_COMMAND")) == 0);
  CHECK(MPI_File_set_atomicity(file, 0));  // Unlike MPI_Barrier, it uses no core meanwhile.
  CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(get_size(file) == (rank_count + 2) * 4);
  CHECK(MPI_File_close(&file));
}

static void check_read_only_open(void) {
  MPI_File file;
  CHECK(try_open(MPI_MODE_RDONLY, &file));
  char byte;
  CHECK(MPI_File_read_ordered(file, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  MPI_Offset position;
  CHECK(MPI_File_get_position_shared(file, &position));
  EXPECT(byte == '0' + rank && position == rank_count);
  CHECK(MPI_File_close(&file));
}

// The mount's timeout is 5 s.
static void check_duration_of_writable_open(void) {
  MPI_File file;
  const double start_time = MPI_Wtime();
  CHECK(try_open(MPI_MODE_RDWR, &file));
  EXPECT(MPI_Wtime() - start_time < 4);
  CHECK(MPI_File_close(&file));
}

static void check_shared_reads_after_removal(void) {
  enter_parent_directory();
  MPI_File file;
  CHECK(try_open(MPI_MODE_RDONLY, &file));
  for (int index = 0; index < 2; index++) {
    char byte;
    if (rank == index && !MPI_File_read_shared(file, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE))
      EXPECT(byte == '0' + index && system("rm -f .ldfs-*") == 0);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_File_close(&file);
}

static void check_delete_after_rename(void) {
  enter_parent_directory();
  EXPECT(rank > 0 || mkdir("run", 0700) == 0);
  path = "run/data";
  MPI_File file = create_file(MPI_MODE_RDWR);
  if (rank == 0) {
    EXPECT(rename("run", "previous") == 0 && mkdir("run", 0700) == 0);
    create_empty_file(path);
  }
  CHECK(MPI_File_close(&file));
  EXPECT(access(path, F_OK) == 0 && access("previous/data", F_OK) != 0);

  file = create_file(MPI_MODE_RDWR);
  if (rank == 0) {
    create_empty_file("replacement");
    EXPECT(rename("replacement", path) == 0);
  }
  CHECK(MPI_File_close(&file));
  EXPECT(access(path, F_OK) == 0);
}

// As in the MPI libraries, the link is deleted. The longest name tests the mount's limit.
static void check_delete_of_link(void) {
  enter_parent_directory();
  static char link_name[NAME_MAX + 1];
  memset(link_name, 'x', NAME_MAX);
  EXPECT(rank > 0 || symlink("target", link_name) == 0);
  path = link_name;
  MPI_File file = create_file(MPI_MODE_RDWR);
  CHECK(MPI_File_close(&file));
  EXPECT(lstat(path, &(struct stat){0}) != 0 && access("target", F_OK) == 0);
}

static bool has_pending_replacement;

static void replace_file_once(const char* name) {
  if (!has_pending_replacement || !strstr(name, path)) return;
  has_pending_replacement = false;
  create_empty_file("replacement");
  EXPECT(rename("replacement", path) == 0);
}

// Replaces the file just before the library unlinks it.
int unlinkat(int directory, const char* name, int flags) {
  replace_file_once(name);
  return syscall(SYS_unlinkat, directory, name, flags);
}

static void check_delete_during_rename(void) {
  enter_parent_directory();
  MPI_File file = create_file(MPI_MODE_RDWR);
  has_pending_replacement = rank == 0;
  CHECK(MPI_File_close(&file));
  EXPECT(!has_pending_replacement && access(path, F_OK) == 0);
  EXPECT(system("! ls -A | grep ldfs") == 0);
}

static void replace_file_with_version(int version) {
  const int descriptor = creat("replacement", 0600);
  EXPECT(write(descriptor, &version, sizeof(version)) == sizeof(version) && close(descriptor) == 0);
  EXPECT(rename("replacement", path) == 0);
}

static int pending_version_count;

// Replaces the file between the opens of rank 0 and of this rank.
int open(const char* name, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = va_arg(arguments, int);
  va_end(arguments);
  if (pending_version_count > 0 && strcmp(name, path) == 0)
    replace_file_with_version(pending_version_count--);
  return openat(AT_FDCWD, name, flags, mode);
}

static void check_open_during_renames(void) {
  enter_parent_directory();
  if (rank == 0) replace_file_with_version(0);
  // With another spelling of the path, a rank does not use the grant of rank 0.
  if (rank == 1) path = "./file";
  pending_version_count = rank == 1 ? 5 : 0;
  MPI_File file;
  CHECK(try_open(MPI_MODE_RDONLY, &file));
  int version;
  CHECK(MPI_File_read_at_all(file, 0, &version, 1, MPI_INT, MPI_STATUS_IGNORE));
  EXPECT(version == 1 && pending_version_count == 0);
  CHECK(MPI_File_close(&file));
}

// $DETACH_COMMAND is a shell command that unmounts lazily.
static void check_open_on_detached_mount(void) {
  enter_parent_directory();
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(rank > 0 || system(getenv("DETACH_COMMAND")) == 0);
  MPI_File file = create_file(MPI_MODE_RDWR);
  EXPECT_CLASS(MPI_File_set_atomicity(file, 1), MPI_ERR_UNSUPPORTED_OPERATION);
  CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
  CHECK(MPI_File_sync(file));
  EXPECT(get_size(file) == rank_count * 4);
  CHECK(MPI_File_close(&file));
}

// A file takes one descriptor for its data, and one for its handle.
static void check_descriptor_count(void) {
  enum { FILE_COUNT = 20 };
  create_empty_file(path);
  for (int is_writable = 0; is_writable < 2; is_writable++) {
    MPI_File files[FILE_COUNT];
    int counts[FILE_COUNT] = {0};
    for (int index = 0; index < FILE_COUNT; index++) {
      CHECK(try_open(is_writable ? MPI_MODE_RDWR : MPI_MODE_RDONLY, &files[index]));
      for (int descriptor = 0; descriptor < 1000; descriptor++)
        counts[index] += fcntl(descriptor, F_GETFD) >= 0;
    }
    EXPECT((counts[FILE_COUNT - 1] - counts[0]) / (FILE_COUNT - 1) == 2);
    for (int index = 0; index < FILE_COUNT; index++) CHECK(MPI_File_close(&files[index]));
  }
}

static void check_different_files(void) {
  enter_parent_directory();
  path = rank == 1 ? "second" : "first";
  create_empty_file(path);
  MPI_File file;
  EXPECT_CLASS(try_open(MPI_MODE_RDONLY, &file), MPI_ERR_NOT_SAME);
}

static void check_request_memory(void) {
  enum { BLOCK_COUNT = 30000, REQUEST_COUNT = 300 };
  static int displacements[BLOCK_COUNT];
  static char bytes[2 * BLOCK_COUNT];
  for (int index = 0; index < BLOCK_COUNT; index++) displacements[index] = 2 * index;
  MPI_Datatype type;
  MPI_Type_create_indexed_block(BLOCK_COUNT, 1, displacements, MPI_BYTE, &type);
  MPI_Type_commit(&type);
  MPI_File file = create_file(MPI_MODE_RDWR);
  struct rusage before, after;
  getrusage(RUSAGE_SELF, &before);
  MPI_Request requests[REQUEST_COUNT];
  for (int index = 0; index < REQUEST_COUNT; index++) {
    const MPI_Offset offset = (rank * REQUEST_COUNT + index) * BLOCK_COUNT;
    CHECK(MPI_File_iwrite_at(file, offset, bytes, 1, type, &requests[index]));
  }
  MPI_Type_free(&type);
  for (int index = 0; index < REQUEST_COUNT; index++)
    CHECK(MPI_Wait(&requests[index], MPI_STATUS_IGNORE));
  getrusage(RUSAGE_SELF, &after);
  EXPECT(after.ru_maxrss - before.ru_maxrss < 128 << 10);
  CHECK(MPI_File_close(&file));
}

static long count_io_calls(void) {
  long read_count, write_count;
  FILE* const stream = fopen("/proc/self/io", "r");
  EXPECT(fscanf(stream, "rchar: %*d wchar: %*d syscr: %ld syscw: %ld", &read_count, &write_count) ==
         2);
  fclose(stream);
  return read_count + write_count;
}

// For a process without slots, whose calls go through the kernel.
static void check_short_vectors(void) {
  enum { LENGTH = 1000 };
  static char bytes[2 * LENGTH], read_bytes[2 * LENGTH];
  for (int index = 0; index < LENGTH; index++) bytes[2 * index] = 1 + index % 101;
  MPI_Datatype type;
  MPI_Type_create_resized(MPI_BYTE, 0, 2, &type);
  MPI_Type_commit(&type);
  MPI_File file = create_file(MPI_MODE_RDWR);
  const long initial_count = count_io_calls();
  CHECK(MPI_File_write_at(file, 0, bytes, LENGTH - 1, type, MPI_STATUS_IGNORE));
  CHECK(MPI_File_read_at(file, 0, read_bytes, LENGTH, type, MPI_STATUS_IGNORE));
  EXPECT(count_io_calls() - initial_count < 50);
  EXPECT(memcmp(bytes, read_bytes, 2 * (LENGTH - 1)) == 0 && read_bytes[2 * (LENGTH - 1)] == 0);
  CHECK(MPI_File_close(&file));
}

// $OUTAGE_COMMAND is a shell command that stops the servers.
static void check_queue_during_outage(void) {
  enum { LENGTH = 8 << 20, REQUEST_COUNT = 2000 };
  static char bytes[LENGTH];
  static MPI_Request requests[REQUEST_COUNT];
  MPI_File file = create_file(MPI_MODE_RDWR);
  EXPECT(system(getenv("OUTAGE_COMMAND")) == 0);
  for (MPI_Offset index = 0; index < REQUEST_COUNT; index++) {
    CHECK(MPI_File_iwrite_at(file, index * LENGTH, bytes, LENGTH, MPI_BYTE, &requests[index]));
  }
  for (int index = 0; index < REQUEST_COUNT; index++) {
    EXPECT_CLASS(MPI_Wait(&requests[index], MPI_STATUS_IGNORE), MPI_ERR_IO);
  }
}

int main(int argc, char** argv) {
  const Case cases[] = {
      {"write_after_failed_read", check_write_after_failed_read, MPI_THREAD_SINGLE},
      {"repetition_of_failed_read", check_repetition_of_failed_read, MPI_THREAD_SINGLE},
      {"pointer_after_failure", check_pointer_after_failure, MPI_THREAD_SINGLE},
      {"lost_log_removal", check_lost_log_removal, MPI_THREAD_SINGLE},
      {"unrecorded_close", check_unrecorded_close, MPI_THREAD_SINGLE},
      {"removed_pointer_log", check_removed_pointer_log, MPI_THREAD_SINGLE},
      {"lease_expiry", check_shared_pointer_after_lease_expiry, MPI_THREAD_SINGLE},
      {"read_only_open", check_read_only_open, MPI_THREAD_SINGLE},
      {"failed_shared_write", check_failed_shared_write, MPI_THREAD_SINGLE},
      {"shared_pointer_after_rename", check_shared_pointer_after_rename, MPI_THREAD_SINGLE},
      {"removed_directory_with_log", check_removed_directory_with_log, MPI_THREAD_SINGLE},
      {"removed_directory_without_log", check_removed_directory_without_log, MPI_THREAD_SINGLE},
      {"delete_after_rename", check_delete_after_rename, MPI_THREAD_SINGLE},
      {"delete_of_link", check_delete_of_link, MPI_THREAD_SINGLE},
      {"umask", check_shared_pointer_with_umask, MPI_THREAD_SINGLE},
      {"delete_during_rename", check_delete_during_rename, MPI_THREAD_SINGLE},
      {"open_during_renames", check_open_during_renames, MPI_THREAD_SINGLE},
      {"detached_mount", check_open_on_detached_mount, MPI_THREAD_SINGLE},
      {"short_vectors", check_short_vectors, MPI_THREAD_SINGLE},
      {"writable_open", check_duration_of_writable_open, MPI_THREAD_SINGLE},
      {"shared_reads_after_removal", check_shared_reads_after_removal, MPI_THREAD_SINGLE},
      {"descriptor_count", check_descriptor_count, MPI_THREAD_SINGLE},
      {"different_files", check_different_files, MPI_THREAD_SINGLE},
      {"request_memory", check_request_memory, MPI_THREAD_SINGLE},
      {"queue_during_outage", check_queue_during_outage, MPI_THREAD_SINGLE},
      {0}};
  return run_case(cases, argc, argv);
}
