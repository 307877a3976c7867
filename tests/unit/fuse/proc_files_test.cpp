#include "fuse/compatibility/proc_files.h"

#include <gmock/gmock.h>

namespace ldfs {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

TEST(ProcFilesTest, ParsesGroupsOnlyForTheCredentialsOfTheRequest) {
  const std::string status =
      "Name:\tGroups: 1\nUid:\t7\t8\t8\t8\nGroups:\t10 4294967294 \nNSpid:\t3\n";
  EXPECT_THAT(*parse_supplementary_gids(status, 8), ElementsAre(10, 4294967294));
  EXPECT_THAT(*parse_supplementary_gids(status, 7), ElementsAre(10, 4294967294));
  EXPECT_EQ(get_errno(parse_supplementary_gids(status, 9).status()), ESRCH);
  EXPECT_THAT(*parse_supplementary_gids("\nUid:\t7\nGroups:\t \nNSpid:\t3\n", 7), IsEmpty());
  EXPECT_EQ(get_errno(parse_supplementary_gids("\nUid:\t7\n", 7).status()), ESRCH);
}

TEST(ProcFilesTest, ReportsAThreadOfAnotherPidNamespace) {
  EXPECT_EQ(get_errno(read_proc_file(0, "status").status()), ESRCH);
}

TEST(ProcFilesTest, FileSizeLimitHasNoDefault) {
  EXPECT_EQ(parse_file_size_limit("Limit\nMax file size    1024    unlimited    bytes\n"), 1024);
  EXPECT_EQ(parse_file_size_limit("\nMax file size    unlimited    unlimited"), UINT64_MAX);
  EXPECT_EQ(parse_file_size_limit(""), std::nullopt);
  EXPECT_EQ(read_file_size_limit(0), std::nullopt);
}

TEST(ProcFilesTest, ParsesMemoryMap) {
  EXPECT_THAT(parse_memory_map("1000-2000 r-xp 0000a000 00:2f 77     /a b (deleted)\n"
                               "7f00-ff00 rw-p 00000000 00:00 0 \n"),
              ElementsAre(FieldsAre(0x1000, 0x2000, 0xa000, 77, "/a b (deleted)"),
                          FieldsAre(0x7f00, 0xff00, 0, 0, "")));
}

}  // namespace
}  // namespace ldfs
