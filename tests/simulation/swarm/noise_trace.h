// The speed and the disk stalls of each server of a simulated cluster, for each second.
#pragma once

#include <filesystem>
#include <vector>

#include "common/status.h"
#include "simulator/seeded_random.h"

namespace ldfs {

struct NoiseSample {
  double speed_fraction = 1;       // Of the server's full speed.
  double disk_stall_fraction = 0;  // Its disk hangs for this part of the second, from its start.
};

// Indexed by server, and then by second. Each server has at least one sample.
using NoiseTrace = std::vector<std::vector<NoiseSample>>;

// Reads a CSV file with a header, whose rows begin with `server,second,stolen_percent,
// iowait_percent`. Servers and seconds count from 0, in that order. Returns `server_count` of its
// servers, drawn from `random`; they repeat only if the file has fewer.
StatusOr<NoiseTrace> read_noise_trace(const std::filesystem::path& path, uint32_t server_count,
                                      SeededRandom& random);

// Imitates shared hosts. Every eighth server is slow throughout. With `slowdowns_per_second`, some
// server drops to 15 to 35% for 5 to 30 s. At the same rate, some disk stalls repeatedly for 1 to
// 5 s.
NoiseTrace generate_noise_trace(uint32_t server_count, double slowdowns_per_second,
                                SeededRandom& random);

}  // namespace ldfs
