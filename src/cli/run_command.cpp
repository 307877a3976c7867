#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <link.h>
#include <unistd.h>

#include <cstring>

#include "cli/commands.h"
#include "cli/installation.h"
#include "cli/open_file_limit.h"
#include "common/local_file.h"
#include "config/job_name.h"
#include "preload/mpi_environment.h"

namespace ldfs::cli {
namespace {

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

Status set_variable(const char* name, const std::string& value, bool overwrites) {
  if (setenv(name, value.c_str(), overwrites ? 1 : 0) == 0) return OkStatus();
  return make_system_error(fmt::format("setenv {}", name));
}

std::string find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) return name;
  for (const absl::string_view directory : absl::StrSplit(get_variable("PATH"), ':')) {
    std::string path = std::filesystem::path(std::string(directory)) / name;
    if (access(path.c_str(), X_OK) == 0) return path;
  }
  return name;
}

// Whether `path` is an ELF program without a dynamic loader, which therefore ignores LD_PRELOAD.
bool is_static_program(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto read_struct = [&](auto& value, uint64_t offset) {
    return pread(file.get(), &value, sizeof(value), static_cast<off_t>(offset)) == sizeof(value);
  };
  ElfW(Ehdr) header;
  if (!read_struct(header, 0) || std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return false;
  for (size_t index = 0; index < header.e_phnum; ++index) {
    ElfW(Phdr) segment;
    if (!read_struct(segment, header.e_phoff + index * sizeof(segment))) return false;
    if (segment.p_type == PT_INTERP) return false;
  }
  return true;
}

StatusOr<std::string> make_preload_list(const std::string& library_path) {
  // The dynamic loader would only print a warning in these two cases.
  LDFS_RETURN_IF_ERROR(open_local_file(library_path, O_RDONLY).status());
  if (library_path.find_first_of(" :") != std::string::npos) {
    return make_error(EINVAL, "LD_PRELOAD cannot hold {:?}, which has a space or a colon",
                      library_path);
  }
  // Libraries that come first, such as I/O profilers, still see every call. An MPI library there
  // would serve the MPI-IO calls itself.
  std::vector<std::string> libraries =
      absl::StrSplit(get_variable("LD_PRELOAD"), absl::ByAnyChar(" :"), absl::SkipEmpty());
  const auto is_mpi_library = [](const std::filesystem::path& path) {
    return path.filename().string().starts_with("libmpi");
  };
  libraries.insert(std::ranges::find_if(libraries, is_mpi_library), library_path);
  return absl::StrJoin(libraries, ":");
}

// `option` ends with its separator. The user's options follow it, and so can override it.
Status prepend_option(const char* variable_name, std::string_view option) {
  return set_variable(variable_name, fmt::format("{}{}", option, get_variable(variable_name)),
                      /*overwrites=*/true);
}

// A list of allowed components is the user's choice, and stays.
Status exclude_unsafe_shared_pointer() {
  const std::string value = get_variable(preload::kSharedPointerVariable);
  if (preload::excludes_unsafe_shared_pointer(value) || !(value.empty() || value.starts_with('^')))
    return OkStatus();
  return set_variable(
      preload::kSharedPointerVariable,
      fmt::format("{}{}", value.empty() ? "^" : value + ",", preload::kUnsafeSharedPointer),
      /*overwrites=*/true);
}

Status execute_command(std::vector<std::string> command) {
  const auto prefix = get_installation_prefix();
  LDFS_RETURN_IF_ERROR(prefix.status());
  const StatusOr<std::string> preload_list = make_preload_list(*prefix / "lib/libldfs_preload.so");
  LDFS_RETURN_IF_ERROR(preload_list.status());
  LDFS_RETURN_IF_ERROR(set_variable("LD_PRELOAD", *preload_list, /*overwrites=*/true));

  // These protect code that the preload library cannot reach; see docs/mpi-io.md.
  const std::string hints_path = *prefix / preload::kFallbackHintsPath;
  LDFS_RETURN_IF_ERROR(open_local_file(hints_path, O_RDONLY).status());
  LDFS_RETURN_IF_ERROR(set_variable(preload::kRomioVariable, hints_path, /*overwrites=*/false));
  LDFS_RETURN_IF_ERROR(exclude_unsafe_shared_pointer());
  LDFS_RETURN_IF_ERROR(
      prepend_option(preload::kPnetcdfVariable, fmt::format("{};", preload::kPnetcdfDriverHint)));
  // A shared libasan refuses to follow a library that might replace malloc(). Ours does not.
  LDFS_RETURN_IF_ERROR(prepend_option("ASAN_OPTIONS", "verify_asan_link_order=0:"));
  if (is_static_program(find_program(command.front()))) {
    LDFS_RETURN_IF_ERROR(
        set_variable("GFORTRAN_UNFORMATTED_BUFFER_SIZE", "1", /*overwrites=*/true));
  }

  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  restore_open_file_limit();
  execvp(arguments.front(), arguments.data());
  return make_system_error(fmt::format("cannot run {:?}", command.front()));
}

}  // namespace

void add_run_command(Command root) {
  Command command = root.add_command(
      "run", "Run a program with safe and fast POSIX, MPI-IO and Fortran I/O on mounts",
      "mpiexec -n 128 ldfs run -- ./model --checkpoint /mnt/ldfs/checkpoint");
  auto& words = command.create_arguments<std::vector<std::string>>();
  auto& job_name = command.create_arguments<std::string>();
  command.add_option("--job", &job_name,
                     "The job that shares the servers equally with other jobs; default: "
                     "$SLURM_JOB_ID, $PBS_JOBID, or the uid");
  command.add_option("COMMAND", &words, "The program and its arguments, after --").set_required();
  command.set_action([&words, &job_name](const GlobalOptions&) {
    if (job_name.size() > kMaxJobNameLength)
      return make_usage_error(fmt::format("--job has {} bytes, expected at most {}",
                                          job_name.size(), kMaxJobNameLength));
    if (!job_name.empty())
      LDFS_RETURN_IF_ERROR(set_variable(kJobVariable, job_name, /*overwrites=*/true));
    return execute_command(words);
  });
}

}  // namespace ldfs::cli
