// The methods of PageContents that encode and decode a page. See docs/internals/disk-format.md.
#include <absl/container/flat_hash_map.h>

#include "common/codec.h"
#include "storage/index/page_contents.h"
#include "storage/packed_rows.h"

namespace ldfs::storage {
namespace {

// A page of version 1 starts with a length, which is never this large.
constexpr uint32_t kPageMarker = UINT32_MAX;

// What the entries of one record or chunk have in common: inode, epoch, index, the chunk's segment,
// offset, size and checksum, and the damage flag.
using SourceRow = Row<8>;
// The index of the source, the gap after the previous entry, the length, and the gap in the chunk
// after the source's previous entry.
using RangeRow = Row<4>;

struct EncodedPage {
  uint32_t marker = kPageMarker;
  std::string packed_sources;
  std::string packed_ranges;
  std::vector<Tombstone> tombstones;

  bool is_valid() const { return marker == kPageMarker; }
};

struct EncodedPageVersion1 {
  std::string packed_entries;
  std::vector<Tombstone> tombstones;
};

SourceRow make_source_row(const IndexEntry& entry) {
  return {entry.inode,          entry.version.epoch,       entry.version.index,
          entry.chunk.segment,  entry.chunk.offset,        entry.chunk.size,
          entry.chunk.checksum, entry.is_damaged ? 1U : 0U};
}

Chunk make_chunk(std::span<const uint64_t, 4> columns) {
  return {columns[0], static_cast<uint32_t>(columns[1]), static_cast<uint32_t>(columns[2]),
          static_cast<uint32_t>(columns[3])};
}

bool unpack_entries(const EncodedPage& page, std::vector<IndexEntry>& entries) {
  std::vector<IndexEntry> sources;
  bool is_valid = unpack_rows<8>(page.packed_sources, [&](const SourceRow& row) {
    sources.push_back({.inode = row[0],
                       .version = {static_cast<Epoch>(row[1]), row[2]},
                       .chunk = make_chunk(std::span(row).subspan<3, 4>()),
                       .is_damaged = row[7] != 0});
  });
  uint64_t offset = 0;
  const auto add_entry = [&](const RangeRow& row) {
    const auto [source_index, gap, length, chunk_gap] = row;
    is_valid = is_valid && source_index < sources.size();
    if (!is_valid) return;
    IndexEntry& source = sources[source_index];
    source.range = {offset + gap, offset + gap + length};
    source.chunk_offset += static_cast<uint32_t>(chunk_gap);
    entries.push_back(source);
    source.chunk_offset += static_cast<uint32_t>(length);
    offset = source.range.end;
  };
  return unpack_rows<4>(page.packed_ranges, add_entry) && is_valid;
}

bool unpack_entries(const EncodedPageVersion1& page, std::vector<IndexEntry>& entries) {
  return unpack_rows<10>(page.packed_entries, [&](const Row<10>& row) {
    entries.push_back({.inode = row[0],
                       .range = {row[1], row[1] + row[2]},
                       .version = {static_cast<Epoch>(row[3]), row[4]},
                       .chunk = make_chunk(std::span(row).subspan<5, 4>()),
                       .chunk_offset = static_cast<uint32_t>(row[9] / 2),
                       .is_damaged = row[9] % 2 == 1});
  });
}

template <typename Encoding>
bool decode_items(const Buffer& bytes, std::vector<IndexEntry>& entries,
                  std::vector<Tombstone>& tombstones) {
  StatusOr<Encoding> page = decode<Encoding>(bytes);
  if (!page.ok()) return false;
  tombstones = std::move(page->tombstones);
  return unpack_entries(*page, entries);
}

}  // namespace

std::optional<PageContents> PageContents::decode_page(const Buffer& bytes, const KeyRange& keys) {
  PageContents page;
  const bool is_decoded = decode_items<EncodedPage>(bytes, page.entries_, page.tombstones_) ||
                          decode_items<EncodedPageVersion1>(bytes, page.entries_, page.tombstones_);
  if (!is_decoded || !page.is_valid(keys)) return std::nullopt;
  page.entries_.shrink_to_fit();
  return page;
}

std::string PageContents::encode_page() const {
  RowPacker<8> sources;
  RowPacker<4> ranges;
  absl::flat_hash_map<SourceRow, size_t> source_indexes;
  std::vector<uint64_t> chunk_offsets;  // The end of each source's last entry.
  SourceRow previous_row{};
  size_t source_index = 0;
  uint64_t offset = 0;
  for (const IndexEntry& entry : get_entries()) {
    const SourceRow row = make_source_row(entry);
    if (entry.range.size() == entry.chunk.size) {
      source_index = chunk_offsets.size();
    } else if (chunk_offsets.empty() || row != previous_row) {
      source_index = source_indexes.try_emplace(row, chunk_offsets.size()).first->second;
    }
    if (source_index == chunk_offsets.size()) {
      sources.add_row(row);
      chunk_offsets.push_back(0);
    }
    ranges.add_row({source_index, entry.range.begin - offset, entry.range.size(),
                    entry.chunk_offset - chunk_offsets[source_index]});
    chunk_offsets[source_index] = entry.chunk_offset + entry.range.size();
    offset = entry.range.end;
    previous_row = row;
  }
  return encode(EncodedPage{kPageMarker, sources.get_bytes(), ranges.get_bytes(), tombstones_});
}

bool PageContents::is_valid(const KeyRange& keys) const {
  KeyRange remaining = keys;
  for (const IndexEntry& entry : entries_) {
    if (!entry.is_valid() || !remaining.contains(entry.get_keys())) return false;
    remaining.begin = entry.get_keys().end;
  }
  const auto is_unordered = [&](const Tombstone& left, const Tombstone& right) {
    return right.key <= std::max(left.key, keys.begin);
  };
  const auto is_in_page = [&](const Tombstone& tombstone) {
    return tombstone.get_keys().overlaps(keys);
  };
  return std::ranges::all_of(tombstones_, is_in_page) &&
         std::ranges::adjacent_find(tombstones_, is_unordered) == tombstones_.end();
}

}  // namespace ldfs::storage
