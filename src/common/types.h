// Identifiers and value types that every layer shares.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <compare>
#include <cstdint>
#include <limits>

namespace ldfs {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of one process's monotonic clock. It has no meaning in another process.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

using ClusterId = uint64_t;
using ServerId = uint32_t;  // Dense from 0; never reused.
using GroupId = uint32_t;   // Dense from 0.
using InodeId = uint64_t;   // Never reused.
using BootId = uint64_t;    // Random for each start of a server process.
using DiskId = uint64_t;    // Random for each formatted data directory.
using Epoch = uint32_t;     // A group's first epoch is 1.
using Revision = uint64_t;  // An etcd revision.
using SessionId = std::array<uint64_t, 2>;

constexpr uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

inline constexpr uint64_t kMaxFileSize = std::numeric_limits<int64_t>::max();
inline constexpr uint32_t kMinStripeSize = 4 * kKiB;
inline constexpr uint32_t kDefaultStripeSize = kMiB;
inline constexpr uint32_t kMaxStripeSize = 4 * kMiB;
inline constexpr uint32_t kMaxReplicas = 3;

// The position of a record in its group's log. An epoch's first record has index 1.
struct Version {
  static constexpr bool kHasFixedLayout = true;

  Epoch epoch = 0;
  uint64_t index = 0;

  auto operator<=>(const Version&) const = default;
};

// Identifies one piece across all of its attempts. Request numbers increase within a session.
struct WriteId {
  static constexpr bool kHasFixedLayout = true;

  SessionId session{};
  uint64_t request_number = 0;

  auto operator<=>(const WriteId&) const = default;
};

// The half-open interval [begin, end).
template <typename T>
struct Interval {
  static constexpr bool kHasFixedLayout = true;

  T begin{};
  T end{};

  bool operator==(const Interval&) const = default;
  bool empty() const { return !(begin < end); }
  T size() const { return end - begin; }
  bool contains(const Interval& other) const { return begin <= other.begin && other.end <= end; }
  bool overlaps(const Interval& other) const { return !intersect(other).empty(); }
  Interval intersect(const Interval& other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
};

using ByteRange = Interval<uint64_t>;

}  // namespace ldfs
