// Usage: mpi_patterns records|blocks|tiles|scattered SIZE PATH...
// Writes about SIZE bytes with collective MPI-IO calls, reads them back and compares them. Prints
// the byte count, and the seconds from open to close of both passes. Rank r uses PATH r.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// A rank's part of the file, which consists of 8-byte values.
typedef struct {
  MPI_Offset displacement;
  MPI_Datatype file_type;
  long call_count;
  long types_per_call;
} Layout;

static int rank, rank_count;

static Layout make_interleaved_layout(long size, long block_size) {
  Layout layout = {rank * block_size, .call_count = size / block_size / rank_count, 1};
  MPI_Datatype block;
  MPI_Type_contiguous(block_size / 8, MPI_UINT64_T, &block);
  MPI_Type_create_resized(block, 0, rank_count * block_size, &layout.file_type);
  MPI_Type_free(&block);
  return layout;
}

// An atmosphere model: every level of every field is divided in both horizontal dimensions.
static Layout make_tiled_layout(long size) {
  int grid[2] = {0, 0};
  MPI_Dims_create(rank_count, 2, grid);
  const int tile[] = {65, 65}, plane[] = {tile[0] * grid[0], tile[1] * grid[1]};
  const int start[] = {rank / grid[1] * tile[0], rank % grid[1] * tile[1]};
  Layout layout = {.call_count = 2, size / 2 / 8 / plane[0] / plane[1]};
  MPI_Type_create_subarray(2, plane, tile, start, MPI_ORDER_C, MPI_UINT64_T, &layout.file_type);
  return layout;
}

// A land model: runs of cells belong to random ranks, and every fifth one, at sea, to none.
static Layout make_scattered_layout(long size) {
  enum { RUN_COUNT = 4000 };
  static int lengths[RUN_COUNT], starts[RUN_COUNT];
  int own_count = 0, cell_count = 0, land_cell_count = 0;
  for (int index = 0; index < RUN_COUNT; index++) {
    const int length = 1 + lrand48() % 24, owner = index % 5 == 0 ? -1 : lrand48() % rank_count;
    lengths[own_count] = length;
    starts[own_count] = cell_count;
    own_count += owner == rank;
    land_cell_count += owner >= 0 ? length : 0;
    cell_count += length;
  }
  Layout layout = {.call_count = 2, size / 2 / 8 / land_cell_count};
  MPI_Datatype cells;
  MPI_Type_indexed(own_count, lengths, starts, MPI_UINT64_T, &cells);
  MPI_Type_create_resized(cells, 0, 8 * cell_count, &layout.file_type);
  MPI_Type_free(&cells);
  return layout;
}

static Layout make_layout(const char* name, long size) {
  if (strcmp(name, "records") == 0) return make_interleaved_layout(size, 47008);
  if (strcmp(name, "blocks") == 0) return make_interleaved_layout(size, 2600000);
  if (strcmp(name, "tiles") == 0) return make_tiled_layout(size);
  if (strcmp(name, "scattered") != 0) MPI_Abort(MPI_COMM_WORLD, 64);
  return make_scattered_layout(size);
}

static double run_pass(const char* path, int access_mode, const Layout* layout, uint64_t* values,
                       long values_per_call) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, path, access_mode, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, layout->displacement, MPI_UINT64_T, layout->file_type, "native",
                    MPI_INFO_NULL);
  for (long call = 0; call < layout->call_count; call++, values += values_per_call) {
    if (access_mode == MPI_MODE_RDONLY) {
      MPI_File_read_all(file, values, values_per_call, MPI_UINT64_T, MPI_STATUS_IGNORE);
    } else {
      MPI_File_write_all(file, values, values_per_call, MPI_UINT64_T, MPI_STATUS_IGNORE);
    }
  }
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Wtime() - start_time;
}

static uint64_t make_value(long index) {
  return (index * rank_count + rank + 1) * 0x9e3779b97f4a7c15;
}

int main(int argc, char** argv) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (argc != 3 + rank_count) MPI_Abort(MPI_COMM_WORLD, 64);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  Layout layout = make_layout(argv[1], atol(argv[2]));
  MPI_Type_commit(&layout.file_type);
  int type_size;
  MPI_Type_size(layout.file_type, &type_size);
  const long values_per_call = layout.types_per_call * type_size / 8;
  long value_count = layout.call_count * values_per_call;
  uint64_t* values = malloc(8 * value_count);
  for (long index = 0; index < value_count; index++) values[index] = make_value(index);

  const char* path = argv[3 + rank];
  const double write_seconds =
      run_pass(path, MPI_MODE_CREATE | MPI_MODE_RDWR, &layout, values, values_per_call);
  memset(values, 0, 8 * value_count);
  const double read_seconds = run_pass(path, MPI_MODE_RDONLY, &layout, values, values_per_call);
  for (long index = 0; index < value_count; index++) {
    if (values[index] != make_value(index)) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Allreduce(MPI_IN_PLACE, &value_count, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("%ld %f %f\n", 8 * value_count, write_seconds, read_seconds);
  MPI_Type_free(&layout.file_type);
  return MPI_Finalize();
}
