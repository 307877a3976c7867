// Figures that show how much a history tested.
#pragma once

#include "check/history.h"

namespace ldfs::check {

struct HistorySummary {
  uint64_t acknowledged_write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t successful_read_count = 0;
  uint64_t read_bytes = 0;
  // Bytes that a write covered and no read requested after their file's last write or truncate
  // started. Unlinked files do not count.
  uint64_t unread_bytes = 0;
  // Writes that got ESTALE, and whose success could have undone a younger write in the history.
  uint64_t overtaken_write_count = 0;
  // Of the writes that returned, with success or an error.
  Duration max_write_duration{};
  std::map<std::string, uint64_t> error_counts;  // By get_error_name().
};

HistorySummary summarize_history(const History& history);

}  // namespace ldfs::check
