#include "mpiio/datatype.h"

#include <unordered_map>

#include "mpiio/error.h"

#if MPI_VERSION >= 4
// Older libraries of the same ABI lack these. In newer ones, only they accept large-count types.
#pragma weak PMPI_Type_get_envelope_c
#pragma weak PMPI_Type_get_contents_c
#endif

namespace ldfs::mpiio {
namespace {

struct Envelope {
  MPI_Count integer_count = 0;
  MPI_Count address_count = 0;
  MPI_Count large_count_count = 0;
  MPI_Count type_count = 0;
  int combiner = MPI_COMBINER_NAMED;

  bool is_predefined() const {
    return combiner == MPI_COMBINER_NAMED || combiner == MPI_COMBINER_F90_REAL ||
           combiner == MPI_COMBINER_F90_COMPLEX || combiner == MPI_COMBINER_F90_INTEGER;
  }
};

Envelope get_envelope(MPI_Datatype handle) {
  Envelope envelope;
#if MPI_VERSION >= 4
  if (PMPI_Type_get_envelope_c) {
    PMPI_Type_get_envelope_c(handle, &envelope.integer_count, &envelope.address_count,
                             &envelope.large_count_count, &envelope.type_count, &envelope.combiner);
    return envelope;
  }
#endif
  int integer_count = 0;
  int address_count = 0;
  int type_count = 0;
  PMPI_Type_get_envelope(handle, &integer_count, &address_count, &type_count, &envelope.combiner);
  return {integer_count, address_count, 0, type_count, envelope.combiner};
}

// An array argument of a type constructor. One of the pointers is set.
struct ArrayArgument {
  const int* integers = nullptr;
  const MPI_Aint* addresses = nullptr;
  const MPI_Count* large_counts = nullptr;

  int64_t operator[](int64_t index) const {
    if (integers) return integers[index];
    return addresses ? addresses[index] : large_counts[index];
  }
};

// Yields the arguments of a derived type's constructor, in the order of its parameters.
class ConstructorArguments {
 public:
  ConstructorArguments(MPI_Datatype handle, const Envelope& envelope)
      : integers_(envelope.integer_count),
        addresses_(envelope.address_count),
        large_counts_(envelope.large_count_count) {
    std::vector<MPI_Datatype> handles(envelope.type_count);
    check_condition(read_contents(handle, handles) == MPI_SUCCESS, MPI_ERR_TYPE);
    types_ = std::vector<Datatype>(handles.begin(), handles.end());
  }

  ArrayArgument take_integers(int64_t count) {
    return {.integers = std::exchange(next_.integers, next_.integers + count)};
  }
  ArrayArgument take_counts(int64_t count) {
    if (large_counts_.empty()) return take_integers(count);
    return {.large_counts = std::exchange(next_.large_counts, next_.large_counts + count)};
  }
  ArrayArgument take_addresses(int64_t count) {
    if (!large_counts_.empty()) return take_counts(count);
    return {.addresses = std::exchange(next_.addresses, next_.addresses + count)};
  }
  MPI_Datatype get_type(int64_t index) const { return types_[index].get(); }

 private:
  int read_contents(MPI_Datatype handle, std::vector<MPI_Datatype>& handles) {
#if MPI_VERSION >= 4
    if (PMPI_Type_get_contents_c) {
      return PMPI_Type_get_contents_c(handle, std::ssize(integers_), std::ssize(addresses_),
                                      std::ssize(large_counts_), std::ssize(handles),
                                      integers_.data(), addresses_.data(), large_counts_.data(),
                                      handles.data());
    }
#endif
    return PMPI_Type_get_contents(handle, integers_.size(), addresses_.size(), handles.size(),
                                  integers_.data(), addresses_.data(), handles.data());
  }

