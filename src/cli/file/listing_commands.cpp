// ls and stat.
#include <fmt/chrono.h>

#include "cli/commands.h"
#include "cli/file/file_session.h"
#include "cli/json_output.h"
#include "cli/table_output.h"
#include "client/metadata/file_encoding.h"
#include "client/metadata/path_status.h"
#include "common/units.h"

namespace ldfs::cli {
namespace {

struct ListingArguments {
  std::string path = "/";
  bool is_long = false;
};

struct Entry {
  std::string name;
  Attributes attributes;
  std::optional<uint64_t> size;  // Empty if it was not requested or is unavailable.
  Capability capability;
};

std::string format_time(Duration time_since_epoch) {
  const time_t seconds = time_since_epoch / 1s;
  return fmt::format("{:%FT%TZ}", fmt::gmtime(seconds));
}

std::string format_mode(const Attributes& attributes) {
  std::string text = "-rwxrwxrwx";
  for (int bit = 0; bit < 9; ++bit) {
    if ((attributes.mode >> bit & 1) == 0) text[9 - bit] = '-';
  }
  if ((attributes.mode & S_ISVTX) != 0) text[9] = text[9] == 'x' ? 't' : 'T';
  if (attributes.is_directory()) text[0] = 'd';
  if (attributes.is_symbolic_link()) text[0] = 'l';
  return text;
}

std::string get_type_name(const Attributes& attributes) {
  if (attributes.is_directory()) return "directory";
  return attributes.is_symbolic_link() ? "symlink" : "file";
}

Json convert_to_json(const Entry& entry) {
  const Attributes& attributes = entry.attributes;
  Json object{{"name", entry.name},
              {"type", get_type_name(attributes)},
              {"size", entry.size ? Json(*entry.size) : Json()},
              {"inode", attributes.layout.inode},
              {"mode", fmt::format("{:04o}", attributes.mode & ~S_IFMT)},
              {"uid", attributes.uid},
              {"gid", attributes.gid},
              {"modification_time", format_time(attributes.modification_time)}};
  if (attributes.is_regular_file()) object["stripe_size"] = attributes.layout.stripe_size;
  if (attributes.is_symbolic_link()) object["link_target"] = attributes.link_target;
  return object;
}

void print_entry(const Entry& entry, bool is_long) {
  const Attributes& attributes = entry.attributes;
  std::string name = format_name(entry.name);
  if (is_long) {
    if (attributes.is_symbolic_link()) name += " -> " + format_name(attributes.link_target);
    fmt::print("{} {:>5} {:>5} {:>14} {} ", format_mode(attributes), attributes.uid, attributes.gid,
               entry.size ? std::to_string(*entry.size) : "?",
               format_time(attributes.modification_time));
  }
  fmt::print("{}\n", name);
}

// Sets the attributes and the size of `entry`.
Task<Status> fetch_details(const FileSession& session, std::string path, Entry& entry) {
  const auto found = co_await query_path_status(session.client, session.context, path,
                                                /*follows_last_link=*/false);
  if (!found.ok()) co_return add_path_context(found.status(), path);
  entry.attributes = found->attributes;
  entry.capability = found->capability;
  if (found->size.ok()) entry.size = *found->size;
  co_return found->size.status();
}

Task<Status> print_attributes(const FileSession& session, const ListingArguments& arguments) {
  Entry entry{arguments.path};
  LDFS_CO_RETURN_IF_ERROR(co_await fetch_details(session, arguments.path, entry));
  Json object = convert_to_json(entry);
  if (entry.attributes.is_regular_file()) {
    const auto encoding = co_await session.names.get_channel().call(
        GetEncodingRequest{entry.capability}, session.context.timeout);
    if (!encoding.ok()) co_return add_path_context(encoding.status(), arguments.path);
    object["redundancy"] = format_redundancy(*encoding);
  }
  if (session.is_json) {
    print_json(object);
    co_return OkStatus();
  }
  for (const auto& [key, value] : object.items()) {
    std::string text = value.is_string() ? format_name(value) : value.dump();
    if (key.ends_with("size")) text += fmt::format(" ({})", format_size(value));
    fmt::print("{:<19}{}\n", key, text);
  }
  co_return OkStatus();
}

// Fetches the details of `entries`, a page at a time. Returns the first error, other than for an
// entry that was removed meanwhile.
Task<Status> fetch_all_details(const FileSession& session, std::string prefix,
                               std::span<Entry> entries) {
  Status first_error;
  while (!entries.empty()) {
    std::vector<Task<Status>> tasks;
    for (Entry& entry : entries.first(std::min(entries.size(), kDirectoryPageSize))) {
      tasks.push_back(fetch_details(session, prefix + entry.name, entry));
    }
    entries = entries.subspan(tasks.size());
    Clock& clock = session.loop.get_runtime().clock;
    for (const Status& status : co_await wait_for_all(clock, std::move(tasks))) {
      if (get_errno(status) != ENOENT) first_error.Update(status);
    }
  }
  co_return first_error;
}

Task<Status> list_entries(const FileSession& session, const ListingArguments& arguments) {
  auto found = co_await session.names.look_up(session.context, {arguments.path});
  if (get_errno(found.status()) == ENOENT || get_errno(found.status()) == ELOOP) {
    found = co_await session.names.look_up(session.context, {arguments.path},
                                           /*follows_last_link=*/false);
  }
  if (!found.ok()) co_return add_path_context(found.status(), arguments.path);
  std::vector<Entry> entries;
  std::string prefix;
  if (found->attributes.is_directory()) {
    const auto children = co_await read_whole_directory(session.names, session.context,
                                                        {.base = found->attributes.layout.inode});
    if (!children.ok()) co_return add_path_context(children.status(), arguments.path);
    for (const DirectoryEntry& child : *children)
      entries.emplace_back(child.name, child.attributes);
    prefix = arguments.path.ends_with('/') ? arguments.path : arguments.path + "/";
  } else {
    entries.emplace_back(arguments.path, found->attributes);
  }

  Status status;
  if (arguments.is_long || session.is_json) {
    status = co_await fetch_all_details(session, prefix, entries);
  }
  if (session.is_json) {
    Json objects = Json::array();
    std::ranges::transform(entries, std::back_inserter(objects), convert_to_json);
    print_json({{"entries", objects}});
  } else {
    for (const Entry& entry : entries) print_entry(entry, arguments.is_long);
  }
  co_return status;
}

}  // namespace

void add_listing_commands(Command root) {
  Command list = root.add_command("ls", "List a directory", "ldfs ls -l /run-7");
  auto& list_arguments = set_file_action(list, list_entries);
  list.add_option("PATH", &list_arguments.path, "A directory or file");
  list.add_flag("-l,--long", &list_arguments.is_long, "Also show mode, uid, gid, size and time");
  list.enable_json();

  Command stat = root.add_command("stat", "Show the size and attributes of a file or directory",
                                  "ldfs stat /run-7/state --json");
  stat.add_option("PATH", &set_file_action(stat, print_attributes).path, "The entry to show")
      .set_required();
  stat.enable_json();
}

}  // namespace ldfs::cli
