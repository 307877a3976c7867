#pragma once

#include <atomic>

namespace ldfs::preload {

// A duplicate of a program's descriptor, which keeps the several system calls of one call on one
// file description during a dup2(). Closing it releases no fcntl lock, and a child of fork() does
// not keep it.
class PrivateDescriptor {
 public:
  PrivateDescriptor() = default;
  PrivateDescriptor(const PrivateDescriptor&) = delete;
  PrivateDescriptor& operator=(const PrivateDescriptor&) = delete;
  ~PrivateDescriptor() { close_duplicate(); }

  // Returns the duplicate. Returns -1 on failure, and if the process has an fcntl lock on the file.
  int open_duplicate(int descriptor);
  // Leaves errno alone.
  void close_duplicate();

 private:
  std::atomic<int>* entry_ = nullptr;  // In the process's table of duplicates.
};

}  // namespace ldfs::preload
