#pragma once

#include <span>
#include <string>

#include "common/file_descriptor.h"
#include "mpiio/pattern.h"
#include "preload/list_transfer.h"

namespace ldfs::mpiio {

using preload::ListRange;
using preload::Operation;

// A rank's descriptor of a file on its node's mount.
struct MountFile {
  FileDescriptor descriptor;
  std::string path;
  int64_t stripe_size = 0;

  // Returns the number of bytes transferred, which is short only at the end of the file.
  int64_t transfer_list(Operation operation, std::span<const ListRange> ranges,
                        std::span<const iovec> vectors) const;
  int64_t get_size() const;
};

// One rank's part of a read or write call. The offsets of `memory` are addresses.
struct Access {
  Operation operation{};
  Pattern memory;
  Pattern view;  // Byte i of `memory` belongs to the position `view_position` + i.
  int64_t view_position = 0;

  int64_t get_length() const { return memory.get_size(); }
  // Returns the lowest and the end offset in the file. The length must not be 0.
  std::pair<int64_t, int64_t> get_file_bounds() const;
};

inline char* convert_to_pointer(int64_t address) { return reinterpret_cast<char*>(address); }

// The arguments of MountFile::transfer_list().
struct IoList {
  std::vector<ListRange> ranges;
  std::vector<iovec> vectors;

  // Adds `length` bytes of `access` from `position` on.
  void add_part(const Access& access, int64_t position, int64_t length);
};

// Transfers exactly the ranges of `access`, without other ranks. Returns the number of bytes.
int64_t transfer_independently(const MountFile& file, const Access& access,
                               int64_t max_list_range_count = 500'000);

}  // namespace ldfs::mpiio
