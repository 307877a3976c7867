// The records of appended files. Their writers do not know their offsets, so each starts with its
// tag and length as text.
#pragma once

#include <string>

#include "check/content.h"

namespace ldfs::check {

inline constexpr uint32_t kMinLogRecordSize = 24;
// Stands for the start of a record, at the end of what a read returned.
inline constexpr uint64_t kIncompleteRecord = 0;

std::string make_log_record(uint64_t tag, uint32_t length);

// Returns a run for each record, with the tag as its pattern. The last may instead have
// kIncompleteRecord, or kInvalidPattern if it starts with anything but a record.
std::vector<ContentRun> summarize_log(std::string_view bytes);

}  // namespace ldfs::check
