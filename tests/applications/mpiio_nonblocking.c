// Usage: mpiio_nonblocking CASE PATH...
// Checks nonblocking MPI-IO with every wait and test call. main() lists the cases.
#include <pthread.h>

#include "mpiio_cases.h"

enum { REQUEST_COUNT = 12, LENGTH = 11752 };
enum { WAIT, TEST, GET_STATUS, WAITALL, TESTALL, WAITANY, TESTANY, WAITSOME, TESTSOME, CALL_COUNT };

// The last two are a receive and a send, or null.
typedef struct {
  MPI_Request requests[REQUEST_COUNT + 2];
  MPI_Status statuses[REQUEST_COUNT + 2];
  int error_classes[REQUEST_COUNT + 2];
  int values[REQUEST_COUNT][LENGTH];
  MPI_Comm communicator;
} Batch;

static void record_result(Batch* batch, int index, int error_code, const MPI_Status* status) {
  EXPECT(batch->requests[index] == MPI_REQUEST_NULL && batch->error_classes[index] == -1);
  batch->error_classes[index] = get_error_class(error_code);
  batch->statuses[index] = *status;
}

static void complete_each(Batch* batch, int call, int count) {
  for (int index = 0; index < count; index++) {
    MPI_Request* request = &batch->requests[index];
    MPI_Status status;
    int flag = 0, result = MPI_SUCCESS;
    while (call == TEST && !flag) result = MPI_Test(request, &flag, &status);
    while (call == GET_STATUS && !flag) result = MPI_Request_get_status(*request, &flag, &status);
    if (call == GET_STATUS)
      EXPECT_CLASS(MPI_Wait(request, MPI_STATUS_IGNORE), get_error_class(result));
    if (call == WAIT) result = MPI_Wait(request, &status);
    record_result(batch, index, result, &status);
  }
}

// Completes the first `count` requests with `call`.
static void complete_requests(Batch* batch, int call, int count) {
  memset(batch->error_classes, -1, sizeof(batch->error_classes));
  if (call < WAITALL) return complete_each(batch, call, count);
  MPI_Request* requests = batch->requests;
  for (int done_count = 0; done_count < count;) {
    MPI_Status statuses[REQUEST_COUNT + 2];
    int indexes[REQUEST_COUNT + 2], flag = 1, result, result_count = call <= TESTALL ? count : 1;
    for (int index = 0; index < count; index++) indexes[index] = index;
    result = call == WAITALL    ? MPI_Waitall(count, requests, statuses)
             : call == TESTALL  ? MPI_Testall(count, requests, &flag, statuses)
             : call == WAITANY  ? MPI_Waitany(count, requests, indexes, statuses)
             : call == TESTANY  ? MPI_Testany(count, requests, indexes, &flag, statuses)
             : call == WAITSOME ? MPI_Waitsome(count, requests, &result_count, indexes, statuses)
                                : MPI_Testsome(count, requests, &result_count, indexes, statuses);
    EXPECT(call != WAITSOME || result_count > 0);
    const bool is_in_status = call != WAITANY && call != TESTANY && result != MPI_SUCCESS;
    if (is_in_status) EXPECT_CLASS(result, MPI_ERR_IN_STATUS);
    for (int index = 0; flag && index < result_count; index++, done_count++) {
      const MPI_Status* status = &statuses[index];
      record_result(batch, indexes[index], is_in_status ? status->MPI_ERROR : result, status);
    }
  }
}

static MPI_Offset get_offset(int index) {
  return (MPI_Offset)(index * rank_count + rank) * LENGTH * 4;
}

static void start_writes(MPI_File file, Batch* batch, int seed) {
  for (int index = 0; index < REQUEST_COUNT; index++) {
    for (int column = 0; column < LENGTH; column++) {
      batch->values[index][column] = seed + get_offset(index) + column;
    }
    CHECK(MPI_File_iwrite_at(file, get_offset(index), batch->values[index], LENGTH, MPI_INT,
                             &batch->requests[index]));
  }
}

static void start_reads(MPI_File file, Batch* batch) {
  memset(batch->values, 0, sizeof(batch->values));
  for (int index = 0; index < REQUEST_COUNT; index++) {
    CHECK(MPI_File_iread_at(file, get_offset(index), batch->values[index], LENGTH, MPI_INT,
                            &batch->requests[index]));
  }
}

