#include "runtime/send_guard.h"

#include <sys/mman.h>

#include <cstddef>

namespace ldfs {
namespace {

constexpr size_t kValueCount = 256;

}  // namespace

SendGuard::~SendGuard() {
  if (page_ == nullptr) return;
  for (size_t value = 0; value < kValueCount; ++value) page_[value] = static_cast<char>(~value);
  munmap(page_, kValueCount);
}

bool SendGuard::allocate_page() {
  if (page_ != nullptr) return true;
  void* const memory =
      mmap(nullptr, kValueCount, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return false;
  // After fork(), the destructor would otherwise change a copy of the socket's page.
  if (madvise(memory, kValueCount, MADV_WIPEONFORK) != 0) {
    munmap(memory, kValueCount);
    return false;
  }
  page_ = static_cast<char*>(memory);
  for (size_t value = 0; value < kValueCount; ++value) page_[value] = static_cast<char>(value);
  return true;
}

}  // namespace ldfs
