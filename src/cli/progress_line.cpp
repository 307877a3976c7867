#include "cli/progress_line.h"

#include <fmt/core.h>
#include <unistd.h>

#include <iostream>

#include "common/units.h"

namespace ldfs::cli {
namespace {

constexpr Duration kRedrawInterval = 100ms;
constexpr const char* kEraseLine = "\r\033[K";

}  // namespace

ProgressLine::ProgressLine(std::string label)
    : label_(std::move(label)), is_terminal_(isatty(STDERR_FILENO) == 1) {}

ProgressLine::~ProgressLine() {
  if (draw_time_ != start_time_) std::cerr << kEraseLine;
}

void ProgressLine::show_bytes(uint64_t done_bytes, uint64_t total_bytes,
                              const std::string& prefix) {
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time_;
  if (!is_terminal_ || elapsed < kRedrawInterval) return;
  const auto rate = static_cast<uint64_t>(static_cast<double>(done_bytes) / elapsed.count());
  const std::string total = total_bytes == 0 ? "" : " of " + format_size(total_bytes);
  show_text(fmt::format("{}{}{}, {}/s", prefix, format_size(done_bytes), total, format_size(rate)));
}

void ProgressLine::show_text(const std::string& text) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (!is_terminal_ || now - draw_time_ < kRedrawInterval) return;
  draw_time_ = now;
  std::cerr << fmt::format("{}{}: {}", kEraseLine, label_, text);
}

void ProgressLine::print_message(const std::string& message) {
  std::cerr << fmt::format("{}{}\n", draw_time_ == start_time_ ? "" : kEraseLine, message);
}

}  // namespace ldfs::cli
