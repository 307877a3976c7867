#include "fuse/directory_stream.h"

namespace ldfs {

Task<StatusOr<std::span<const DirectoryEntry>>> DirectoryStream::read_entries(size_t index) {
  const bool has_page = page_.parent != 0;
  if (!has_page || index == 0 || index < first_index_) {
    LDFS_CO_RETURN_IF_ERROR(co_await load_first_page());
  }
  while (index >= first_index_ + page_.entries.size() && page_.has_more) {
    LDFS_CO_RETURN_IF_ERROR(co_await load_next_page());
  }
  const std::span<const DirectoryEntry> entries = page_.entries;
  co_return entries.subspan(std::min(index - first_index_, entries.size()));
}

Task<Status> DirectoryStream::load_first_page() {
  auto page = co_await client_.read_directory(context_, {.base = directory_}, "");
  LDFS_CO_RETURN_IF_ERROR(page.status());
  first_index_ = 0;
  page_ = *std::move(page);
  page_.entries.insert(page_.entries.begin(),
                       {{".", {{directory_}, S_IFDIR}}, {"..", {{page_.parent}, S_IFDIR}}});
  co_return OkStatus();
}

Task<Status> DirectoryStream::load_next_page() {
  auto page =
      co_await client_.read_directory(context_, {.base = directory_}, page_.entries.back().name);
  LDFS_CO_RETURN_IF_ERROR(page.status());
  first_index_ += page_.entries.size();
  page_ = *std::move(page);
  co_return OkStatus();
}

}  // namespace ldfs
