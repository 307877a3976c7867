#include "server/host_time.h"

#include <ctime>

#include "common/local_file.h"

namespace ldfs {
namespace {

std::string read_clock_id() {
  const StatusOr<std::string> boot_id = read_local_file("/proc/sys/kernel/random/boot_id");
  // A time namespace shifts CLOCK_BOOTTIME. A kernel without them lacks that file.
  return boot_id.ok() ? *boot_id + read_local_file("/proc/self/timens_offsets").value_or("") : "";
}

}  // namespace

HostTime read_boot_time() {
  static const std::string clock_id = read_clock_id();
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return {clock_id, std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)};
}

}  // namespace ldfs
