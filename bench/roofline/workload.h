// The parameters of a run, and the frames that its clients and servers exchange.
#pragma once

#include <array>
#include <span>
#include <string>

#include "common/types.h"

namespace ldfs::roofline {

struct Header {
  uint32_t checksum = 0;
  std::array<char, 60> reserved{};
};

inline constexpr size_t kReplySize = 32;

struct Workload {
  bool is_restore = false;
  bool generates_content = false;
  size_t record_size = 47'008;
  size_t total_size = 8 * kGiB;
  size_t server_count = 2;
  size_t server_thread_count = 4;
  size_t server_core_count = 8;
  size_t client_thread_count = 8;
  size_t client_count = 64;
  size_t depth = 22;
  size_t batch_length = 11;
  std::string directory;

  size_t get_frame_size() const { return sizeof(Header) + record_size; }
};

// Ends the process with errno and the name of `operation`, unless `has_succeeded`.
void check_call(bool has_succeeded, const char* operation);

constexpr size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

// Costs as much as the generator of `ldfs bench`.
void fill_content(uint64_t seed, std::span<char> bytes);
// Returns filled memory in huge pages, which is never freed.
char* allocate_memory(size_t size);

}  // namespace ldfs::roofline
