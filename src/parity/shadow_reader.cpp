#include "parity/shadow_reader.h"

#include <bitset>

#include "common/probe.h"
#include "parity/cell_codec.h"
#include "parity/cell_fetcher.h"

namespace ldfs {
namespace {

// For a server that answers keepalives, but whose disk may have stalled. It doubles in each round.
constexpr Duration kFirstFetchTimeout = 3s;
constexpr Duration kFirstRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;
// A range adds at most two ranges to the list that a decoding reads.
constexpr size_t kMaxRangesPerRead = kMaxListRanges / 2;

using CellMask = std::bitset<kMaxCellCount>;

bool is_final_error(const Status& status) {
  const int error_number = get_errno(status);
  return !find_refusal(status) &&
         (error_number == ENOENT || error_number == EACCES || error_number == EINVAL);
}

// The ranges that a decoding reads from each of its sources, packed into one buffer for each.
class Columns {
 public:
  explicit Columns(std::vector<ByteRange> ranges) {
    std::ranges::sort(ranges, {}, &ByteRange::begin);
    for (const ByteRange& range : ranges) {
      if (columns_.empty() || range.begin > columns_.back().range.end)
        columns_.push_back({{range.begin, range.begin}, size_});
      uint64_t& end = columns_.back().range.end;
      size_ += subtract_saturating(range.end, end);
      end = std::max(end, range.end);
    }
  }

  size_t size() const { return size_; }

  bool contains_parts(const CellParts& parts) const {
    return std::ranges::all_of(parts, [&](const ShadowRange& part) {
      const auto column = find_column(part.offset);
      return column != columns_.end() && column->range.contains(part.get_range());
    });
  }

  CellParts map_buffer(Buffer& buffer) const {
    CellParts parts;
    for (const auto& [range, position] : columns_)
      parts.push_back({range.begin, buffer.span().subspan(position, range.size())});
    return parts;
  }

  // Requires contains_parts().
  void copy_parts(const Buffer& buffer, const CellParts& parts) const {
    for (const ShadowRange& part : parts) {
      const auto& [range, position] = *find_column(part.offset);
      buffer.view().copy(part.bytes.data(), part.bytes.size(),
                         position + (part.offset - range.begin));
    }
  }

 private:
  struct Column {
    ByteRange range;
    size_t position = 0;
  };

  std::vector<Column>::const_iterator find_column(uint64_t offset) const {
    return std::ranges::upper_bound(columns_, offset, {},
                                    [](const Column& column) { return column.range.end; });
  }

  std::vector<Column> columns_;
  size_t size_ = 0;
};

// One read from one code set. In each round, a cell that has failed is an erasure.
class CodeSetRead {
 public:
  CodeSetRead(CellNetwork& network, const Shadow& shadow, GroupId group,
              const ShadowReadOptions& options)
      : network_(network),
        shadow_(shadow),
        group_(group),
        deadline_(options.deadline),
        fetcher_(network, shadow, options) {}

  void add_part(uint32_t cell_index, ShadowRange part) {
    parts_.at(cell_index).push_back(part);
    pending_cells_.set(cell_index);
  }

  void add_file_range(ShadowRange range) {
    const uint64_t stripe_index = range.offset / shadow_.layout.stripe_size;
    const ByteRange cell = shadow_.get_cell_range(stripe_index);
    for (uint64_t offset = range.offset % shadow_.layout.stripe_size; !range.bytes.empty();) {
      const size_t size = std::min(range.bytes.size(), cell.size() - (offset % cell.size()));
      add_part(offset / cell.size(),
               {cell.begin + (offset % cell.size()), range.bytes.first(size)});
      range.bytes = range.bytes.subspan(size);
      offset += size;
    }
  }

  void replace_owner(uint32_t cell_index, std::optional<ServerId> source) {
    replacement_ = {cell_index, source};
  }

  Task<Status> read_parts() {
    Clock& clock = network_.get_clock();
    bool was_lost = false;
    for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
      const TimePoint start_time = clock.now();
      if (start_round()) LDFS_CO_RETURN_IF_ERROR(co_await run_round());
      if (pending_cells_.none()) co_return OkStatus();
      // One server may reject a valid credential, if its clock is wrong.
      if (is_credential_rejection(last_error_)) co_return last_error_;
      // The second round may have a newer table.
      const bool is_lost = missing_cells_.count() > kParityCellCount;
      if (std::exchange(was_lost, is_lost) && is_lost) {
        co_return make_error(EIO, "{} of the {} cells of a stripe of inode {} are lost",
                             missing_cells_.count(), shadow_.get_cell_count(),
                             shadow_.layout.inode);
      }
      if (clock.now() - start_time >= fetch_timeout_) fetch_timeout_ *= 2;
      hit_probe<"parity.read_repeated">();
      network_.refresh_tables();
      co_await sleep_for(clock, std::min(delay, std::max(deadline_, clock.now()) - clock.now()));
      if (clock.now() < deadline_) continue;
      co_return make_error(ETIMEDOUT,
                           "timed out reading inode {}: {} of {} cells are unavailable{}",
                           shadow_.layout.inode, erased_cells_.count(), shadow_.get_cell_count(),
                           last_error_.ok() ? "" : "; " + get_message(last_error_));
    }
  }

