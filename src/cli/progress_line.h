#pragma once

#include <string>

#include "common/types.h"

namespace ldfs::cli {

// A line on standard error that is redrawn at most ten times a second and erased on destruction.
// It prints nothing unless standard error is a terminal. Not thread-safe.
class ProgressLine {
 public:
  explicit ProgressLine(std::string label);
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  // Shows the amount and the mean rate. `total_bytes` is 0 if it is unknown.
  void show_bytes(uint64_t done_bytes, uint64_t total_bytes, const std::string& prefix = "");
  void show_text(const std::string& text);
  // Prints a line that stays, also if standard error is no terminal.
  void print_message(const std::string& message);

 private:
  std::string label_;
  bool is_terminal_;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  TimePoint draw_time_ = start_time_;
};

}  // namespace ldfs::cli
