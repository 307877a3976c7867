#include "node/port_allocator.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>

#include <fstream>

#include "common/local_file.h"

namespace ldfs {
namespace {

using PortRange = Interval<uint32_t>;

constexpr PortRange kCandidatePorts{10'000, 65'536};
constexpr uint32_t kMinCandidateCount = 2'000;

// Returns no ports if avoiding them would leave too few candidates.
PortRange get_avoided_ports() {
  PortRange ephemeral;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> ephemeral.begin >> ephemeral.end;
  ++ephemeral.end;
  const PortRange avoided = ephemeral.intersect(kCandidatePorts);
  if (avoided.empty() || avoided.size() + kMinCandidateCount > kCandidatePorts.size()) return {};
  return avoided;
}

bool are_ports_free(PortRange ports) {
  for (uint32_t port = ports.begin; port < ports.end; ++port) {
    const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    if (bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      return false;
    }
  }
  return true;
}

}  // namespace

StatusOr<uint16_t> allocate_loopback_ports(uint16_t count, Random& random) {
  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / fmt::format("ldfs-port-cursor-{}", geteuid());
  const StatusOr<FileDescriptor> file = open_local_file(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  if (!file.ok()) return file.status();
  uint64_t cursor = random.generate_uint64();  // Kept if the file is new.
  if (flock(file->get(), LOCK_EX) != 0 || read(file->get(), &cursor, sizeof(cursor)) < 0) {
    return make_system_error(path);
  }
  const PortRange avoided = get_avoided_ports();
  for (uint32_t attempt = 0; attempt < kCandidatePorts.size(); ++attempt, ++cursor) {
    const uint32_t first = kCandidatePorts.begin + cursor % kCandidatePorts.size();
    const PortRange ports{first, first + count};
    if (!kCandidatePorts.contains(ports) || ports.overlaps(avoided) || !are_ports_free(ports)) {
      continue;
    }
    cursor += count;
    if (pwrite(file->get(), &cursor, sizeof(cursor), 0) < 0) return make_system_error(path);
    return first;
  }
  return make_error(EADDRINUSE, "found no {} consecutive free loopback ports", count);
}

}  // namespace ldfs
