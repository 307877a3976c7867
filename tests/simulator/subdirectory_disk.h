#pragma once

#include "runtime/disk.h"

namespace ldfs {

// The files of `parent` whose names start with `prefix`, as a directory.
class SubdirectoryDisk final : public Disk {
 public:
  SubdirectoryDisk(Disk& parent, std::string prefix)
      : parent_(parent), prefix_(std::move(prefix)) {}

  Task<StatusOr<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) override {
    return parent_.open_file(prefix_ + name, mode);
  }
  Task<Status> remove_file(std::string name) override {
    return parent_.remove_file(prefix_ + name);
  }
  Task<Status> rename_file(std::string old_name, std::string new_name) override {
    return parent_.rename_file(prefix_ + old_name, prefix_ + new_name);
  }
  Task<Status> sync_directory() override { return parent_.sync_directory(); }
  Task<StatusOr<uint64_t>> get_free_bytes() override { return parent_.get_free_bytes(); }
  std::optional<ZeroCopyRule> get_zero_copy_rule() const override {
    return parent_.get_zero_copy_rule();
  }

  Task<StatusOr<std::vector<FileEntry>>> list_files() override {
    StatusOr<std::vector<FileEntry>> files = co_await parent_.list_files();
    if (!files.ok()) co_return files;
    std::erase_if(*files, [&](const FileEntry& file) { return !file.name.starts_with(prefix_); });
    for (FileEntry& file : *files) file.name.erase(0, prefix_.size());
    co_return files;
  }

 private:
  Disk& parent_;
  std::string prefix_;
};

}  // namespace ldfs
