// The library is loaded at run time, so that the benchmark measures what applications link, and
// so that one benchmark can compare the libraries of several releases.
#include <dlfcn.h>

#include "bench/rank_file.h"
#include "ldfs/ldfs.h"

namespace ldfs::bench {
namespace {

// Every release of the library has the functions that this file calls.
#define LDFS_CALL_LIBRARY(function, ...) \
  reinterpret_cast<decltype(&(function))>(dlsym(library_, #function))(__VA_ARGS__)

class CApiFile final : public RankFile {
 public:
  CApiFile(void* library, std::string config_path)
      : library_(library), config_path_(std::move(config_path)) {}

  Task<Status> open(std::string path, int flags) override {
    LDFS_CO_RETURN_IF_ERROR(
        check_result(LDFS_CALL_LIBRARY(ldfs_connect, config_path_.c_str(), &client_)));
    co_return check_result(
        LDFS_CALL_LIBRARY(ldfs_open, client_, path.c_str(), flags, kFileMode, &file_));
  }

  Task<Status> write(std::span<const ByteRange> ranges, std::span<char> data) override {
    co_return run_list(LDFS_WRITE, ranges, data);
  }

  Task<StatusOr<size_t>> read(std::span<const ByteRange> ranges,
                              std::span<char> destination) override {
    LDFS_CO_RETURN_IF_ERROR(run_list(LDFS_READ, ranges, destination));
    size_t byte_count = 0;
    for (const ldfs_io& io : list_) {
      byte_count += io.result;
      if (std::cmp_less(io.result, io.length)) break;
    }
    co_return byte_count;
  }

  Task<Status> truncate(uint64_t size) override {
    co_return check_result(LDFS_CALL_LIBRARY(ldfs_ftruncate, file_, size));
  }

  Task<Status> close() override {
    Status status = check_result(LDFS_CALL_LIBRARY(ldfs_close, file_));
    LDFS_CALL_LIBRARY(ldfs_disconnect, client_);
    co_return status;
  }

 private:
  Status run_list(int operation, std::span<const ByteRange> ranges, std::span<char> buffer) {
    list_.clear();
    for (const ByteRange& range : ranges) {
      list_.push_back({file_, operation, buffer.data(), range.size(), range.begin});
      buffer = buffer.subspan(range.size());
    }
    return check_result(LDFS_CALL_LIBRARY(ldfs_run_list, client_, list_.data(), list_.size()));
  }

  Status check_result(int result) const {
    if (result >= 0) return OkStatus();
    return make_error(-result, "{}", LDFS_CALL_LIBRARY(ldfs_get_last_error));
  }

  void* library_;
  std::string config_path_;
  ldfs_client* client_ = nullptr;
  ldfs_file* file_ = nullptr;
  std::vector<ldfs_io> list_;
};

}  // namespace

StatusOr<std::unique_ptr<RankFile>> create_c_api_file(const std::string& library_path,
                                                      const std::string& config_path) {
  void* library = dlopen(library_path.c_str(), RTLD_NOW);
  if (!library || !dlsym(library, "ldfs_run_list")) {
    return make_error(ENOENT, "cannot load the C library: {}", dlerror());
  }
  return std::make_unique<CApiFile>(library, config_path);
}

}  // namespace ldfs::bench
