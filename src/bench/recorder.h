#pragma once

#include <memory>

#include "bench/result.h"

namespace ldfs::bench {

// Collects measurements in memory that is shared with the processes forked after its creation.
class Recorder {
 public:
  // `ranks` are those that add_call() accepts.
  static StatusOr<Recorder> create(Interval<uint32_t> ranks);

  // Extends the measured period to include the current time.
  void mark_time() const;
  // A rank's open has just returned.
  void mark_open() const;
  // A rank has just finished its reads or writes.
  void mark_last_call() const;
  // The call has just returned.
  void add_call(uint32_t rank, uint64_t record_count, uint64_t size, Duration latency) const;
  void add_comparison(uint64_t wrong_byte_count, ByteRange file_range) const;
  void add_allocation(Duration cpu_time) const;
  void add_error(const Status& error) const;

  uint64_t get_byte_count() const;
  // Call it after the other processes have exited. Leaves the job's parameters unset.
  Result get_result() const;

 private:
  struct Counters;

  Recorder(Interval<uint32_t> ranks, std::shared_ptr<Counters> counters)
      : ranks_(ranks), counters_(std::move(counters)) {}

  void add_to_series(uint64_t size, Duration latency) const;
  void keep_first_message(const std::string& message) const;

  Interval<uint32_t> ranks_;
  std::shared_ptr<Counters> counters_;
};

}  // namespace ldfs::bench
