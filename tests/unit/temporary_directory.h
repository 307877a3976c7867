#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "common/status.h"

namespace ldfs {

// A new directory that is removed, with its contents, on destruction.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::string& parent = testing::TempDir())
      : path_(parent + "/ldfs-test-XXXXXX") {
    LDFS_CHECK(mkdtemp(path_.data()), "path={} errno={}", path_, errno);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace ldfs
