#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <fstream>

#include "config/client_config.h"
#include "config/cluster_key_file.h"
#include "config/config_table.h"
#include "unit/temporary_directory.h"

namespace ldfs {
namespace {

using testing::HasSubstr;

class ConfigTest : public testing::Test {
 protected:
  std::string write_file(const std::string& contents) const {
    const std::string path = directory_.get_path() + "/client.toml";
    std::ofstream(path) << contents;
    return path;
  }

  std::string get_error_after_edit(const char* old_text, const char* new_text) const {
    const std::string path = write_file(absl::StrReplaceAll(text_, {{old_text, new_text}}));
    return get_message(load_client_config(path).status());
  }

  TemporaryDirectory directory_;
  ClusterKey cluster_key_{0xfedcba9876543210, {0, 255, 3}};
  std::string text_ = format_client_config(
      {{"manager-0:7000", "[::1]:7001"},
       issue_credential(cluster_key_, {.role = Role::kNode, .uid = 5, .gids = {6, 7}}),
       1500ms});
};

TEST_F(ConfigTest, ToleratesByteOrderMarkLineEndingsAndCase) {
  const std::string edited = absl::StrReplaceAll(
      text_, {{"\n", " \r\n\r\n"}, {"1500ms", "1.5 S"}, {"\"node\"", "'Node'"}});
  const auto config = load_client_config(write_file("\xEF\xBB\xBF" + edited));
  EXPECT_EQ(format_client_config(config.value()), text_);
}

TEST_F(ConfigTest, ErrorsNameLineAndKey) {
  EXPECT_THAT(get_error_after_edit("managers", "manager"),
              HasSubstr("client.toml:2: unknown key \"manager\""));
  EXPECT_THAT(get_error_after_edit("uid", "user"), HasSubstr("unknown key \"credential.user\""));
  EXPECT_THAT(get_error_after_edit("uid = 5", ""), HasSubstr("credential.uid: required key"));
  EXPECT_THAT(get_error_after_edit("uid = 5", "uid = -5"), HasSubstr("expected an integer"));
  EXPECT_THAT(get_error_after_edit("\"1500ms\"", "30"), HasSubstr(":3: timeout: invalid duration"));
  EXPECT_THAT(get_error_after_edit("\"1500ms\"", "30s"), HasSubstr(":3: invalid TOML"));
  EXPECT_THAT(get_error_after_edit(":7000", ":70000"), HasSubstr("invalid address"));
  EXPECT_THAT(get_error_after_edit("\"node\"", "\"guest\""), HasSubstr("\"node\""));
  EXPECT_THAT(get_error_after_edit("secret = \"", "secret = \"0"), HasSubstr("64 hexadecimal"));
}

TEST_F(ConfigTest, AcceptsOnlyTheForwardPayloadRoute) {
  EXPECT_EQ(load_client_config(write_file("payload_route = 'Forward'\n" + text_)).status(),
            OkStatus());
  EXPECT_THAT(get_error_after_edit("timeout", "payload_route = 'direct'\ntimeout"),
              HasSubstr(":3: payload_route: the \"direct\" route has been removed"));
}

TEST_F(ConfigTest, RefusesInputPastLimits) {
  EXPECT_EQ(get_errno(load_client_config("/dev/zero").status()), EFBIG);
  std::string dotted_key;
  for (int index = 0; index < 200'000; ++index) dotted_key += "a.";
  for (const std::string& contents : {dotted_key + "a = 1", "a = " + std::string(200'000, '[')}) {
    EXPECT_EQ(get_errno(load_client_config(write_file(contents)).status()), EINVAL);
  }
}

TEST_F(ConfigTest, PathArgumentPrecedesEnvironmentAndDefault) {
  setenv("LDFS_CONFIG", "/from/environment", 1);
  EXPECT_EQ(resolve_client_config_path("given"), "given");
  EXPECT_EQ(resolve_client_config_path(""), "/from/environment");
  unsetenv("LDFS_CONFIG");
  EXPECT_EQ(resolve_client_config_path(""), "/etc/ldfs/client.toml");
}

TEST_F(ConfigTest, ClusterKeyRoundTrips) {
  const ClusterKey loaded = load_cluster_key(write_file(format_cluster_key(cluster_key_))).value();
  EXPECT_EQ(loaded.cluster_id, cluster_key_.cluster_id);
  EXPECT_EQ(loaded.key, cluster_key_.key);
}

TEST_F(ConfigTest, ReadsEscapedRelativePathsAndSizes) {
  const std::string name = "d\"a\\t'a\n\xC3\xA9";
  const std::string path =
      write_file("[disk]\nsize = '4gib'\nbytes = 7\npath = " + format_toml_string(name));
  const auto read_root = [&](ConfigTable root) {
    const ConfigTable disk = root.get_table("disk");
    EXPECT_EQ(disk.get_size("size"), 4 * kGiB);
    EXPECT_EQ(disk.get_size("bytes"), 7);
    EXPECT_EQ(disk.get_path("path"), directory_.get_path() + "/" + name);
  };
  EXPECT_EQ(ConfigTable::read_file(path, read_root), OkStatus());
}

}  // namespace
}  // namespace ldfs
