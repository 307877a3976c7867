#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <map>

#include "cli/commands.h"
#include "common/local_file.h"

namespace ldfs::cli {
namespace {

using Settings = std::map<std::string, std::string>;

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

// As in ROMIO, the first value of a key applies.
StatusOr<Settings> read_romio_hints(const std::string& path) {
  const StatusOr<std::string> text = read_local_file(path, kMiB);
  LDFS_RETURN_IF_ERROR(text.status());
  Settings hints;
  for (const absl::string_view line : absl::StrSplit(*text, '\n')) {
    const std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (words.size() == 2) hints.emplace(words[0], words[1]);
  }
  return hints;
}

// ROMIO reads only one file, so one that the user has set must include the required hints.
StatusOr<std::string> select_romio_hints(const std::string& required_path) {
  const StatusOr<Settings> required_hints = read_romio_hints(required_path);
  LDFS_RETURN_IF_ERROR(required_hints.status());
  std::string user_path = get_variable("ROMIO_HINTS");
  if (user_path.empty()) return required_path;
  StatusOr<Settings> user_hints = read_romio_hints(user_path);
  LDFS_RETURN_IF_ERROR(add_context(user_hints.status(), "ROMIO_HINTS"));
  for (const auto& [key, value] : *required_hints) {
    if ((*user_hints)[key] == value) continue;
    return make_error(EINVAL, R"(ROMIO_HINTS is {:?}, which needs the line "{} {}", found {:?})",
                      user_path, key, value, (*user_hints)[key]);
  }
  return user_path;
}

StatusOr<std::string> make_preload_list(const std::string& library_path) {
  // The dynamic loader would only print a warning in these two cases.
  LDFS_RETURN_IF_ERROR(open_local_file(library_path, O_RDONLY).status());
  if (library_path.find_first_of(" :") != std::string::npos) {
    return make_error(EINVAL, "LD_PRELOAD cannot hold {:?}, which has a space or a colon",
                      library_path);
  }
  // Libraries that come first, such as I/O profilers, still see every call.
  const std::string libraries = get_variable("LD_PRELOAD");
  return libraries.empty() ? library_path : libraries + ":" + library_path;
}

Status execute_command(std::vector<std::string> command) {
  std::error_code error;
  const auto prefix =
      std::filesystem::canonical("/proc/self/exe", error).parent_path().parent_path();
  if (error) return make_error(error.value(), "/proc/self/exe: {}", error.message());
  const StatusOr<std::string> preload_list = make_preload_list(prefix / "lib/libldfs_preload.so");
  LDFS_RETURN_IF_ERROR(preload_list.status());
  const StatusOr<std::string> hints_path = select_romio_hints(prefix / "share/ldfs/romio-hints");
  LDFS_RETURN_IF_ERROR(hints_path.status());

  // docs/preload.md gives the reason for each.
  const Settings variables{{"LD_PRELOAD", *preload_list},
                           {"ROMIO_HINTS", *hints_path},
                           {"OMPI_MCA_fbtl_posix_write_datasieving", "0"},
                           {"OMPI_MCA_fcoll", "^two_phase"},
                           {"OMPI_MCA_fcoll_vulcan_async_io", "2"},
                           {"GFORTRAN_UNFORMATTED_BUFFER_SIZE", "1"}};
  for (const auto& [name, value] : variables) {
    if (setenv(name.c_str(), value.c_str(), 1) != 0) return make_system_error("setenv " + name);
  }
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  execvp(arguments.front(), arguments.data());
  return make_system_error(fmt::format("cannot run {:?}", command.front()));
}

}  // namespace

void add_run_command(Command root) {
  Command command = root.add_command(
      "run", "Run a program with the preload library and safe MPI-IO and Fortran settings",
      "mpiexec -n 128 ldfs run -- ./model --checkpoint /mnt/ldfs/checkpoint");
  auto& words = command.create_arguments<std::vector<std::string>>();
  command.add_option("COMMAND", &words, "The program and its arguments, after --").set_required();
  command.set_action([&words](const GlobalOptions&) { return execute_command(words); });
}

}  // namespace ldfs::cli
