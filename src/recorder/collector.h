// The collector gives recording processes on many hosts a reference clock, and keeps a copy of
// their logs. It uses UDP, so it has no state per process, and none of the transport under test.
#pragma once

#include <memory>

#include "recorder/log_format.h"

namespace ldfs::check {

class DatagramSocket;

// Never returns 0.
uint64_t generate_random_id();
Duration read_monotonic_clock();
// A sample for which the local clock is the reference.
ClockSample sample_local_clock();

// Prints the bound address on standard output, then serves until an error occurs.
Status run_collector(const std::string& address, const std::filesystem::path& output_directory);

// Each call resends until the collector answers, and fails with ETIMEDOUT after 10 minutes.
class CollectorClient {
 public:
  static StatusOr<CollectorClient> connect(const std::string& address);

  StatusOr<ClockSample> sample_clock();
  // Sends `bytes`, which belong at `offset` of the log `id`. Returns the size of the
  // collector's copy, which grows only if it was `offset`.
  StatusOr<uint64_t> append_bytes(LogId id, uint64_t offset, std::string_view bytes);

  // The limit on the bytes that one append_bytes() sends. It avoids IP fragmentation.
  static constexpr size_t kMaxAppendSize = 1200;

 private:
  std::shared_ptr<DatagramSocket> socket_;
};

}  // namespace ldfs::check
