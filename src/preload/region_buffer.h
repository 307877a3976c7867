#pragma once

#include <array>
#include <cstdlib>
#include <memory>

#include "preload/protocol.h"

namespace ldfs::preload {

// The buffer of one netCDF dataset, which gives access to one region of the file at a time.
//
// It reads little around an isolated region, and more the longer the accesses stay sequential. It
// writes only the modified regions. The methods return 0 or an errno. After a failed read the call
// can be repeated; after a failed write every call fails. So it does after a failed read between
// move_bytes() and synchronize_file(), because a repeated nc_enddef() would move the bytes again.
class RegionBuffer {
 public:
  // The longest read, unless a region is longer or bytes are moved.
  static constexpr size_t kMaxWindowSize = size_t{1} << 20U;

  explicit RegionBuffer(int descriptor) : descriptor_(descriptor) {}

  // Sets `bytes`, which stay valid until the next call. They are zero beyond the end of the file.
  int load_region(ListRange region, bool is_writable, char*& bytes);
  // For the last region that was loaded, which must be writable.
  void mark_modified();
  // As memmove() in the file.
  int move_bytes(ListRange source, uint64_t target_offset);
  int write_modified_regions();
  // Also makes later regions come from the file.
  int synchronize_file();

 private:
  struct FreeDeleter {
    void operator()(char* bytes) const { std::free(bytes); }
  };
  using Bytes = std::unique_ptr<char, FreeDeleter>;

  struct Window {
    ListRange range;
    Bytes bytes;
  };

  int read_window(ListRange region);

  int descriptor_;
  // They never overlap. The first has the last region. A move needs two.
  std::array<Window, 2> windows_;
  ListRange last_region_;
  // All are in one window, so the file gets distant writes in the order of the program's calls.
  std::array<ListRange, 256> modified_regions_;
  std::array<iovec, 256> modified_bytes_{};
  size_t modified_count_ = 0;
  int permanent_error_ = 0;
  bool has_started_move_ = false;
};

}  // namespace ldfs::preload
