#include "cli/tree/cluster_tree.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <vector>

#include "cli/file/file_session.h"

namespace ldfs::cli {
namespace {

EntryStatus convert_status(const Attributes& attributes, uint64_t size = 0) {
  return {attributes.layout.inode,
          attributes.mode,
          attributes.uid,
          attributes.gid,
          attributes.access_time,
          attributes.modification_time,
          size,
          attributes.link_target,
          attributes.change_time,
          /*device=*/0,
          uint64_t{attributes.extra_link_count} + 1,
          attributes.has_extended_attributes};
}

std::optional<TimeChange> convert_time(std::optional<Duration> time) {
  return time ? std::optional(TimeChange{false, *time}) : std::nullopt;
}

template <typename Call>
std::invoke_result_t<Call, Client&, const FileHandle&, IoOptions> load_routes_and_call(
    Client& client, FileHandle file, Duration timeout, Call call) {
  LDFS_CO_RETURN_IF_ERROR(co_await client.prepare_file(file.capability, /*is_created=*/true,
                                                       client.get_clock().now() + timeout));
  co_return co_await call(client, file, IoOptions{timeout});
}

// Runs `call(client, file, options)` on any client.
template <typename Call>
auto run_file_call(const ClusterAccess& access, const Capability& capability, Call call) {
  return access.clients.run_call([&](Client& client) {
    return load_routes_and_call(client, {capability}, access.timeout, call);
  });
}

StatusOr<uint64_t> query_size(const ClusterAccess& access, const Capability& capability) {
  return run_file_call(access, capability, std::mem_fn(&Client::get_size));
}

Task<StatusOr<CallStart>> record_call_start(Client& client, const FileHandle& /*file*/,
                                            const IoOptions& /*options*/) {
  co_return client.record_call_start();
}

Task<Status> record_read(Client& client, OpenReply opened) {
  AccessTimes& times = client.get_namespace().get_access_times();
  AccessTimes::Reader reader(opened.capability, opened.attributes);
  times.record_read(reader);
  co_await times.wait_for_update(reader, kAccessTimeTimeout);
  co_return OkStatus();
}

StatusOr<EntryStatus> read_entry_status(const ClusterAccess& access, const Location& location,
                                        bool follows_last_link) {
  const auto entry = access.clients.run_call([&](Client& client) {
    return client.get_namespace().look_up({access.timeout}, location, follows_last_link);
  });
  LDFS_RETURN_IF_ERROR(entry.status());
  if (!entry->attributes.is_regular_file()) return convert_status(entry->attributes);
  const StatusOr<uint64_t> size = query_size(access, entry->capability);
  LDFS_RETURN_IF_ERROR(size.status());
  return convert_status(entry->attributes, *size);
}

StatusOr<ExtendedAttributes> read_entry_attributes(const ClusterAccess& access,
                                                   const Location& location) {
  const auto read_value = [&](std::optional<std::string> key) {
    return access.clients.run_call([&](Client& client) {
      return client.get_namespace().read_extended_attributes({access.timeout}, location, key);
    });
  };
  const auto keys = read_value(std::nullopt);
  LDFS_RETURN_IF_ERROR(keys.status());
  ExtendedAttributes attributes;
  for (const absl::string_view key : absl::StrSplit(*keys, '\0', absl::SkipEmpty())) {
    auto value = read_value(std::string(key));
    LDFS_RETURN_IF_ERROR(value.status());
    attributes.emplace(key, *std::move(value));
  }
  return attributes;
}

// All clients use it. Without `leased_file`, its calls fail once the file is removed.
class ClusterFile final : public TreeFile {
 public:
  ClusterFile(ClusterAccess access, const OpenReply& opened, uint64_t size,
              std::shared_ptr<const FileHandle> leased_file = nullptr)
      : access_(access),
        opened_(opened),
        leased_file_(std::move(leased_file)),
        status_(convert_status(opened.attributes, size)) {}

  const EntryStatus& get_initial_status() const override { return status_; }

  StatusOr<EntryStatus> read_current_status() override {
    return read_entry_status(access_, get_location(), /*follows_last_link=*/false);
  }

  StatusOr<ExtendedAttributes> read_extended_attributes() override {
    return read_entry_attributes(access_, get_location());
  }

