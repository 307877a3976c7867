#include "common/units.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

TEST(UnitsTest, ParsesSizes) {
  EXPECT_EQ(parse_size("47008").value(), 47'008);
  EXPECT_EQ(parse_size("47.008KB").value(), 47'008);
  for (const char* text : {"4GiB", "4gib", " 4 GIB\r", "4096MiB", "4.0GiB"}) {
    EXPECT_EQ(parse_size(text).value(), 4 * kGiB) << text;
  }
  for (const char* text :
       {"", "GiB", "4G", "-1", "1e3", "1.2.3", "4,5GB", "8192PiB", ".", "18446744073709551616"}) {
    EXPECT_EQ(get_errno(parse_size(text).status()), EINVAL) << text;
  }
}

TEST(UnitsTest, RefusesAFractionOfAByte) {
  for (const char* text : {"1.5", "0.5", "1.5B", "100.001", "0.0001KB"}) {
    EXPECT_EQ(get_errno(parse_size(text).status()), EINVAL) << text;
  }
  EXPECT_EQ(parse_size("1024.0").value(), kKiB);
  EXPECT_EQ(parse_size("1.1KiB").value(), 1'126);
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("1.5 S").value(), 1500ms);
  for (const Duration duration : std::initializer_list<Duration>{0s, 7ns, 500ms, 90s, 2min, 48h}) {
    EXPECT_EQ(parse_duration(format_duration(duration)).value(), duration);
  }
  for (const char* text : {"30", "s", "-1s", "4000d"}) {
    EXPECT_EQ(get_errno(parse_duration(text).status()), EINVAL) << text;
  }
}

TEST(UnitsTest, FormatsSizes) {
  EXPECT_EQ(format_size(512), "512 B");
  EXPECT_EQ(format_size(47'008), "45.9 KiB");
  EXPECT_EQ(format_size(kGiB - 1), "1.0 GiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16.0 EiB");
}

}  // namespace
}  // namespace ldfs
