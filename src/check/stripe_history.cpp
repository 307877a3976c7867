#include "check/stripe_history.h"

#include <ranges>

#include "check/size_check.h"

namespace ldfs::check {
namespace {

class StripeSplitter {
 public:
  explicit StripeSplitter(uint32_t stripe_size) : stripe_size_(stripe_size) {}

  void add_write(const Operation& write) {
    visit_pieces(write.range, [&](StripeHistory& stripe, ByteRange piece) {
      stripe.mutations.push_back({&write, piece, piece.begin / stripe_size_});
    });
  }

  void add_read(const Operation& read) {
    uint64_t offset = read.range.begin;
    for (const ContentRun& run : read.content) {
      visit_pieces({offset, offset + run.length}, [&](StripeHistory& stripe, ByteRange piece) {
        std::vector<Observation>& observations = stripe.observations;
        if (observations.empty() || observations.back().operation != &read) {
          observations.push_back({&read, piece, {}, piece.begin / stripe_size_});
        }
        observations.back().range.end = piece.end;
        observations.back().runs.push_back({piece, run.pattern});
      });
      offset += run.length;
    }
  }

  void add_piece_end(const Operation& operation, uint64_t size) {
    visit_pieces({size - 1, size}, [&](StripeHistory& stripe, ByteRange last_byte) {
      stripe.observations.push_back({&operation, last_byte, {}, kLastByteStep});
    });
  }

  std::map<uint64_t, StripeHistory>& get_stripes() { return stripes_; }

 private:
  void visit_pieces(ByteRange range, auto visit) {
    range.end = std::min(range.end, kMaxFileSize);
    while (!range.empty()) {
      const uint64_t stripe_begin = range.begin - range.begin % stripe_size_;
      StripeHistory& stripe = stripes_[stripe_begin];
      stripe.range = {stripe_begin, stripe_begin + stripe_size_};
      visit(stripe, range.intersect(stripe.range));
      range.begin = stripe.range.end;
    }
  }

  uint32_t stripe_size_;
  std::map<uint64_t, StripeHistory> stripes_;
};

// A truncate, or a call that found the end of the file. It concerns every byte from `offset` on.
struct UnboundedCall {
  const Operation* operation = nullptr;
  uint64_t offset = 0;

  Duration get_end() const { return operation->end; }
};

// `calls` is sorted by end. Those that ended before the stripe's first write constrain nothing.
void add_unbounded_calls(const std::vector<UnboundedCall>& calls, StripeHistory& stripe) {
  Duration first_start = kNever;
  for (const Mutation& write : stripe.mutations) {
    first_start = std::min(first_start, write.operation->start);
  }
  for (const auto& [operation, offset] : calls | std::views::reverse) {
    if (operation->end < first_start) break;
    const ByteRange range{std::max(offset, stripe.range.begin), stripe.range.end};
    if (range.empty()) continue;
    if (operation->is_mutation()) {
      stripe.mutations.push_back({operation, range});
    } else {
      stripe.observations.push_back({operation, range, {{range, kZeroPattern}}});
    }
  }
  stripe.mutations.push_back({&get_creation(), stripe.range});
}

}  // namespace

std::vector<StripeHistory> split_into_stripes(const std::vector<const Operation*>& operations,
                                              const std::vector<const Operation*>& piece_end_calls,
                                              uint32_t stripe_size) {
  StripeSplitter splitter(stripe_size);
  std::vector<UnboundedCall> unbounded_calls;
  for (const Operation* operation : operations) {
    if (operation->is_rejected()) continue;
    if (operation->kind == OperationKind::kWrite) {
      splitter.add_write(*operation);
    } else if (operation->kind == OperationKind::kTruncate) {
      unbounded_calls.push_back({operation, operation->size});
    } else if (operation->kind == OperationKind::kRead && operation->error == 0) {
      splitter.add_read(*operation);
    }
    if (const auto limit = get_size_limit(*operation))
      unbounded_calls.push_back({operation, *limit});
  }
  for (const Operation* operation : piece_end_calls) {
    splitter.add_piece_end(*operation, std::min(get_size_limit(*operation).value(), kMaxFileSize));
  }

  std::ranges::sort(unbounded_calls, {}, &UnboundedCall::get_end);
  std::vector<StripeHistory> stripes;
  for (auto& [offset, stripe] : splitter.get_stripes()) {
    add_unbounded_calls(unbounded_calls, stripe);
    stripes.push_back(std::move(stripe));
  }
  return stripes;
}

}  // namespace ldfs::check