  // If the query fails, all bytes count as data, and their reads report the cause.
  uint64_t skip_hole(uint64_t offset) override {
    for (; offset < status_.size; offset = map_.end_offset) {
      if (offset < map_begin_offset_ || offset >= map_.end_offset) {
        const ByteRange range{offset, status_.size};
        map_begin_offset_ = offset;
        map_ = run_file_call(access_, opened_.capability,
                             [&](Client& client, const FileHandle& file, const IoOptions& options) {
                               return client.map_data(file, range, options.timeout);
                             })
                   .value_or(DataMap{{range}, range.end});
      }
      const auto data = std::ranges::upper_bound(map_.ranges, offset, {}, &ByteRange::end);
      if (data != map_.ranges.end()) return std::max(offset, data->begin);
    }
    return offset;
  }

  void update_access_time() override {
    access_.clients.run_call([&](Client& client) { return record_read(client, opened_); })
        .IgnoreError();
  }

  StatusOr<size_t> read(uint64_t offset, std::span<char> destination) override {
    return run_file_call(access_, opened_.capability,
                         [&](Client& client, const FileHandle& file, IoOptions options) {
                           return client.read(file, destination, offset, std::move(options));
                         });
  }

  Status write(uint64_t offset, std::string_view data, std::span<const ByteRange> ranges) override {
    std::vector<IoRange> list;
    for (const ByteRange& range : ranges) {
      list.push_back(
          make_write_range(data.substr(range.begin - offset, range.size()), range.begin));
      if (range.end == status_.size) has_last_byte_ = true;
    }
    // The call starts before the verification, so it replaces nothing that follows a takeover. Each
    // thread keeps its client.
    std::optional<CallStart> start;
    if (verify_name_) {
      StatusOr<CallStart> recorded = run_file_call(access_, opened_.capability, record_call_start);
      LDFS_RETURN_IF_ERROR(recorded.status());
      start = *std::move(recorded);
      LDFS_RETURN_IF_ERROR(verify_name_());
    }
    return run_file_call(access_, opened_.capability,
                         [&](Client& client, const FileHandle& file, IoOptions options) {
                           if (start) options.call_start = &*start;
                           return client.write_list(file, list, std::move(options));
                         });
  }

  // A lock would outlast a killed command, and would bind all writes to one client.
  Status guard_writes(std::function<Status()> verify_name) override {
    verify_name_ = std::move(verify_name);
    return OkStatus();
  }

  Status finish_writes() override {
    if (has_last_byte_ || status_.size == 0) return OkStatus();
    // Unlike a write, an extension would not yield to a younger truncate.
    if (verify_name_) {
      const ByteRange last_byte{status_.size - 1, status_.size};
      return write(last_byte.begin, std::string_view("\0", 1), {&last_byte, 1});
    }
    return run_file_call(access_, opened_.capability,
                         [&](Client& client, const FileHandle& file, IoOptions options) {
                           return client.extend(file, status_.size, std::move(options));
                         });
  }

 private:
  Location get_location() const { return {"", status_.inode, opened_.attributes.token}; }

  ClusterAccess access_;
  OpenReply opened_;
  std::shared_ptr<const FileHandle> leased_file_;
  EntryStatus status_;
  std::function<Status()> verify_name_;
  std::atomic<bool> has_last_byte_ = false;
  uint64_t map_begin_offset_ = 0;
  DataMap map_;
};

class ClusterDirectory final : public TreeDirectory {
 public:
  // With inode 0, it is the base directory.
  ClusterDirectory(ClusterAccess access, InodeId inode, InodeToken token)
      : access_(access), inode_(inode), token_(token) {}

  StatusOr<Listing> list_entries() override {
    const auto entries = access_.clients.run_call([&](Client& client) {
      return read_whole_directory(client.get_namespace(), {access_.timeout}, locate_entry("."));
    });
    LDFS_RETURN_IF_ERROR(entries.status());
    Listing listing;
    for (const auto& [name, attributes] : *entries)
      listing.emplace(name, convert_status(attributes));
    return listing;
  }

  StatusOr<EntryStatus> read_status(const std::string& name) override {
    return read_entry_status(access_, locate_entry(name), is_base());
  }

  Status check_exists(const std::string& name) override {
    return call_manager(&NamespaceClient::look_up, name, false).status();
  }

  Status change_status(const std::string& name, const StatusChanges& changes) override {
    const AttributeChanges converted{changes.permissions, changes.uid, changes.gid,
                                     convert_time(changes.access_time),
                                     convert_time(changes.modification_time)};
    return call_manager(&NamespaceClient::set_attributes, name, converted).status();
  }

