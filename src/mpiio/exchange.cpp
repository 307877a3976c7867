#include "mpiio/exchange.h"

#include <atomic>
#include <cstring>
#include <utility>

#include "mpiio/background_thread.h"

namespace ldfs::mpiio {

struct ExchangeBuffers {
  std::vector<DomainRange> outgoing_ranges;
  ScratchArray<char> packed_data;
  ScratchArray<DomainRange> staged_ranges;
  ScratchArray<char> staged_data;
  std::array<DomainBuffer, 2> domains;
};

namespace {

// Shares overlap if ranks read the same bytes, so their sum has no bound.
constexpr size_t kMaxStagedBytes = size_t{8} << 20U;

// Those of the last call on any file.
std::atomic<ExchangeBuffers*> spare_buffers = nullptr;

void copy_packed_data(const Access& access, int64_t position, int64_t length, char* data) {
  access.memory.visit_ranges(position, length, [&](int64_t address, size_t count) {
    if (access.operation == Operation::kWrite) {
      std::memcpy(data, convert_to_pointer(address), count);
    } else {
      std::memcpy(convert_to_pointer(address), data, count);
    }
    data += count;
  });
}

}  // namespace

Exchange::Exchange(const Communicator& communicator, const MountFile& file)
    : communicator_(communicator),
      range_tag_(communicator.get_tag(Message::kRanges)),
      data_tag_(communicator.get_tag(Message::kData)),
      file_(file),
      buffers_(spare_buffers.exchange(nullptr)) {
  if (!buffers_) buffers_ = std::make_unique<ExchangeBuffers>();
}

Exchange::~Exchange() { buffers_.reset(spare_buffers.exchange(buffers_.release())); }

DomainBuffer& Exchange::get_domain() const { return buffers_->domains[domain_index_]; }

void Exchange::wait_for_write() {
  std::thread& thread = writes_[1 - domain_index_].thread;
  if (thread.joinable()) thread.join();
}

int Exchange::advance_writes(bool has_domain, bool is_last) {
  DomainWrite& current = writes_[domain_index_];
  if (has_domain) {
    const auto write_domain = [this, &current, &domain = get_domain()] {
      current.error = save_error([&] { domain.write_stored_ranges(file_); });
    };
    if (!is_last) current.thread = start_background_thread(write_domain);
    if (!current.thread.joinable()) write_domain();
  }
  wait_for_write();
  domain_index_ = 1 - domain_index_;
  return catch_error([&] {
    for (const DomainWrite& write : writes_) {
      if (!write.thread.joinable()) write.error.rethrow();
    }
  });
}

// Even spacing spreads a few domains over the nodes, which usually hold consecutive ranks.
int Exchange::get_aggregator(const Window& window, int64_t domain_index) const {
  return static_cast<int>(domain_index * communicator_.get_rank_count() / window.domain_count);
}

void Exchange::divide_ranges(const Window& window, const Access& access, int64_t position,
                             int64_t length) {
  outgoing_shares_.assign(communicator_.get_rank_count(), {});
  buffers_->outgoing_ranges.clear();
  Share* share = nullptr;
  int64_t domain_offset = window.offset - window.domain_size;
  const auto add_range = [&](int64_t offset, int64_t remaining_length) {
    while (remaining_length > 0) {
      if (offset - domain_offset >= window.domain_size) {
        const int64_t domain_index = (offset - window.offset) / window.domain_size;
        domain_offset = window.offset + domain_index * window.domain_size;
        share = &outgoing_shares_[get_aggregator(window, domain_index)];
        share->begin = offset - domain_offset;
      }
      const uint32_t begin = offset - domain_offset;
      const uint32_t count = std::min(remaining_length, window.domain_size - begin);
      buffers_->outgoing_ranges.push_back({begin, count});
      ++share->range_count;
      share->byte_count += count;
      share->end = begin + count;
      offset += count;
      remaining_length -= count;
    }
  };
  access.view.visit_ranges(access.view_position + position, length, add_range);
}

Exchange::Result Exchange::run_round(const Window& window, const Access& access, int64_t position,
                                     int64_t length) noexcept {
  const MPI_Comm handle = communicator_.get();
  divide_ranges(window, access, position, length);
  const bool is_write = access.operation == Operation::kWrite;
  const bool is_packed = !access.memory.is_contiguous();
  char* const data = is_packed ? buffers_->packed_data.reserve(length)
                               : convert_to_pointer(access.memory.get_lowest_offset() + position);
  if (is_packed && is_write) copy_packed_data(access, position, length, data);
  incoming_shares_ = communicator_.exchange_with_all(outgoing_shares_);

  // Every rank starts all its transfers before it serves, so aggregators never wait in a cycle.
  RequestSet sends;
  RequestSet receives;
  std::vector<MPI_Status> statuses;
  const DomainRange* share_ranges = buffers_->outgoing_ranges.data();
  char* share_data = data;
  int64_t own_domain_offset = -1;
  for (int64_t index = 0; index < window.domain_count; ++index) {
    const int rank = get_aggregator(window, index);
    if (rank == communicator_.get_rank()) {
      own_domain_offset = window.offset + index * window.domain_size;
    }
    const Share& share = outgoing_shares_[rank];
    if (share.range_count == 0) continue;
    PMPI_Isend(share_ranges, share.range_count * sizeof(DomainRange), MPI_BYTE, rank, range_tag_,
               handle, sends.add_request());
    if (is_write) {
      PMPI_Isend(share_data, share.byte_count, MPI_BYTE, rank, data_tag_, handle,
                 sends.add_request());
    } else {
      PMPI_Irecv(share_data, share.byte_count, MPI_BYTE, rank, data_tag_, handle,
                 receives.add_request());
      statuses.emplace_back();
    }
    share_ranges += share.range_count;
    share_data += share.byte_count;
  }

  Result result{.byte_count = is_write ? length : 0};
  if (own_domain_offset >= 0)
    result.error_class = serve_domain(access.operation, own_domain_offset);
  sends.wait_for_all();
  receives.wait_for_all(statuses.data());
  for (const MPI_Status& status : statuses) {
    int count = 0;
    PMPI_Get_count(&status, MPI_BYTE, &count);
    result.byte_count += count;
    if (std::cmp_less(count, outgoing_shares_[status.MPI_SOURCE].byte_count)) break;
  }
  if (is_packed && !is_write) copy_packed_data(access, position, result.byte_count, data);

  // This comes last, because a rank that waits for its mount does not advance its messages.
  if (is_write) result.error_class = advance_writes(own_domain_offset >= 0, window.is_last);
  return result;
}

int Exchange::serve_domain(Operation operation, int64_t file_offset) {
  uint32_t begin = UINT32_MAX;
  uint32_t end = 0;
  for (const Share& share : incoming_shares_) {
    if (share.range_count > 0) begin = std::min(begin, share.begin);
    end = std::max(end, share.end);
  }
  get_domain().reset(file_offset, end);
  int error_class = MPI_SUCCESS;
  if (operation == Operation::kRead && end > 0) {
    // After a failure, the replies are empty.
    error_class = catch_error([&] { get_domain().read_span(file_, begin, end); });
  }
  for (int next_rank = 0; next_rank < communicator_.get_rank_count();) {
    RequestSet replies;
    for (const auto& [rank, ranges, data] : receive_shares(operation, next_rank)) {
      if (operation == Operation::kWrite) {
        get_domain().store_ranges(ranges, data.data());
      } else {
        PMPI_Isend(data.data(), get_domain().load_ranges(ranges, data.data()), MPI_BYTE, rank,
                   data_tag_, communicator_.get(), replies.add_request());
      }
    }
    replies.wait_for_all();
  }
  return error_class;
}

std::vector<Exchange::StagedShare> Exchange::receive_shares(Operation operation, int& next_rank) {
  const int first_rank = next_rank;
  size_t range_count = 0;
  size_t byte_count = 0;
  for (; next_rank < communicator_.get_rank_count(); ++next_rank) {
    const Share& share = incoming_shares_[next_rank];
    const size_t staged_bytes =
        (range_count + share.range_count) * sizeof(DomainRange) + byte_count + share.byte_count;
    if (range_count > 0 && staged_bytes > kMaxStagedBytes) break;
    range_count += share.range_count;
    byte_count += share.byte_count;
  }

  DomainRange* ranges = buffers_->staged_ranges.reserve(range_count);
  char* data = buffers_->staged_data.reserve(byte_count);
  std::vector<StagedShare> shares;
  RequestSet requests;
  for (int rank = first_rank; rank < next_rank; ++rank) {
    const Share& share = incoming_shares_[rank];
    if (share.range_count == 0) continue;
    shares.push_back({rank, {ranges, share.range_count}, {data, share.byte_count}});
    PMPI_Irecv(ranges, share.range_count * sizeof(DomainRange), MPI_BYTE, rank, range_tag_,
               communicator_.get(), requests.add_request());
    if (operation == Operation::kWrite) {
      PMPI_Irecv(data, share.byte_count, MPI_BYTE, rank, data_tag_, communicator_.get(),
                 requests.add_request());
    }
    ranges += share.range_count;
    data += share.byte_count;
  }
  requests.wait_for_all();
  return shares;
}

}  // namespace ldfs::mpiio