  std::vector<int> integers_;
  std::vector<MPI_Aint> addresses_;
  std::vector<MPI_Count> large_counts_;
  std::vector<Datatype> types_;
  ArrayArgument next_{integers_.data(), addresses_.data(), large_counts_.data()};
};

Pattern decode_predefined(MPI_Datatype handle) {
  if (handle == MPI_SHORT_INT) {  // The only one with a gap between its members.
    Pattern::Builder builder(2);
    builder.append(Pattern(sizeof(short)));
    builder.append(Pattern(sizeof(int)).shift(alignof(int)));
    return std::move(builder).build();
  }
  MPI_Count size = 0;
  check_condition(PMPI_Type_size_x(handle, &size) == MPI_SUCCESS, MPI_ERR_TYPE);
  return Pattern(size);
}

Pattern decode_vector(ConstructorArguments& arguments, const TypeLayout& element, int combiner) {
  const int64_t count = arguments.take_counts(1)[0];
  const Pattern block = element.repeat(arguments.take_counts(1)[0]);
  return block.repeat(count, combiner == MPI_COMBINER_HVECTOR
                                 ? arguments.take_addresses(1)[0]
                                 : arguments.take_counts(1)[0] * element.extent);
}

Pattern decode_indexed(ConstructorArguments& arguments, const TypeLayout& element, int combiner) {
  const bool has_one_length =
      combiner == MPI_COMBINER_INDEXED_BLOCK || combiner == MPI_COMBINER_HINDEXED_BLOCK;
  const bool counts_bytes =
      combiner == MPI_COMBINER_HINDEXED || combiner == MPI_COMBINER_HINDEXED_BLOCK;
  const int64_t count = arguments.take_counts(1)[0];
  const ArrayArgument lengths = arguments.take_counts(has_one_length ? 1 : count);
  const ArrayArgument displacements =
      counts_bytes ? arguments.take_addresses(count) : arguments.take_counts(count);
  Pattern::Builder builder(count);
  for (int64_t index = 0; index < count; ++index) {
    builder.append(element.repeat(lengths[has_one_length ? 0 : index])
                       .shift(displacements[index] * (counts_bytes ? 1 : element.extent)));
  }
  return std::move(builder).build();
}

Pattern decode_struct(ConstructorArguments& arguments) {
  const int64_t count = arguments.take_counts(1)[0];
  const ArrayArgument lengths = arguments.take_counts(count);
  const ArrayArgument displacements = arguments.take_addresses(count);
  std::unordered_map<MPI_Datatype, TypeLayout> layouts;
  Pattern::Builder builder(count);
  for (int64_t index = 0; index < count; ++index) {
    const auto [entry, is_new] = layouts.try_emplace(arguments.get_type(index));
    if (is_new) entry->second = decode_datatype(entry->first);
    builder.append(entry->second.repeat(lengths[index]).shift(displacements[index]));
  }
  return std::move(builder).build();
}

// Returns the dimension of an array that has the `level`th smallest stride.
int64_t get_dimension(int64_t level, int64_t dimension_count, int64_t order) {
  return order == MPI_ORDER_FORTRAN ? level : dimension_count - 1 - level;
}

Pattern decode_subarray(ConstructorArguments& arguments, TypeLayout slice) {
  const int64_t dimension_count = arguments.take_integers(1)[0];
  const ArrayArgument sizes = arguments.take_counts(dimension_count);
  const ArrayArgument lengths = arguments.take_counts(dimension_count);
  const ArrayArgument starts = arguments.take_counts(dimension_count);
  const int64_t order = arguments.take_integers(1)[0];
  for (int64_t level = 0; level < dimension_count; ++level) {
    const int64_t dimension = get_dimension(level, dimension_count, order);
    slice = {slice.repeat(lengths[dimension]).shift(starts[dimension] * slice.extent),
             sizes[dimension] * slice.extent};
  }
  return slice.pattern;
}

// Selects, of `size` slices, blocks of `block_length` that begin at `start` and every `period`.
Pattern select_cyclic_blocks(const TypeLayout& slice, int64_t size, int64_t block_length,
                             int64_t start, int64_t period) {
  if (start >= size) return Pattern();
  const int64_t whole_count = (size - start + period - block_length) / period;
  const int64_t last_start = start + whole_count * period;
  Pattern::Builder builder(2);
  builder.append(slice.repeat(block_length)
                     .repeat(whole_count, period * slice.extent)
                     .shift(start * slice.extent));
  if (last_start < size) {
    builder.append(slice.repeat(size - last_start).shift(last_start * slice.extent));
  }
  return std::move(builder).build();
}

Pattern decode_darray(ConstructorArguments& arguments, TypeLayout slice) {
  const ArrayArgument header = arguments.take_integers(3);
  const int64_t dimension_count = header[2];
  const ArrayArgument sizes = arguments.take_counts(dimension_count);
  const ArrayArgument distributions = arguments.take_integers(dimension_count);
  const ArrayArgument block_lengths = arguments.take_integers(dimension_count);
  const ArrayArgument grid_sizes = arguments.take_integers(dimension_count);
  const int64_t order = arguments.take_integers(1)[0];

  // The process grid is in row-major order, whatever the order of the array.
  std::vector<int64_t> coordinates(dimension_count);
  for (int64_t dimension = dimension_count - 1, rank = header[1]; dimension >= 0; --dimension) {
    coordinates[dimension] = rank % grid_sizes[dimension];
    rank /= grid_sizes[dimension];
  }
  for (int64_t level = 0; level < dimension_count; ++level) {
    const int64_t dimension = get_dimension(level, dimension_count, order);
    const int64_t size = sizes[dimension];
    // In Fortran order, the libraries give every process all of an undistributed dimension.
    const bool is_whole =
        distributions[dimension] == MPI_DISTRIBUTE_NONE && order == MPI_ORDER_FORTRAN;
    const int64_t grid_size = is_whole ? 1 : grid_sizes[dimension];
    const int64_t coordinate = is_whole ? 0 : coordinates[dimension];
    int64_t length = block_lengths[dimension];
    if (length == MPI_DISTRIBUTE_DFLT_DARG || distributions[dimension] == MPI_DISTRIBUTE_NONE) {
      const bool is_cyclic = distributions[dimension] == MPI_DISTRIBUTE_CYCLIC;
      length = is_cyclic ? 1 : (size + grid_size - 1) / grid_size;
    }
    slice = {select_cyclic_blocks(slice, size, length, coordinate * length, grid_size * length),
             size * slice.extent};
  }
  return slice.pattern;
}

Pattern decode_pattern(MPI_Datatype handle) {
  const Envelope envelope = get_envelope(handle);
  if (envelope.is_predefined()) return decode_predefined(handle);
  if (envelope.type_count == 0) return Pattern();
  ConstructorArguments arguments(handle, envelope);
  if (envelope.combiner == MPI_COMBINER_STRUCT) return decode_struct(arguments);
  const TypeLayout element = decode_datatype(arguments.get_type(0));
  switch (envelope.combiner) {
    case MPI_COMBINER_DUP:
    case MPI_COMBINER_RESIZED:
      return element.pattern;
    case MPI_COMBINER_CONTIGUOUS:
      return element.repeat(arguments.take_counts(1)[0]);
    case MPI_COMBINER_VECTOR:
    case MPI_COMBINER_HVECTOR:
      return decode_vector(arguments, element, envelope.combiner);
    case MPI_COMBINER_INDEXED:
    case MPI_COMBINER_HINDEXED:
    case MPI_COMBINER_INDEXED_BLOCK:
    case MPI_COMBINER_HINDEXED_BLOCK:
      return decode_indexed(arguments, element, envelope.combiner);
    case MPI_COMBINER_SUBARRAY:
      return decode_subarray(arguments, element);
    case MPI_COMBINER_DARRAY:
      return decode_darray(arguments, element);
    default:
      throw Error{MPI_ERR_TYPE};
  }
}

// A library may count empty blocks in the true extent, so that only has to contain the pattern.
void check_against_library(MPI_Datatype handle, const Pattern& pattern) {
  MPI_Count size = 0;
  MPI_Count lower_bound = 0;
  MPI_Count extent = 0;
  PMPI_Type_size_x(handle, &size);
  PMPI_Type_get_true_extent_x(handle, &lower_bound, &extent);
  const bool is_inside = pattern.get_lowest_offset() >= lower_bound &&
                         pattern.get_end_offset() <= lower_bound + extent;
  if (size == pattern.get_size() && (size == 0 || is_inside)) return;
  const auto describe_bytes = [](int64_t count, int64_t begin, int64_t end) {
    return std::to_string(count) + " bytes in [" + std::to_string(begin) + ", " +
           std::to_string(end) + ")";
  };
  throw_with_message(MPI_ERR_TYPE,
                     "a datatype's constructor describes " +
                         describe_bytes(pattern.get_size(), pattern.get_lowest_offset(),
                                        pattern.get_end_offset()) +
                         ", but the MPI library has " +
                         describe_bytes(size, lower_bound, lower_bound + extent));
}

}  // namespace

Datatype::~Datatype() {
  if (!get_envelope(handle_).is_predefined()) PMPI_Type_free(&handle_);
}

Datatype Datatype::duplicate(MPI_Datatype handle) {
  if (!get_envelope(handle).is_predefined()) check_result(PMPI_Type_dup(handle, &handle));
  return Datatype(handle);
}

TypeLayout decode_datatype(MPI_Datatype handle) {
  check_condition(handle != MPI_DATATYPE_NULL && handle != MPI_Datatype{}, MPI_ERR_TYPE);
  MPI_Count lower_bound = 0;
  MPI_Count extent = 0;
  check_condition(PMPI_Type_get_extent_x(handle, &lower_bound, &extent) == MPI_SUCCESS,
                  MPI_ERR_TYPE);
  Pattern pattern = decode_pattern(handle);
  check_against_library(handle, pattern);
  return {std::move(pattern), extent};
}

}  // namespace ldfs::mpiio
