#include "fuse/operations/directory_stream.h"

namespace ldfs {

Task<StatusOr<std::span<const ListedEntry>>> DirectoryStream::read_entries(size_t index) {
  if (index == 0) {
    entries_.clear();
    has_more_ = true;
  }
  while (index >= entries_.size() && has_more_) LDFS_CO_RETURN_IF_ERROR(co_await load_next_page());
  co_return std::span<const ListedEntry>(entries_).subspan(std::min(index, entries_.size()));
}

Task<Status> DirectoryStream::load_next_page() {
  const std::string last_name = entries_.empty() ? "" : entries_.back().name;
  auto page = co_await client_.read_directory(context_, {.base = directory_}, last_name);
  LDFS_CO_RETURN_IF_ERROR(page.status());
  if (entries_.empty()) entries_ = {{".", directory_, S_IFDIR}, {"..", page->parent, S_IFDIR}};
  for (auto& [name, attributes] : page->entries) {
    entries_.push_back({std::move(name), attributes.layout.inode, attributes.mode});
  }
  has_more_ = page->has_more;
  co_return OkStatus();
}

}  // namespace ldfs
