// Lists of ranges in the shared memory of preload/protocol.h: a table of ListRange, and their
// bytes.
#pragma once

#include "agent/agent_file.h"
#include "preload/protocol.h"

namespace ldfs {

struct PreloadList {
  char* table = nullptr;
  std::vector<IoRange> ranges;
};

struct PreloadListResult {
  size_t byte_count = 0;
  uint64_t written_end_offset = 0;
};

// Fails with EINVAL unless the list at the start of `memory` lies within it.
StatusOr<PreloadList> parse_preload_list(std::span<char> memory, size_t range_count);

// A read shortens the ranges in the table that pass the end of the file.
Task<StatusOr<PreloadListResult>> run_preload_list(AgentFile& file, preload::Operation operation,
                                                   const PreloadList& list, IoOptions options);

}  // namespace ldfs
