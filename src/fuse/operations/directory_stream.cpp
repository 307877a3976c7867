#include "fuse/operations/directory_stream.h"

#include <algorithm>

namespace ldfs {
namespace {

// Bounds the memory for a program that polls a changing directory through one descriptor.
constexpr size_t kMaxRemovedNameCount = 65536;

}  // namespace

Task<StatusOr<std::span<const ListedEntry>>> DirectoryStream::read_entries(uint64_t position) {
  if (position == 0) start_listing();
  const auto previous = std::ranges::find(page_, position, &ListedEntry::next_position);
  if (previous != page_.end() && (previous + 1 != page_.end() || !has_more_)) {
    co_return std::span<const ListedEntry>(previous + 1, page_.end());
  }
  LDFS_CO_RETURN_IF_ERROR(co_await load_page(position));
  co_return std::span<const ListedEntry>(page_).subspan(position < kFirstNamePosition ? position
                                                                                      : 0);
}

void DirectoryStream::start_listing() {
  max_listed_count_ = std::max(max_listed_count_, std::exchange(listed_count_, 0));
  if (names_.size() <= max_listed_count_ + kMaxRemovedNameCount) return;
  first_position_ += names_.size();
  positions_.clear();
  names_.clear();
  page_.clear();
}

Task<Status> DirectoryStream::load_page(uint64_t position) {
  std::string start_after;
  if (position >= kFirstNamePosition) {
    if (position < first_position_ || position - first_position_ >= names_.size()) {
      co_return make_error(EINVAL, "directory {} has no position {}", directory_, position);
    }
    start_after = names_[position - first_position_];
  }
  auto page = co_await client_.read_directory(context_, {.base = directory_}, start_after);
  LDFS_CO_RETURN_IF_ERROR(page.status());
  page_.clear();
  if (start_after.empty())
    page_ = {{".", directory_, S_IFDIR, 1}, {"..", page->parent, S_IFDIR, 2}};
  for (const auto& [name, attributes] : page->entries) {
    page_.push_back({name, attributes.layout.inode, attributes.mode, assign_position(name)});
  }
  listed_count_ += page->entries.size();
  has_more_ = page->has_more;
  co_return OkStatus();
}

uint64_t DirectoryStream::assign_position(const std::string& name) {
  if (const auto found = positions_.find(name); found != positions_.end()) return found->second;
  const uint64_t position = first_position_ + names_.size();
  positions_.emplace(names_.emplace_back(name), position);
  return position;
}

}  // namespace ldfs
