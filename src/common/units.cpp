#include "common/units.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <array>
#include <optional>
#include <span>

namespace ldfs {
namespace {

struct Unit {
  std::string_view name;
  uint64_t multiplier;
};

constexpr auto kSizeUnits = std::to_array<Unit>({{"", 1},
                                                 {"b", 1},
                                                 {"kb", 1'000},
                                                 {"mb", 1'000'000},
                                                 {"gb", 1'000'000'000},
                                                 {"tb", 1'000'000'000'000},
                                                 {"pb", 1'000'000'000'000'000},
                                                 {"kib", kKiB},
                                                 {"mib", kMiB},
                                                 {"gib", kGiB},
                                                 {"tib", 1024 * kGiB},
                                                 {"pib", 1024 * 1024 * kGiB}});

constexpr uint64_t kSecond = Duration(1s).count();
// In descending order.
constexpr auto kDurationUnits = std::to_array<Unit>({{"d", 86'400 * kSecond},
                                                     {"h", 3'600 * kSecond},
                                                     {"min", 60 * kSecond},
                                                     {"m", 60 * kSecond},
                                                     {"s", kSecond},
                                                     {"ms", 1'000'000},
                                                     {"us", 1'000},
                                                     {"ns", 1}});
constexpr uint64_t kMaxDuration = kSecond * 86'400 * 3'650;

// Returns a decimal number times its unit, rounded down, unless that exceeds `maximum` or the
// number is a fraction of the smallest unit.
std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units,
                                       uint64_t maximum) {
  std::string lowered = absl::AsciiStrToLower(std::string(text));
  absl::StripAsciiWhitespace(&lowered);
  if (lowered == "0") return 0;
  std::string digits = lowered.substr(0, lowered.find_first_not_of("0123456789."));
  std::string unit_name = lowered.substr(digits.size());
  absl::StripAsciiWhitespace(&unit_name);
  const auto unit = std::ranges::find(units, unit_name, &Unit::name);

  const size_t point_index = std::min(digits.find('.'), digits.size());
  digits.erase(point_index, 1);
  uint64_t mantissa = 0;
  if (unit == units.end() || !absl::SimpleAtoi(digits, &mantissa)) return std::nullopt;
  absl::uint128 value = absl::uint128(mantissa) * unit->multiplier;
  for (size_t index = point_index; index < digits.size(); ++index) {
    if (unit->multiplier == 1 && value % 10 != 0) return std::nullopt;
    value /= 10;
  }
  if (value > maximum || (value == 0 && mantissa != 0)) return std::nullopt;
  return static_cast<uint64_t>(value);
}

}  // namespace

StatusOr<uint64_t> parse_size(std::string_view text) {
  if (const auto bytes = parse_quantity(text, kSizeUnits, kMaxFileSize)) return *bytes;
  return make_error(
      EINVAL,
      "invalid size {:?}: expected a number of bytes below 2^63, as an integer or with a "
      "unit KB, MB, GB, TB (powers of 1000) or KiB, MiB, GiB, TiB (powers of 1024)",
      text);
}

StatusOr<Duration> parse_duration(std::string_view text) {
  if (const auto count = parse_quantity(text, kDurationUnits, kMaxDuration)) {
    return Duration(*count);
  }
  return make_error(EINVAL,
                    "invalid duration {:?}: expected at most 10 years, as a number with a unit "
                    "us, ms, s, min, h or d, such as 500ms or 30s",
                    text);
}

std::string format_size(uint64_t bytes) {
  static constexpr std::array kNames{"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  if (bytes < kKiB) return fmt::format("{} B", bytes);
  double value = static_cast<double>(bytes) / kKiB;
  size_t index = 0;
  for (; value >= 1023.95; ++index) value /= kKiB;
  return fmt::format("{:.1f} {}", value, kNames.at(index));
}

std::string format_duration(Duration duration) {
  if (duration == 0s) return "0s";
  const Unit& unit = *std::ranges::find_if(kDurationUnits, [&](const Unit& candidate) {
    return duration % Duration(candidate.multiplier) == 0s;
  });
  return fmt::format("{}{}", duration / Duration(unit.multiplier), unit.name);
}

StatusOr<Duration> parse_time(std::string_view text) {
  for (const char* format : {"%E4Y-%m-%dT%H:%M:%S%Ez", "%E4Y-%m-%d %H:%M:%S%Ez", "%E4Y-%m-%d"}) {
    absl::Time time;
    if (absl::ParseTime(format, std::string(text), &time, nullptr) && time >= absl::UnixEpoch() &&
        absl::ToCivilYear(time, absl::UTCTimeZone()).year() <= 2200) {
      return std::chrono::seconds(absl::ToUnixSeconds(time));
    }
  }
  return make_error(
      EINVAL, "{:?} is not a time from 1970 to 2200, such as 2030-06-01 or 2030-06-01T12:00:00Z",
      text);
}

std::string format_time(Duration since_epoch) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(since_epoch / 1s),
                          absl::UTCTimeZone());
}

}  // namespace ldfs
