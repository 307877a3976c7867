#include "mpiio/view.h"

#include <cstring>

#include "mpiio/error.h"

namespace ldfs::mpiio {
namespace {

TypeLayout decode_view_type(MPI_Datatype type, bool is_writable) {
  TypeLayout layout = decode_datatype(type);
  const Order max_order = is_writable ? Order::kAscending : Order::kOverlapping;
  if (layout.pattern.get_lowest_offset() < 0 || layout.pattern.get_order() > max_order) {
    throw_with_message(MPI_ERR_IO,
                       "the displacements in etype and filetype must not be negative or decrease, "
                       "nor overlap in a writable file");
  }
  return layout;
}

}  // namespace

View::View(MPI_Offset displacement, MPI_Datatype elementary_type, MPI_Datatype file_type,
           std::string representation, bool is_writable)
    : displacement_(displacement),
      elementary_size_(
          std::max<int64_t>(decode_view_type(elementary_type, is_writable).pattern.get_size(), 1)),
      layout_(decode_view_type(file_type, is_writable)),
      elementary_type_(Datatype::duplicate(elementary_type)),
      file_type_(Datatype::duplicate(file_type)),
      representation_(std::move(representation)) {
  if (displacement < 0) {
    throw_with_message(MPI_ERR_ARG,
                       "the view's displacement is negative: " + std::to_string(displacement));
  }
  if (layout_.pattern.get_size() % elementary_size_ != 0) {
    throw_with_message(MPI_ERR_ARG, "the size of filetype is not a multiple of the size of etype");
  }
}

void View::get_arguments(MPI_Offset* displacement, MPI_Datatype* elementary_type,
                         MPI_Datatype* file_type, char* representation) const {
  if (!displacement || !elementary_type || !file_type || !representation) throw Error{MPI_ERR_ARG};
  *displacement = displacement_;
  *elementary_type = Datatype::duplicate(elementary_type_.get()).release();
  *file_type = Datatype::duplicate(file_type_.get()).release();
  std::strcpy(representation, representation_.c_str());
}

int64_t View::convert_to_position(MPI_Offset offset) const {
  return multiply_checked(offset, elementary_size_);
}

int64_t View::get_file_offset(int64_t position) const {
  const Access access = make_access(Operation::kRead, Pattern(1), position);
  return access.get_length() == 0 ? displacement_ : access.view.get_offset(access.view_position);
}

int64_t View::find_end_position(int64_t file_size) const {
  const int64_t distance = file_size - displacement_ - layout_.pattern.get_lowest_offset();
  if (distance <= 0 || layout_.pattern.get_size() == 0) return 0;
  const int64_t tile_count = layout_.extent > 0 ? distance / layout_.extent + 1 : 1;
  const int64_t position = layout_.repeat(tile_count).find_position(file_size - displacement_);
  return convert_to_position(convert_to_offset(position + elementary_size_ - 1));
}

Access View::make_access(Operation operation, Pattern memory, int64_t position) const {
  check_condition(position >= 0, MPI_ERR_ARG);
  const int64_t tile_size = layout_.pattern.get_size();
  if (tile_size == 0 || memory.get_size() == 0) return {operation, Pattern(), Pattern()};
  const int64_t view_position = position % tile_size;
  const int64_t tile_count = add_checked(view_position, memory.get_size() - 1) / tile_size + 1;
  Pattern tiles = layout_.repeat(tile_count)
                      .shift(multiply_checked(position / tile_size, layout_.extent))
                      .shift(displacement_);
  check_condition(tiles.get_lowest_offset() >= 0, MPI_ERR_ARG);
  return {operation, std::move(memory), std::move(tiles), view_position};
}

}  // namespace ldfs::mpiio
