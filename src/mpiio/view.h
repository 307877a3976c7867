#pragma once

#include "mpiio/access.h"
#include "mpiio/datatype.h"

namespace ldfs::mpiio {

// A file view. Its positions count the visible bytes.
class View {
 public:
  View() = default;
  View(MPI_Offset displacement, MPI_Datatype elementary_type, MPI_Datatype file_type,
       std::string representation, bool is_writable);

  // The caller owns the returned types, as in MPI_File_get_view.
  void get_arguments(MPI_Offset* displacement, MPI_Datatype* elementary_type,
                     MPI_Datatype* file_type, char* representation) const;

  // MPI's offsets count elementary types.
  int64_t convert_to_position(MPI_Offset offset) const;
  MPI_Offset convert_to_offset(int64_t position) const { return position / elementary_size_; }

  int64_t get_file_offset(int64_t position) const;
  // Returns the position of the first elementary type that starts at or after `file_size`.
  int64_t find_end_position(int64_t file_size) const;
  Access make_access(Operation operation, Pattern memory, int64_t position) const;

 private:
  int64_t displacement_ = 0;
  int64_t elementary_size_ = 1;
  TypeLayout layout_;
  Datatype elementary_type_;
  Datatype file_type_;
  std::string representation_ = "native";
};

}  // namespace ldfs::mpiio
