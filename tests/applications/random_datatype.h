// Random nested MPI datatypes, and their byte offsets according to the MPI library's own MPI_Pack.
#pragma once

#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>

enum { MAX_BLOCK_COUNT = 4 };

// Every rank draws the same sequence.
static uint64_t random_state;

static inline uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

static inline int draw_below(long limit) {
  return mix_bits(random_state += 0x9e3779b97f4a7c15) % limit;
}

static inline MPI_Aint get_extent(MPI_Datatype type) {
  MPI_Aint lower_bound, extent;
  MPI_Type_get_extent(type, &lower_bound, &extent);
  return extent;
}

static inline MPI_Datatype draw_datatype(int depth, bool is_ascending);

static inline MPI_Datatype draw_indexed(MPI_Datatype element, bool is_ascending) {
  const int count = 1 + draw_below(MAX_BLOCK_COUNT), kind = draw_below(5);
  const bool is_reversed = !is_ascending && draw_below(2);
  const int common_length = 1 + draw_below(3);
  int lengths[MAX_BLOCK_COUNT], starts[MAX_BLOCK_COUNT], end = 0;
  MPI_Aint offsets[MAX_BLOCK_COUNT];
  for (int step = 0; step < count; step++) {
    const int index = is_reversed ? count - 1 - step : step;
    lengths[index] = kind < 2 || step == 0 ? common_length : draw_below(4);
    starts[index] = end + draw_below(3);
    offsets[index] = starts[index] * get_extent(element) + step;
    end = starts[index] + lengths[index];
  }
  MPI_Datatype type;
  if (kind == 0) {
    MPI_Type_create_indexed_block(count, common_length, starts, element, &type);
  } else if (kind == 1) {
    MPI_Type_create_hindexed_block(count, common_length, offsets, element, &type);
  } else if (kind == 2) {
    MPI_Type_indexed(count, lengths, starts, element, &type);
#if MPI_VERSION >= 4
  } else if (kind == 3) {
    MPI_Count large_lengths[MAX_BLOCK_COUNT], large_offsets[MAX_BLOCK_COUNT];
    for (int index = 0; index < count; index++) {
      large_lengths[index] = lengths[index];
      large_offsets[index] = offsets[index];
    }
    MPI_Type_create_hindexed_c(count, large_lengths, large_offsets, element, &type);
#endif
  } else {
    MPI_Type_create_hindexed(count, lengths, offsets, element, &type);
  }
  return type;
}

static inline MPI_Datatype draw_struct(MPI_Datatype element, int depth, bool is_ascending) {
  MPI_Datatype members[] = {element, draw_datatype(depth - 1, is_ascending), element}, type;
  const int lengths[] = {draw_below(3), 1 + draw_below(2), draw_below(2)};
  MPI_Aint offsets[3], end = draw_below(16) - 8;
  for (int index = 0; index < 3; index++) {
    MPI_Aint lower_bound, extent;
    MPI_Type_get_true_extent(members[index], &lower_bound, &extent);
    offsets[index] = end - lower_bound;
    end += lengths[index] * get_extent(members[index]) + draw_below(2) * draw_below(9);
  }
  MPI_Type_create_struct(3, lengths, offsets, members, &type);
  MPI_Type_free(&members[1]);
  return type;
}

static inline MPI_Datatype draw_array(MPI_Datatype element) {
  const int dimension_count = 1 + draw_below(3);
  const int order = draw_below(2) ? MPI_ORDER_C : MPI_ORDER_FORTRAN;
  int sizes[3], lengths[3], starts[3], distributions[3], block_lengths[3], grid[3], rank_count = 1;
  for (int index = 0; index < dimension_count; index++) {
    sizes[index] = 3 + draw_below(5);
    lengths[index] = 1 + draw_below(sizes[index]);
    starts[index] = draw_below(sizes[index] - lengths[index] + 1);
    const int kind = draw_below(4);
    distributions[index] = (int[]){MPI_DISTRIBUTE_NONE, MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC,
                                   MPI_DISTRIBUTE_CYCLIC}[kind];
    block_lengths[index] = kind == 3 ? 2 : MPI_DISTRIBUTE_DFLT_DARG;
    rank_count *= grid[index] = kind == 0 ? 1 : 2;
  }
  MPI_Datatype type;
  if (draw_below(2)) {
    MPI_Type_create_subarray(dimension_count, sizes, lengths, starts, order, element, &type);
  } else {
    MPI_Type_create_darray(rank_count, draw_below(rank_count), dimension_count, sizes,
                           distributions, block_lengths, grid, order, element, &type);
  }
  return type;
}

