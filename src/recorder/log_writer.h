#pragma once

#include <fstream>

#include "recorder/collector.h"

namespace ldfs::check {

struct LogOptions {
  std::string output_directory;
  std::string collector_address;  // If it is empty, this host's clock is the reference.
};

class LogWriter {
 public:
  static StatusOr<LogWriter> create(const LogOptions& options, const LogHeader& header);

  LogId get_id() const { return id_; }

  // On return, `entry` survives the death of the process.
  Status append_entry(const LogEntry& entry);
  // Appends a clock sample. On return, the collector has all entries, if there is one.
  Status synchronize_log();
  // Completes the collector's copy of the log `id` in the output directory, if there is one.
  Status upload_log(LogId id);

 private:
  std::filesystem::path directory_;
  LogId id_ = 0;
  std::ofstream file_;
  std::optional<CollectorClient> collector_;
};

}  // namespace ldfs::check
