#include "bench/recorder.h"

#include <sys/mman.h>

#include <atomic>
#include <bit>

namespace ldfs::bench {
namespace {

using Counter = std::atomic<uint64_t>;
static_assert(Counter::is_always_lock_free);

// Latencies with the same leading bits share a bucket, which is at most 1.6% wide.
constexpr int kLeadingBits = 7;

size_t get_bucket_index(uint64_t latency_ns) {
  const size_t shift = std::bit_width(latency_ns >> kLeadingBits);
  return (shift << kLeadingBits) + (latency_ns >> shift);
}

uint64_t get_bucket_upper_bound(size_t index) {
  return ((index % (1 << kLeadingBits) + 1) << (index >> kLeadingBits)) - 1;
}

uint64_t get_unix_ns() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

void raise_counter(Counter& counter, uint64_t value) {
  uint64_t current = counter;
  while (current < value && !counter.compare_exchange_weak(current, value)) {
  }
}

}  // namespace

struct Recorder::Counters {
  Counter start_unix_ns = UINT64_MAX;
  Counter last_open_unix_ns;
  Counter last_call_unix_ns;
  Counter end_unix_ns;
  Counter bytes;
  Counter compared_records;
  Counter wrong_bytes;
  Counter allocation_cpu_ns;
  Counter errors;
  Counter max_latency_ns;
  std::atomic_flag has_message;
  std::array<char, 1024> first_message{};
  std::array<Counter, 64 << kLeadingBits> latency_histogram;
  std::array<Counter, kMaxSeriesLength> bytes_by_second;  // From the second of `start_unix_ns`.

  // One for each rank follows this struct in the mapping.
  uint64_t* get_record_counts() { return reinterpret_cast<uint64_t*>(this + 1); }
};

StatusOr<Recorder> Recorder::create(Interval<uint32_t> ranks) {
  const size_t size = sizeof(Counters) + (ranks.empty() ? 0 : ranks.size() * sizeof(uint64_t));
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error("cannot map shared memory");
  return Recorder(ranks, {new (memory) Counters(), [size](void* mapped) { munmap(mapped, size); }});
}

void Recorder::mark_time() const {
  const uint64_t now = get_unix_ns();
  uint64_t unset = UINT64_MAX;
  counters_->start_unix_ns.compare_exchange_strong(unset, now);
  raise_counter(counters_->end_unix_ns, now);
}

void Recorder::mark_open() const { raise_counter(counters_->last_open_unix_ns, get_unix_ns()); }

void Recorder::mark_last_call() const {
  raise_counter(counters_->last_call_unix_ns, get_unix_ns());
}

void Recorder::add_call(uint32_t rank, uint64_t record_count, uint64_t size,
                        Duration latency) const {
  counters_->get_record_counts()[rank - ranks_.begin] += record_count;
  add_to_series(size, latency);
  ++counters_->latency_histogram[get_bucket_index(latency.count())];
  counters_->bytes += size;
  raise_counter(counters_->max_latency_ns, latency.count());
}

// A list can take seconds, so its bytes are spread evenly over its duration.
void Recorder::add_to_series(uint64_t size, Duration latency) const {
  const uint64_t origin_ns = counters_->start_unix_ns / kSecondNs * kSecondNs;
  const uint64_t end_ns = std::max(get_unix_ns(), origin_ns) - origin_ns;
  uint64_t time_ns = end_ns - std::min<uint64_t>(latency.count(), end_ns);
  while (size > 0) {
    const uint64_t second = time_ns / kSecondNs;
    const uint64_t next_ns = (second + 1) * kSecondNs;
    const uint64_t part_size = next_ns >= end_ns ? size
                                                 : static_cast<__uint128_t>(size) *
                                                       (next_ns - time_ns) / (end_ns - time_ns);
    counters_->bytes_by_second[std::min(second, kMaxSeriesLength - 1)] += part_size;
    size -= part_size;
    time_ns = next_ns;
  }
}

void Recorder::add_comparison(uint64_t wrong_byte_count, ByteRange file_range) const {
  ++counters_->compared_records;
  if (wrong_byte_count == 0) return;
  counters_->wrong_bytes += wrong_byte_count;
  keep_first_message(fmt::format("{} of the {} bytes at offset {} differ or are missing",
                                 wrong_byte_count, file_range.size(), file_range.begin));
}

void Recorder::add_allocation(Duration cpu_time) const {
  counters_->allocation_cpu_ns += cpu_time.count();
}

void Recorder::add_error(const Status& error) const {
  ++counters_->errors;
  keep_first_message(get_message(error));
}

uint64_t Recorder::get_byte_count() const { return counters_->bytes; }

Result Recorder::get_result() const {
  Result result{.start_unix_ns = counters_->start_unix_ns,
                .last_open_unix_ns = counters_->last_open_unix_ns,
                .last_call_unix_ns = counters_->last_call_unix_ns,
                .end_unix_ns = counters_->end_unix_ns,
                .bytes = counters_->bytes,
                .compared_records = counters_->compared_records,
                .wrong_bytes = counters_->wrong_bytes,
                .errors = counters_->errors,
                .first_error = counters_->first_message.data(),
                .max_latency_ns = counters_->max_latency_ns,
                .allocation_cpu_ns = counters_->allocation_cpu_ns};
  for (size_t index = 0; index < counters_->latency_histogram.size(); ++index) {
    const uint64_t count = counters_->latency_histogram[index];
    if (count > 0) result.latency_histogram_ns[get_bucket_upper_bound(index)] = count;
  }
  for (uint64_t second = 0; second < kMaxSeriesLength; ++second) {
    const uint64_t size = counters_->bytes_by_second[second];
    if (size > 0) result.bytes_by_unix_second[result.start_unix_ns / kSecondNs + second] = size;
  }
  for (uint32_t rank = ranks_.begin; rank < ranks_.end; ++rank) {
    result.records_by_rank[rank] = counters_->get_record_counts()[rank - ranks_.begin];
  }
  return result;
}

void Recorder::keep_first_message(const std::string& message) const {
  if (counters_->has_message.test_and_set()) return;
  message.copy(counters_->first_message.data(), counters_->first_message.size() - 1);
}

}  // namespace ldfs::bench