static inline MPI_Datatype draw_vector(MPI_Datatype element, bool is_ascending) {
  const int count = 1 + draw_below(6), length = 1 + draw_below(3), kind = draw_below(3);
  const int sign = is_ascending || draw_below(2) ? 1 : -1;
  // Open MPI takes a stride of -1 byte for the default one.
  const int stride = length + draw_below(3) + (sign < 0);
  MPI_Datatype type;
  if (kind == 0) {
    MPI_Type_contiguous(count, element, &type);
  } else if (kind == 1) {
    MPI_Type_vector(count, length, sign * stride, element, &type);
  } else {
    const MPI_Aint byte_stride = sign * (stride * get_extent(element) + draw_below(3));
    MPI_Type_create_hvector(count, length, byte_stride, element, &type);
  }
  return type;
}

// Returns a committed type with data, of which no two bytes overlap, even when it is repeated.
static inline MPI_Datatype draw_datatype(int depth, bool is_ascending) {
  MPI_Datatype result;
  if (depth == 0) {
    const MPI_Datatype types[] = {MPI_BYTE, MPI_INT, MPI_DOUBLE, MPI_SHORT_INT, MPI_DOUBLE_INT};
    MPI_Type_dup(types[draw_below(5)], &result);
    return result;
  }
  MPI_Datatype element = draw_datatype(depth - 1, is_ascending), type;
  const int kind = draw_below(4);
  if (kind == 0) type = draw_indexed(element, is_ascending);
  if (kind == 1) type = draw_struct(element, depth, is_ascending);
  if (kind == 2) type = draw_array(element);
  if (kind == 3) type = draw_vector(element, is_ascending);
  MPI_Aint lower_bound, extent;
  MPI_Type_get_true_extent(type, &lower_bound, &extent);
  if (extent > 100000) {
    MPI_Type_free(&type);
    return element;
  }
  lower_bound = draw_below(40) - 20;
  MPI_Type_create_resized(type, lower_bound, extent + (draw_below(2) ? draw_below(9) : 0), &result);
  MPI_Type_commit(&result);
  MPI_Type_free(&element);
  MPI_Type_free(&type);
  return result;
}

typedef struct {
  MPI_Datatype type;
  int size;
  MPI_Aint lowest_offset;
  MPI_Aint extent;
  uint32_t* offsets;  // Of each data byte, from lowest_offset.
} TypeMap;

// Takes ownership of `type`.
static inline TypeMap make_type_map(MPI_Datatype type) {
  TypeMap map = {.type = type, .extent = get_extent(type)};
  MPI_Aint span;
  MPI_Type_size(type, &map.size);
  MPI_Type_get_true_extent(type, &map.lowest_offset, &span);
  map.offsets = calloc(map.size, sizeof(uint32_t));
  unsigned char *source = malloc(span), *packed = malloc(map.size);
  for (int shift = 0; shift < 32; shift += 8) {
    for (MPI_Aint offset = 0; offset < span; offset++) source[offset] = offset >> shift;
    int position = 0;
    MPI_Pack(source - map.lowest_offset, 1, type, packed, map.size, &position, MPI_COMM_SELF);
    for (int index = 0; index < map.size; index++) map.offsets[index] |= packed[index] << shift;
  }
  free(source);
  free(packed);
  return map;
}

// Returns the offset from lowest_offset of the data byte `position` of the repeated type.
static inline long get_mapped_offset(const TypeMap* map, long position) {
  return position / map->size * map->extent + map->offsets[position % map->size];
}

static inline void free_type_map(TypeMap* map) {
  MPI_Type_free(&map->type);
  free(map->offsets);
}
