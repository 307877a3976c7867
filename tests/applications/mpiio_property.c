// Usage: mpiio_property FIRST_SEED SEED_COUNT PATH...
// For each seed, a random number of ranks write and read through random views, memory types and
// kinds of call. Every rank keeps a copy of the expected file. Rank r uses PATH r modulo their
// count.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "random_datatype.h"

enum { MAX_FILE_SIZE = 96 << 20, STEP_COUNT = 6, UNTOUCHED = 0xee };
enum { EXPLICIT, INDIVIDUAL, SHARED };
enum { INDEPENDENT, NONBLOCKING, NONBLOCKING_COLLECTIVE, SPLIT, COLLECTIVE };

static int seed, step, rank;
static unsigned char expected_file[MAX_FILE_SIZE];
static long expected_size;

#define EXPECT(condition) check_condition(condition, #condition, __LINE__)
#define CHECK(call) check_condition((call) == MPI_SUCCESS, #call, __LINE__)

static void check_condition(bool condition, const char* text, int line) {
  if (condition) return;
  fprintf(stderr, "seed %d, step %d, rank %d, line %d: %s failed\n", seed, step, rank, line, text);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

// The file consists of slots. Every `period`th one, from `first_slot` on, is in a rank's view.
typedef struct {
  bool is_write;
  int positioning;
  int style;
  TypeMap slot;
  long displacement;
  int period;
  int first_slot;
  long position;
  TypeMap memory;
  int count;
  int data_seed;
} Call;

static long get_length(const Call* call) { return (long)call->count * call->memory.size; }

static long get_file_offset(const Call* call, long index) {
  const long position = call->position + index;
  const long slot_index = position / call->slot.size * call->period + call->first_slot;
  return call->displacement + slot_index * call->slot.extent +
         call->slot.offsets[position % call->slot.size];
}

static unsigned char get_data_byte(const Call* call, long index) {
  return 1 + mix_bits(call->data_seed + index) % 200;
}

#define DEFINE_RUN_CALL(verb)                                                                 \
  static void run_##verb(MPI_File file, const Call* call, void* buffer, MPI_Status* status) { \
    const MPI_Offset offset = call->position;                                                 \
    const MPI_Datatype type = call->memory.type;                                              \
    const int count = call->count, style = call->style;                                       \
    MPI_Request request = MPI_REQUEST_NULL;                                                   \
    if (call->positioning == EXPLICIT) {                                                      \
      RUN_STYLE(verb##_at, verb##_at_all, i##verb##_at_all, offset, buffer, count, type)      \
    } else if (call->positioning == INDIVIDUAL) {                                             \
      RUN_STYLE(verb, verb##_all, i##verb##_all, buffer, count, type)                         \
    } else {                                                                                  \
      RUN_STYLE(verb##_shared, verb##_ordered, i##verb##_shared, buffer, count, type)         \
    }                                                                                         \
    if (request != MPI_REQUEST_NULL) CHECK(MPI_Wait(&request, status));                       \
  }

#define RUN_STYLE(independent, collective, nonblocking_collective, ...)                  \
  if (style == INDEPENDENT) CHECK(MPI_File_##independent(file, __VA_ARGS__, status));    \
  if (style == NONBLOCKING) CHECK(MPI_File_i##independent(file, __VA_ARGS__, &request)); \
  if (style == NONBLOCKING_COLLECTIVE)                                                   \
    CHECK(MPI_File_##nonblocking_collective(file, __VA_ARGS__, &request));               \
  if (style == SPLIT) CHECK(MPI_File_##collective##_begin(file, __VA_ARGS__));           \
  if (style == SPLIT) CHECK(MPI_File_##collective##_end(file, buffer, status));          \
  if (style == COLLECTIVE) CHECK(MPI_File_##collective(file, __VA_ARGS__, status));

DEFINE_RUN_CALL(read)
DEFINE_RUN_CALL(write)

static void set_view(MPI_File file, const Call* call) {
  const MPI_Aint offset = call->first_slot * call->slot.extent - call->slot.lowest_offset;
  MPI_Datatype shifted_type, file_type;
  MPI_Type_create_hindexed_block(1, 1, &offset, call->slot.type, &shifted_type);
  MPI_Type_create_resized(shifted_type, offset, call->period * call->slot.extent, &file_type);
  MPI_Type_commit(&file_type);
  CHECK(MPI_File_set_view(file, call->displacement, MPI_BYTE, file_type, "native", MPI_INFO_NULL));
  MPI_Type_free(&file_type);
  MPI_Type_free(&shifted_type);
  MPI_Offset file_offset;
  CHECK(MPI_File_get_byte_offset(file, call->position, &file_offset));
  EXPECT(file_offset == get_file_offset(call, 0));
}

static void check_call(MPI_File file, const Call* call) {
  const long buffer_size = call->count * call->memory.extent + 1;
  unsigned char* buffer = memset(malloc(buffer_size), UNTOUCHED, buffer_size);
  for (long index = 0; call->is_write && index < get_length(call); index++) {
    buffer[get_mapped_offset(&call->memory, index)] = get_data_byte(call, index);
  }
  if (call->positioning == INDIVIDUAL) CHECK(MPI_File_seek(file, call->position, MPI_SEEK_CUR));
  MPI_Status status;
  (call->is_write ? run_write : run_read)(file, call, buffer - call->memory.lowest_offset, &status);

  long expected_count = 0;
  for (long index = 0; index < get_length(call); index++) {
    unsigned char* byte = &buffer[get_mapped_offset(&call->memory, index)];
    const long offset = get_file_offset(call, index);
    expected_count += offset < expected_size;
    EXPECT(*byte == expected_file[offset] || (offset >= expected_size && *byte == UNTOUCHED));
    *byte = UNTOUCHED;
  }
  for (long index = 0; index < buffer_size; index++) EXPECT(buffer[index] == UNTOUCHED);
  free(buffer);
  int byte_count;
  MPI_Get_count(&status, MPI_BYTE, &byte_count);
  EXPECT(byte_count == expected_count);
  MPI_Offset position;
  CHECK(MPI_File_get_position(file, &position));
  EXPECT(position == (call->positioning == INDIVIDUAL ? call->position + get_length(call) : 0));
}

static TypeMap draw_type_map(bool is_ascending) {
  if (draw_below(4) > 0) return make_type_map(draw_datatype(draw_below(4), is_ascending));
  MPI_Datatype type;
  MPI_Type_contiguous(1 + draw_below(1 << draw_below(20)), MPI_BYTE, &type);
  MPI_Type_commit(&type);
  return make_type_map(type);
}

// Draws the calls of all ranks, applies their writes to expected_file, and returns this rank's.
static Call draw_calls(int rank_count, long* shared_position) {
  Call call = {.is_write = step == 0 || draw_below(2)}, own_call = {0};
  call.positioning = draw_below(3);
  call.style = draw_below(2) ? COLLECTIVE : draw_below(COLLECTIVE);
  call.slot = draw_type_map(true);
  call.displacement = draw_below(1 << draw_below(23));
  call.period = rank_count + (draw_below(10) == 0 ? draw_below(40) : draw_below(2));
  // Some calls need several rounds of exchange.
  const long span = draw_below(40) == 0 ? 40 << 20 : 1 << (10 + draw_below(13));
  const long max_length = span / (call.period * call.slot.extent) * call.slot.size + call.slot.size;
  const int rotation = draw_below(call.period);
  for (int other_rank = 0; other_rank < rank_count; other_rank++) {
    call.memory = draw_type_map(false);
    call.data_seed = draw_below(INT32_MAX);
    long length;
    if (call.positioning == SHARED) {
      call.position = *shared_position;
      length = max_length / rank_count;
    } else {
      call.first_slot = (call.is_write ? other_rank + rotation : draw_below(9)) % call.period;
      call.position = draw_below(max_length / 4 + 1);
      length = max_length - call.position;
    }
    call.count = draw_below(8) == 0 ? 0 : (length - draw_below(length / 2 + 1)) / call.memory.size;
    if (call.positioning == SHARED) *shared_position += get_length(&call);
    for (long index = 0; call.is_write && index < get_length(&call); index++) {
      const long offset = get_file_offset(&call, index);
      expected_file[offset] = get_data_byte(&call, index);
      if (offset >= expected_size) expected_size = offset + 1;
    }
    if (other_rank == rank) {
      own_call = call;
    } else {
      free_type_map(&call.memory);
    }
  }
  return own_call;
}

static void check_step(MPI_File file, MPI_Comm communicator, int rank_count) {
  long shared_position = 0;
  Call call = draw_calls(rank_count, &shared_position);
  set_view(file, &call);
  const bool takes_turns = call.positioning == SHARED && call.style < SPLIT;
  for (int turn = 0; turn < (takes_turns ? rank_count : 1); turn++) {
    if (!takes_turns || turn == rank) check_call(file, &call);
    MPI_Barrier(communicator);
  }
  MPI_Offset position, size;
  CHECK(MPI_File_get_position_shared(file, &position));
  EXPECT(position == shared_position);
  CHECK(MPI_File_get_size(file, &size));
  EXPECT(size == expected_size);
  free_type_map(&call.slot);
  free_type_map(&call.memory);
}

static void check_and_remove_file(const char* path) {
  unsigned char* bytes = malloc(expected_size + 1);
  const int descriptor = open(path, O_RDONLY);
  EXPECT(pread(descriptor, bytes, expected_size + 1, 0) == expected_size);
  EXPECT(memcmp(bytes, expected_file, expected_size) == 0);
  EXPECT(close(descriptor) == 0 && unlink(path) == 0);
  free(bytes);
}

static void check_seed(const char* path, int max_rank_count) {
  random_state = mix_bits(seed);
  const int rank_count = draw_below(2) ? max_rank_count : 1 + draw_below(max_rank_count);
  MPI_Comm communicator;
  MPI_Comm_split(MPI_COMM_WORLD, rank < rank_count ? 0 : MPI_UNDEFINED, rank, &communicator);
  if (communicator == MPI_COMM_NULL) return;
  memset(expected_file, 0, expected_size);
  expected_size = 0;
  MPI_File file;
  const int access_mode = MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR;
  CHECK(MPI_File_open(communicator, path, access_mode, MPI_INFO_NULL, &file));
  for (step = 0; step < STEP_COUNT; step++) check_step(file, communicator, rank_count);
  CHECK(MPI_File_close(&file));
  if (rank == rank_count - 1) check_and_remove_file(path);
  MPI_Comm_free(&communicator);
}

int main(int argc, char** argv) {
  if (argc < 4) return 64;
  int rank_count;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  for (seed = atoi(argv[1]); seed < atoi(argv[1]) + atoi(argv[2]); seed++) {
    check_seed(argv[3 + rank % (argc - 3)], rank_count);
  }
  return MPI_Finalize();
}
