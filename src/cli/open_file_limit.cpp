#include "cli/open_file_limit.h"

#include <sys/resource.h>

#include <optional>

namespace ldfs::cli {
namespace {

std::optional<rlimit> inherited_limit;

}  // namespace

void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  inherited_limit = limit;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void restore_open_file_limit() {
  if (inherited_limit) setrlimit(RLIMIT_NOFILE, &*inherited_limit);
}

}  // namespace ldfs::cli
