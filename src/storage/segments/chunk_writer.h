#pragma once

#include <vector>

#include "storage/segments/segment_table.h"

namespace ldfs::storage {

// Packs bytes without headers into segments of its own. Only a snapshot makes them reachable.
class ChunkWriter {
 public:
  ChunkWriter(Clock& clock, SegmentFiles& files, SegmentTable& segments, SegmentKind kind,
              RetainedSpares spares)
      : clock_(clock), files_(files), segments_(segments), kind_(kind), spares_(spares) {}

  // Returns the consecutive chunks that will hold `data`. The caller owns a write pin for each.
  std::vector<Chunk> append(const Buffer& data);
  // Durably writes what was appended since the previous flush started.
  Task<Status> flush();
  // Returns 0 if the next append() needs a new segment.
  SegmentId get_open_segment() const;
  // Continues in a recovered segment, unless it is full, damaged or too large.
  void resume_segment(SegmentId id);

 private:
  struct Write {
    SegmentPosition position;
    uint64_t size = 0;
    std::vector<Buffer> parts;
  };

  // Returns the last of `writes_`, after adding one if that cannot grow.
  Write& get_open_write();
  Task<Status> run_write(Write write);

  Clock& clock_;
  SegmentFiles& files_;
  SegmentTable& segments_;
  SegmentKind kind_;
  RetainedSpares spares_;
  SegmentId segment_ = 0;
  std::vector<Write> writes_;
};

}  // namespace ldfs::storage
