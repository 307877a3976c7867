#include "mpiio/file_table.h"

#include <dlfcn.h>
#include <sys/mman.h>

#include <unordered_map>

namespace ldfs::mpiio {
namespace {

struct FileTable {
  // The preload library hides these two.
  decltype(&PMPI_File_open) open_in_library = nullptr;
  decltype(&PMPI_File_close) close_in_library = nullptr;
  std::mutex mutex;
  std::unordered_map<MPI_File, std::unique_ptr<File>> files;
};

// Never destroyed, because a File's destructor must not run after MPI_Finalize.
FileTable& table = *new FileTable;

// The MPI library takes some hints only at open, but then fails if they select other ranks as
// aggregators.
bool can_open_alone_with(MPI_Info info) {
#ifdef MPICH
  if (info == MPI_INFO_NULL) return true;
  std::array<char, MPI_MAX_INFO_VAL + 1> hosts{"*"};
  int is_set = 0;
  PMPI_Info_get(info, "cb_config_list", MPI_MAX_INFO_VAL, hosts.data(), &is_set);
  return hosts[0] == '*';
#else
  return info == MPI_INFO_NULL;
#endif
}

// The handle inherits the error handler of MPI_FILE_NULL.
int create_handle(MPI_File* handle, MPI_Info info = MPI_INFO_NULL) {
  // MPICH 4.0 releases a reference to that handler at close, without having taken one.
  MPI_Errhandler retained_handler = MPI_ERRHANDLER_NULL;
  PMPI_File_get_errhandler(MPI_FILE_NULL, &retained_handler);
  const FileDescriptor memory(memfd_create("ldfs-mpi-file", MFD_CLOEXEC));
  const std::string path = "/proc/self/fd/" + std::to_string(memory.get());
  const bool passes_info = can_open_alone_with(info);
  const int result = table.open_in_library(MPI_COMM_SELF, path.c_str(), MPI_MODE_RDONLY,
                                           passes_info ? info : MPI_INFO_NULL, handle);
  if (result == MPI_SUCCESS && !passes_info) PMPI_File_set_info(*handle, info);
  return result;
}

bool is_intracommunicator(MPI_Comm communicator) {
  int is_intercommunicator = 1;
  if (communicator != MPI_COMM_NULL) PMPI_Comm_test_inter(communicator, &is_intercommunicator);
  return is_intercommunicator == 0;
}

}  // namespace

void initialize_file_table(void* mpi_library) {
  table.open_in_library =
      reinterpret_cast<decltype(&PMPI_File_open)>(dlsym(mpi_library, "PMPI_File_open"));
  table.close_in_library =
      reinterpret_cast<decltype(&PMPI_File_close)>(dlsym(mpi_library, "PMPI_File_close"));
}

File* find_file(MPI_File handle) {
  const std::scoped_lock lock(table.mutex);
  const auto entry = table.files.find(handle);
  return entry == table.files.end() ? nullptr : entry->second.get();
}

int open_file(MPI_Comm communicator, const char* name, int access_mode, MPI_Info info,
              MPI_File* handle) {
  std::optional<OpenedFile> opened;
  MPI_File new_handle = MPI_FILE_NULL;
  int result = catch_error([&] {
    if (!name || !handle || !is_intracommunicator(communicator)) return;
    opened = open_collectively(communicator, name, access_mode);
    if (!opened) return;
    opened->communicator->run_collectively(
        [&] { check_condition(create_handle(&new_handle, info) == MPI_SUCCESS, MPI_ERR_IO); });
  });
  if (result != MPI_SUCCESS) {
    // Open MPI aborts if a program calls the handler of MPI_FILE_NULL itself.
    if (new_handle != MPI_FILE_NULL || create_handle(&new_handle) == MPI_SUCCESS) {
      result = report_result(new_handle, name, result);
      table.close_in_library(&new_handle);
    }
    *handle = MPI_FILE_NULL;
    return result;
  }
  if (!opened) return table.open_in_library(communicator, name, access_mode, info, handle);

  const std::scoped_lock lock(table.mutex);
  table.files[new_handle] = std::make_unique<File>(new_handle, std::move(*opened));
  *handle = new_handle;
  return MPI_SUCCESS;
}

int close_file(MPI_File* handle) {
  File* const file = handle ? find_file(*handle) : nullptr;
  if (!file) return table.close_in_library(handle);
  const int result = file->run_call([&] { file->close(); });
  std::unique_lock lock(table.mutex);
  const auto entry = table.files.extract(*handle);
  lock.unlock();
  table.close_in_library(handle);
  return result;
}

}  // namespace ldfs::mpiio