 private:
  struct Replacement {
    uint32_t cell_index = 0;
    std::optional<ServerId> source;
  };

  // Returns false if the code has no table yet.
  bool start_round() {
    missing_cells_.reset();
    erased_cells_.reset();
    const CodeTable* table = find_code_table(network_.get_code_tables(), shadow_.data_cell_count);
    if (table == nullptr) return false;
    position_ = {table->id, table->locate_set(group_)};
    std::ranges::copy(table->get_set(position_.set_index), servers_.begin());
    if (replacement_ && replacement_->source) {
      servers_.at(replacement_->cell_index) = *replacement_->source;
    } else if (replacement_) {
      erased_cells_.set(replacement_->cell_index);
      missing_cells_.set(replacement_->cell_index);
    }
    return true;
  }

  // It connects only to the servers that it needs.
  void erase_suspected_cells(CellMask cells) {
    for (uint32_t index = 0; index < shadow_.get_cell_count(); ++index) {
      if (!cells[index] || erased_cells_[index] || !network_.is_suspected(servers_.at(index)))
        continue;
      erased_cells_.set(index);
    }
  }

  // Fails only with a final error.
  Task<Status> run_round() {
    erase_suspected_cells(pending_cells_);
    while (pending_cells_.any()) {
      if (erased_cells_.count() > kParityCellCount) co_return OkStatus();
      std::vector<ByteRange> erased_ranges;
      for (uint32_t index = 0; index < shadow_.get_cell_count(); ++index) {
        if (!pending_cells_[index] || !erased_cells_[index]) continue;
        for (const ShadowRange& part : parts_.at(index)) erased_ranges.push_back(part.get_range());
      }
      const Columns columns(std::move(erased_ranges));
      std::vector<CellFetch> fetches;
      for (uint32_t index = 0; index < shadow_.get_cell_count(); ++index) {
        if (pending_cells_[index] && !columns.contains_parts(parts_.at(index)))
          fetches.push_back({index, servers_.at(index), parts_.at(index)});
      }
      if (fetches.empty()) co_return co_await decode_parts(columns);
      LDFS_CO_RETURN_IF_ERROR(co_await run_fetches(fetches));
      for (const CellFetch& fetch : fetches)
        pending_cells_[fetch.cell_index] = erased_cells_[fetch.cell_index];
    }
    co_return OkStatus();
  }

  Task<Status> run_fetches(std::vector<CellFetch>& fetches) {
    co_await fetcher_.run_fetches(position_, fetches, fetch_timeout_);
    for (const CellFetch& fetch : fetches) {
      const Status status = fetch.result.value_or(OkStatus());
      if (status.ok()) continue;
      if (is_final_error(status)) co_return status;
      erased_cells_.set(fetch.cell_index);
      missing_cells_[fetch.cell_index] = get_errno(status) == ENODATA;
      last_error_ = add_context(status, fmt::format("server id {}", fetch.server));
      if (!missing_cells_[fetch.cell_index]) network_.refresh_tables();
    }
    co_return OkStatus();
  }

  // `columns` contain all pending parts. The sources are not in the caller's memory, which may
  // change.
  Task<Status> decode_parts(const Columns& columns) {
    hit_probe<"parity.degraded_read">();
    erase_suspected_cells(~CellMask());
    std::array<Buffer, kMaxCellCount> buffers;
    std::vector<SourceCell> sources;
    CellMask fetched_cells;
    while (sources.size() < shadow_.data_cell_count) {
      if (erased_cells_.count() > kParityCellCount) co_return OkStatus();
      std::vector<CellFetch> fetches;
      for (uint32_t index = 0; sources.size() + fetches.size() < shadow_.data_cell_count; ++index) {
        if (erased_cells_[index] || fetched_cells[index]) continue;
        fetched_cells.set(index);
        buffers.at(index) = Buffer::allocate(columns.size());
        fetches.push_back({index, servers_.at(index), columns.map_buffer(buffers.at(index))});
      }
      LDFS_CO_RETURN_IF_ERROR(co_await run_fetches(fetches));
      for (const CellFetch& fetch : fetches) {
        if (!erased_cells_[fetch.cell_index])
          sources.push_back({fetch.cell_index, buffers.at(fetch.cell_index).data()});
      }
    }
    std::vector<TargetCell> targets;
    for (uint32_t index = 0; index < shadow_.get_cell_count(); ++index) {
      if (!pending_cells_[index] || (fetched_cells[index] && !erased_cells_[index])) continue;
      buffers.at(index) = Buffer::allocate(columns.size());
      targets.push_back({index, buffers.at(index).data()});
    }
    compute_cells(sources, targets, columns.size());
    for (uint32_t index = 0; index < shadow_.get_cell_count(); ++index) {
      if (pending_cells_[index]) columns.copy_parts(buffers.at(index), parts_.at(index));
    }
    pending_cells_.reset();
    co_return OkStatus();
  }

