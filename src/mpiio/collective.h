#pragma once

#include <functional>

#include "mpiio/exchange.h"

namespace ldfs::mpiio {

// Runs a file's collective reads and writes: it decides which ranks exchange their data with
// aggregators, and divides that exchange into rounds of bounded memory.
class CollectiveTransfer {
 public:
  CollectiveTransfer(const Communicator& communicator, const MountFile& file, int64_t stripe_size)
      : communicator_(communicator),
        file_(file),
        stripe_size_(stripe_size),
        exchange_(communicator, file) {}

  // Returns this rank's byte count. An error on any rank, also of `make_access`, is thrown on all.
  int64_t transfer(const std::function<Access()>& make_access);

 private:
  // Returns a window that starts at or before `begin`, and covers no stripe from `end` on.
  Window plan_window(int64_t begin, int64_t end) const;

  const Communicator& communicator_;
  const MountFile& file_;
  int64_t stripe_size_;
  Exchange exchange_;
};

}  // namespace ldfs::mpiio
