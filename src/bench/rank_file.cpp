#include "bench/rank_file.h"

#include <dlfcn.h>
#include <fcntl.h>

#include "client/client.h"
#include "common/file_descriptor.h"
#include "preload/list_transfer.h"

namespace ldfs::bench {
namespace {

class LibraryFile final : public RankFile {
 public:
  LibraryFile(Runtime runtime, const ClientConfig& config)
      : client_(runtime, {.config = config, .accepts_unverified_reads = true}),
        timeout_(config.timeout) {}

  Task<Status> open(std::string path, int flags) override {
    auto file = co_await client_.open_file({timeout_}, {path},
                                           make_open_parameters(flags, kFileMode).value());
    if (file.ok()) file_ = *file;
    co_return file.status();
  }

  Task<Status> write(std::span<const ByteRange> ranges, std::span<char> data) override {
    return client_.write(file_, {data.data(), data.size()}, ranges.front().begin, {timeout_});
  }

  Task<StatusOr<size_t>> read(std::span<const ByteRange> ranges,
                              std::span<char> destination) override {
    return client_.read(file_, destination, ranges.front().begin, {timeout_});
  }

  Task<Status> truncate(uint64_t size) override {
    return client_.truncate(file_, size, {timeout_});
  }

  // As ldfs_close() and ldfs_disconnect(), which succeed without the managers.
  Task<Status> close() override {
    if (file_.capability.can_write) {
      (co_await client_.get_namespace().mark_modified(file_.capability, 1s)).IgnoreError();
    }
    co_await client_.get_leases().end_lease();
    co_return OkStatus();
  }

 private:
  Client client_;
  Duration timeout_;
  FileHandle file_;
};

class PosixFile : public RankFile {
 public:
  Task<Status> open(std::string path, int flags) override {
    path_ = std::move(path);
    file_ = FileDescriptor(::open(path_.c_str(), flags, kFileMode));
    co_return check_call("open", file_.get());
  }

  Task<Status> write(std::span<const ByteRange> ranges, std::span<char> data) override {
    const uint64_t offset = ranges.front().begin;
    for (size_t size = 0; size < data.size();) {
      const ssize_t count = pwrite(file_.get(), &data[size], data.size() - size, offset + size);
      LDFS_CO_RETURN_IF_ERROR(check_call("write", count));
      size += count;
    }
    co_return OkStatus();
  }

  Task<StatusOr<size_t>> read(std::span<const ByteRange> ranges,
                              std::span<char> destination) override {
    const ssize_t count =
        pread(file_.get(), destination.data(), destination.size(), ranges.front().begin);
    LDFS_CO_RETURN_IF_ERROR(check_call("read", count));
    co_return count;
  }

  Task<Status> truncate(uint64_t size) override {
    co_return check_call("truncate", ftruncate(file_.get(), size));
  }

  // The sync makes the time comparable with that of a file system that caches writes.
  Task<Status> close() override {
    LDFS_CO_RETURN_IF_ERROR(check_call("sync", fdatasync(file_.get())));
    co_return check_call("close", ::close(file_.release()));
  }

 protected:
  int get_descriptor() const { return file_.get(); }

  Status check_call(std::string_view operation, ssize_t result) const {
    return result >= 0 ? OkStatus() : make_system_error(fmt::format("{} {:?}", operation, path_));
  }

 private:
  std::string path_;
  FileDescriptor file_;
};

class PosixListFile final : public PosixFile {
 public:
  using TransferFunction = decltype(&ldfs_preload_transfer_list);

  explicit PosixListFile(TransferFunction function) : function_(function) {}

  Task<Status> write(std::span<const ByteRange> ranges, std::span<char> data) override {
    co_return check_call("write", transfer_list(preload::Operation::kWrite, ranges, data));
  }

  Task<StatusOr<size_t>> read(std::span<const ByteRange> ranges,
                              std::span<char> destination) override {
    const ssize_t count = transfer_list(preload::Operation::kRead, ranges, destination);
    LDFS_CO_RETURN_IF_ERROR(check_call("read", count));
    co_return count;
  }

 private:
  ssize_t transfer_list(preload::Operation operation, std::span<const ByteRange> ranges,
                        std::span<char> buffer) {
    list_.clear();
    for (const ByteRange& range : ranges) list_.push_back({range.begin, range.size()});
    const iovec vector{buffer.data(), buffer.size()};
    return function_(get_descriptor(), operation, list_.data(), list_.size(), &vector, 1);
  }

  TransferFunction function_;
  std::vector<preload::ListRange> list_;
};

}  // namespace

std::unique_ptr<RankFile> create_client_file(Runtime runtime, const ClientConfig& config) {
  return std::make_unique<LibraryFile>(runtime, config);
}

std::unique_ptr<RankFile> create_posix_file() { return std::make_unique<PosixFile>(); }

StatusOr<std::unique_ptr<RankFile>> create_posix_list_file() {
  void* function = dlsym(RTLD_DEFAULT, "ldfs_preload_transfer_list");
  if (!function) return make_error(ENOSYS, "--list-length with --posix requires `ldfs run`");
  return std::make_unique<PosixListFile>(
      reinterpret_cast<PosixListFile::TransferFunction>(function));
}

}  // namespace ldfs::bench
