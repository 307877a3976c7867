#pragma once

#include <mpi.h>

#include <utility>

#include "mpiio/pattern.h"

namespace ldfs::mpiio {

// Owns a reference to a datatype, unless that is predefined.
class Datatype {
 public:
  explicit Datatype(MPI_Datatype handle = MPI_BYTE) : handle_(handle) {}
  Datatype(Datatype&& other) noexcept : handle_(other.release()) {}
  Datatype& operator=(Datatype&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Datatype();

  static Datatype duplicate(MPI_Datatype handle);

  MPI_Datatype get() const { return handle_; }
  MPI_Datatype release() { return std::exchange(handle_, MPI_BYTE); }

 private:
  MPI_Datatype handle_;
};

struct TypeLayout {
  Pattern pattern{1};
  int64_t extent = 1;

  Pattern repeat(int64_t count) const { return pattern.repeat(count, extent); }
};

// Throws MPI_ERR_TYPE for a null handle, an unknown combiner, or a result whose size or bounds
// differ from the MPI library's.
TypeLayout decode_datatype(MPI_Datatype handle);

}  // namespace ldfs::mpiio