  CellNetwork& network_;
  const Shadow& shadow_;
  GroupId group_;
  TimePoint deadline_;
  CellFetcher fetcher_;
  std::optional<Replacement> replacement_;
  std::array<CellParts, kMaxCellCount> parts_;
  CellMask pending_cells_;  // Those whose parts are not filled yet.
  Duration fetch_timeout_ = kFirstFetchTimeout;
  Status last_error_;
  // Of the round.
  CellPosition position_;
  std::array<ServerId, kMaxCellCount> servers_{};
  CellMask erased_cells_;
  CellMask missing_cells_;  // Those of `erased_cells_` that their owners lack.
};

Status check_ranges(const Shadow& shadow, std::span<const ShadowRange> ranges) {
  LDFS_RETURN_IF_ERROR(check_shadow(shadow));
  uint64_t end = 0;
  uint64_t byte_count = 0;
  ByteRange stripe;
  for (const ShadowRange& range : ranges) {
    byte_count += range.bytes.size();
    const bool is_new_stripe = range.offset >= stripe.end;
    if (is_new_stripe) stripe = get_stripe(shadow.layout, range.offset).intersect({0, shadow.size});
    if (range.offset < std::exchange(end, range.get_range().end) || range.bytes.empty() ||
        !stripe.contains(range.get_range()) || byte_count > kMaxStripeSize ||
        (is_new_stripe && locate_group(shadow.layout, range.offset) !=
                              locate_group(shadow.layout, ranges.front().offset))) {
      return make_error(EINVAL, "range [{}, {}) does not continue a piece of a shadow of {} bytes",
                        range.offset, end, shadow.size);
    }
  }
  return OkStatus();
}

Task<Status> read_ranges(CellNetwork& network, const Shadow& shadow,
                         std::span<const ShadowRange> ranges, const ShadowReadOptions& options) {
  const auto get_stripe_index = [&](const ShadowRange& range) {
    return range.offset / shadow.layout.stripe_size;
  };
  size_t split_count = kMaxRangesPerRead;
  if (ranges.size() <= kMaxRangesPerRead) {
    CodeSetRead read(network, shadow, locate_group(shadow.layout, ranges.front().offset), options);
    for (const ShadowRange& range : ranges) read.add_file_range(range);
    const Status status = co_await read.read_parts();
    // A position counts as missing even if it lacks only the cell of another stripe.
    const uint64_t middle_index =
        (get_stripe_index(ranges.front()) + get_stripe_index(ranges.back())) / 2;
    split_count =
        std::ranges::upper_bound(ranges, middle_index, {}, get_stripe_index) - ranges.begin();
    if (get_errno(status) != EIO || split_count == ranges.size()) co_return status;
  }
  LDFS_CO_RETURN_IF_ERROR(
      co_await read_ranges(network, shadow, ranges.first(split_count), options));
  co_return co_await read_ranges(network, shadow, ranges.subspan(split_count), options);
}

}  // namespace

Task<Status> read_shadow(CellNetwork& network, Shadow shadow, std::vector<ShadowRange> ranges,
                         ShadowReadOptions options) {
  LDFS_CO_RETURN_IF_ERROR(check_ranges(shadow, ranges));
  if (ranges.empty()) co_return OkStatus();
  co_return co_await read_ranges(network, shadow, ranges, options);
}

Task<StatusOr<Buffer>> read_cell(CellNetwork& network, Shadow shadow, uint64_t stripe_index,
                                 uint32_t cell_index, std::optional<ServerId> source,
                                 TimePoint deadline) {
  const ShadowReadOptions options{.deadline = deadline};
  CodeSetRead read(network, shadow,
                   locate_group(shadow.layout, shadow.get_stripe_range(stripe_index).begin),
                   options);
  const ByteRange range = shadow.get_cell_range(stripe_index);
  Buffer cell = Buffer::allocate(range.size());
  read.add_part(cell_index, {range.begin, cell.span()});
  read.replace_owner(cell_index, source);
  LDFS_CO_RETURN_IF_ERROR(co_await read.read_parts());
  co_return cell;
}

}  // namespace ldfs
