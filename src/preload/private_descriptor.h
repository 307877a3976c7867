#pragma once

#include <sys/types.h>

namespace ldfs::preload {

struct Duplicate;

// A program's descriptor and, during one call, a duplicate of it, which keeps the call's system
// calls on one file description during another thread's dup2(). Closing the duplicate releases no
// fcntl lock, and a child of fork() does not keep it. If the program closes or replaces it, the
// call continues on the program's descriptor.
class PrivateDescriptor {
 public:
  explicit PrivateDescriptor(int original) : original_(original) {}
  PrivateDescriptor(const PrivateDescriptor&) = delete;
  PrivateDescriptor& operator=(const PrivateDescriptor&) = delete;
  ~PrivateDescriptor() { close_duplicate(); }

  // Returns the duplicate. Returns -1 on failure, and if the process has an fcntl lock on the file.
  int open_duplicate();
  // These two leave errno alone.
  void close_duplicate();
  bool has_duplicate() const { return choose_descriptor() != original_; }
  int get_original() const { return original_; }

  // As ioctl() and lseek().
  int run_ioctl(unsigned command, void* argument) const;
  off_t run_lseek(off_t offset, int whence) const;

 private:
  int choose_descriptor() const;
  template <typename Call>
  auto run_system_call(Call call) const;

  int original_;
  Duplicate* duplicate_ = nullptr;
};

}  // namespace ldfs::preload