  StatusOr<ExtendedAttributes> read_extended_attributes(const std::string& name) override {
    return read_entry_attributes(access_, locate_entry(name));
  }

  Status set_extended_attribute(const std::string& name, const std::string& key,
                                const std::optional<std::string>& value) override {
    return access_.clients.run_call([&](Client& client) {
      return client.get_namespace().set_extended_attribute(
          {access_.timeout}, {.location = locate_entry(name), .name = key, .value = value});
    });
  }

  StatusOr<std::shared_ptr<TreeDirectory>> open_directory(const std::string& name) override {
    const auto entry = call_manager(&NamespaceClient::look_up, name, is_base());
    LDFS_RETURN_IF_ERROR(entry.status());
    const Attributes& attributes = entry->attributes;
    if (!attributes.is_directory()) return make_error(ENOTDIR, "it is not a directory");
    return std::make_shared<ClusterDirectory>(access_, attributes.layout.inode, attributes.token);
  }

  StatusOr<std::unique_ptr<TreeFile>> open_file(const std::string& name) override {
    const auto file = access_.clients.open_file({access_.timeout}, locate_entry(name),
                                                {.can_read = true, .follows_last_link = is_base()});
    LDFS_RETURN_IF_ERROR(file.status());
    const OpenReply opened{(*file)->attributes, (*file)->capability};
    const StatusOr<uint64_t> size = query_size(access_, opened.capability);
    LDFS_RETURN_IF_ERROR(size.status());
    return std::make_unique<ClusterFile>(access_, opened, *size, *file);
  }

  Status create_directory(const std::string& name, uint32_t permissions) override {
    return call_manager(&NamespaceClient::make_directory, name, permissions).status();
  }

  StatusOr<std::unique_ptr<TreeFile>> create_file(const std::string& name, uint64_t size) override {
    const OpenParameters parameters{.can_read = true,
                                    .can_write = true,
                                    .creates = true,
                                    .is_exclusive = true,
                                    .mode = S_IRUSR | S_IWUSR,
                                    .stripe_size = access_.stripe_size};
    const auto opened = call_manager(&NamespaceClient::open_file, name, parameters);
    LDFS_RETURN_IF_ERROR(opened.status());
    return std::make_unique<ClusterFile>(access_, *opened, size);
  }

  StatusOr<std::unique_ptr<TreeFile>> reopen_file(const std::string& name, uint64_t size) override {
    const OpenParameters parameters{
        .can_read = true, .can_write = true, .follows_last_link = false};
    const auto opened = call_manager(&NamespaceClient::open_file, name, parameters);
    LDFS_RETURN_IF_ERROR(opened.status());
    return std::make_unique<ClusterFile>(access_, *opened, size);
  }

  Status create_hard_link(const std::string& name, const std::string& path) override {
    return access_.clients
        .run_call([&](Client& client) {
          return client.get_namespace().link_entry({access_.timeout}, {path}, locate_entry(name));
        })
        .status();
  }

  Status create_link(const std::string& name, const std::string& target) override {
    return call_manager(&NamespaceClient::make_symbolic_link, name, target).status();
  }

  Status rename_entry(const std::string& name, const std::string& new_name) override {
    return access_.clients.run_call([&](Client& client) {
      return client.get_namespace().rename_entry({access_.timeout}, locate_entry(name),
                                                 locate_entry(new_name));
    });
  }

  Status remove_file(const std::string& name) override {
    return access_.clients.run_call([&](Client& client) {
      return client.get_namespace().unlink_file({access_.timeout}, locate_entry(name));
    });
  }

 private:
  bool is_base() const { return inode_ == 0; }
  Location locate_entry(const std::string& name) const {
    return {name == "." && !is_base() ? "" : name, inode_, token_};
  }

  template <typename Reply, typename Parameter>
  Reply call_manager(Task<Reply> (NamespaceClient::*method)(CallContext, Location, Parameter),
                     const std::string& name,
                     const std::type_identity_t<Parameter>& argument) const {
    return access_.clients.run_call([&](Client& client) {
      return (client.get_namespace().*method)({access_.timeout}, locate_entry(name), argument);
    });
  }

  ClusterAccess access_;
  InodeId inode_;
  InodeToken token_;
};

}  // namespace

std::shared_ptr<TreeDirectory> open_cluster_base(ClusterAccess access) {
  return std::make_shared<ClusterDirectory>(access, /*inode=*/0, /*token=*/0);
}

}  // namespace ldfs::cli