// Returns the number of requests.
static int add_messages(Batch* batch, bool has_messages) {
  static int received;
  if (!has_messages) return REQUEST_COUNT;
  MPI_Request* requests = &batch->requests[REQUEST_COUNT];
  MPI_Irecv(&received, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Isend(&rank, 1, MPI_INT, (rank + 1) % rank_count, 0, MPI_COMM_WORLD, &requests[1]);
  return REQUEST_COUNT + 2;
}

static int get_count(const Batch* batch, int index) {
  int count;
  MPI_Get_count(&batch->statuses[index], MPI_INT, &count);
  return count;
}

static void check_success(const Batch* batch, int seed) {
  for (int index = 0; index < REQUEST_COUNT; index++) {
    EXPECT(batch->error_classes[index] == MPI_SUCCESS && get_count(batch, index) == LENGTH);
    for (int column = 0; column < LENGTH; column++) {
      EXPECT(batch->values[index][column] == seed + get_offset(index) + column);
    }
  }
}

// Reads without MPI, so it waits for no request.
static void check_file(int seed) {
  const int descriptor = open(path, O_RDONLY);
  for (int index = 0; index < REQUEST_COUNT; index++) {
    int value;
    EXPECT(pread(descriptor, &value, 4, get_offset(index) + 4 * (LENGTH - 1)) == 4);
    EXPECT(value == seed + get_offset(index) + LENGTH - 1);
  }
  close(descriptor);
}

static Batch batches[2];

static void check_completion(void) {
  Batch* batch = &batches[0];
  MPI_File file = create_file(MPI_MODE_RDWR);
  for (int seed = 0; seed < 2 * CALL_COUNT; seed++) {
    start_writes(file, batch, seed);
    complete_requests(batch, seed / 2, add_messages(batch, seed % 2));
    check_success(batch, seed);
    check_file(seed);
    start_reads(file, batch);
    complete_requests(batch, seed / 2, add_messages(batch, seed % 2));
    check_success(batch, seed);
  }

  CHECK(MPI_File_set_size(file, (5 * rank_count) * LENGTH * 4 + 40));
  start_reads(file, batch);
  complete_requests(batch, WAITALL, REQUEST_COUNT);
  for (int index = 0; index < REQUEST_COUNT; index++) {
    EXPECT(get_count(batch, index) == (index < 5 ? LENGTH : index == 5 && rank == 0 ? 10 : 0));
  }
  CHECK(MPI_File_close(&file));
}

// MPI_COMM_WORLD keeps its fatal error handler.
static void check_errors(void) {
  Batch* batch = &batches[0];
  MPI_File file = create_file(MPI_MODE_RDWR);
  MPI_Errhandler handler;
  MPI_File_create_errhandler(count_handler_call, &handler);
  MPI_File_set_errhandler(file, handler);
  // From here on, its writes fail with ENOSPC and its reads with EBADF.
  if (rank == 0) dup2(open("/dev/full", O_WRONLY), find_descriptor(path));
  for (int seed = 0; seed < 4 * CALL_COUNT; seed++) {
    // Writes come first, because a failed read makes them fail with another class.
    const bool is_write = seed < 2 * CALL_COUNT;
    is_write ? start_writes(file, batch, seed) : start_reads(file, batch);
    const int count = add_messages(batch, seed % 2);
    handler_call_count = 0;
    complete_requests(batch, seed / 2 % CALL_COUNT, count);
    EXPECT(rank == 0 ? handler_call_count >= REQUEST_COUNT : handler_call_count == 0);
    for (int index = 0; index < count; index++) {
      const bool fails = rank == 0 && index < REQUEST_COUNT;
      EXPECT(batch->error_classes[index] == (!fails     ? MPI_SUCCESS
                                             : is_write ? MPI_ERR_NO_SPACE
                                                        : MPI_ERR_IO));
    }
  }
  start_writes(file, batch, 0);
  EXPECT_CLASS(MPI_File_sync(file), MPI_ERR_NO_SPACE);
  EXPECT_CLASS(MPI_File_close(&file), MPI_ERR_NO_SPACE);
  EXPECT_CLASS(MPI_Waitall(REQUEST_COUNT, batch->requests, MPI_STATUSES_IGNORE),
               rank == 0 ? MPI_ERR_IN_STATUS : MPI_SUCCESS);
}

static void free_requests(Batch* batch) {
  for (int index = 0; index < REQUEST_COUNT; index++) {
    if (index % 2) CHECK(MPI_Cancel(&batch->requests[index]));
    CHECK(MPI_Request_free(&batch->requests[index]));
  }
}

// A rank's overlapping calls keep their order, and control calls wait for its transfers.
static void check_order(void) {
  MPI_File file;
  CHECK(try_open(MPI_MODE_CREATE | MPI_MODE_RDWR, &file));
  start_writes(file, &batches[0], 1);
  EXPECT(get_size(file) >= get_offset(REQUEST_COUNT - 1) + LENGTH * 4);
  free_requests(&batches[0]);
  for (int seed = 2; seed < 10; seed += 2) {
    start_writes(file, &batches[0], seed);
    start_writes(file, &batches[1], seed + 1);
    int value;
    CHECK(MPI_File_read_at(file, get_offset(REQUEST_COUNT - 1), &value, 1, MPI_INT,
                           MPI_STATUS_IGNORE));
    EXPECT(value == seed + 1 + get_offset(REQUEST_COUNT - 1));
    free_requests(&batches[0]);
    free_requests(&batches[1]);
    CHECK(MPI_File_sync(file));
    check_file(seed + 1);
  }
  start_writes(file, &batches[0], 100);
  CHECK(MPI_File_close(&file));
  check_file(100);
  complete_requests(&batches[0], TESTALL, REQUEST_COUNT);
  check_success(&batches[0], 100);
}

static void run_command_on_first_rank(const char* variable) {
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(rank > 0 || system(getenv(variable)) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
}

// $PAUSE_COMMAND and $RESUME_COMMAND are shell commands for all servers.
static void check_overlap(void) {
  Batch* batch = &batches[0];
  MPI_File file = create_file(MPI_MODE_RDWR);
  run_command_on_first_rank("PAUSE_COMMAND");
  start_writes(file, batch, 1);
  int index, flag;
  for (const double end_time = MPI_Wtime() + 0.1; MPI_Wtime() < end_time;) {
    CHECK(MPI_Testany(REQUEST_COUNT, batch->requests, &index, &flag, MPI_STATUS_IGNORE));
    EXPECT(!flag);
  }
  // Messages complete meanwhile.
  for (int count = add_messages(batch, true), turn = 0; turn < 2; turn++) {
    CHECK(MPI_Waitany(count, batch->requests, &index, MPI_STATUS_IGNORE));
    EXPECT(index >= REQUEST_COUNT);
  }
  run_command_on_first_rank("RESUME_COMMAND");
  complete_requests(batch, WAITALL, REQUEST_COUNT);
  check_success(batch, 1);

  // The writes also run while the rank makes no MPI call.
  start_writes(file, batch, 2);
  const int descriptor = open(path, O_RDONLY);
  for (index = 0; index < REQUEST_COUNT; index++) {
    for (int value = 0; value != 2 + get_offset(index); usleep(100)) {
      EXPECT(pread(descriptor, &value, 4, get_offset(index)) == 4);
    }
  }
  complete_requests(batch, WAITALL, REQUEST_COUNT);
  CHECK(MPI_File_close(&file));
}

static void* use_own_file(void* batch) {
  char name[4096];
  sprintf(name, "%s-%d-%d", path, rank, batch == batches);
  MPI_File file;
  CHECK(MPI_File_open(((Batch*)batch)->communicator, name,
                      MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL,
                      &file));
  for (int call = 0; call < CALL_COUNT; call++) {
    start_writes(file, batch, call);
    complete_requests(batch, call, REQUEST_COUNT);
    start_reads(file, batch);
    complete_requests(batch, call, REQUEST_COUNT);
    check_success(batch, call);
  }
  CHECK(MPI_File_close(&file));
  return NULL;
}

static void check_threads(void) {
  pthread_t threads[2];
  for (int index = 0; index < 2; index++) {
    MPI_Comm_dup(MPI_COMM_SELF, &batches[index].communicator);
    pthread_create(&threads[index], NULL, use_own_file, &batches[index]);
  }
  for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
}

int main(int argc, char** argv) {
  const Case cases[] = {{"completion", check_completion, MPI_THREAD_SINGLE},
                        {"errors", check_errors, MPI_THREAD_SINGLE},
                        {"order", check_order, MPI_THREAD_SINGLE},
                        {"overlap", check_overlap, MPI_THREAD_SINGLE},
                        {"threads", check_threads, MPI_THREAD_MULTIPLE},
                        {0}};
  return run_case(cases, argc, argv);
}
