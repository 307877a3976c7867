#include "mpiio/file_table.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <unordered_map>

#include "mpiio/library_function.h"
#include "preload/mpi_backend.h"

namespace ldfs::mpiio {
namespace {

struct FileTable {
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

// Returns a communicator of this rank alone. The sessions model has no MPI_COMM_SELF.
MPI_Comm make_self_communicator(MPI_Comm parent) {
  int is_world_model = 0;
  PMPI_Initialized(&is_world_model);
  int is_finalized = 0;
  PMPI_Finalized(&is_finalized);
  if (is_world_model != 0 && is_finalized == 0) return MPI_COMM_SELF;
  int rank = 0;
  PMPI_Comm_rank(parent, &rank);
  MPI_Comm communicator = MPI_COMM_NULL;
  PMPI_Comm_split(parent, rank, 0, &communicator);
  return communicator;
}

void close_handle(MPI_File* handle) { LDFS_LIBRARY_FUNCTION(PMPI_File_close)(handle); }

// The empty file that the MPI library opens.
class PlaceholderFile {
 public:
  PlaceholderFile() {
#ifdef OPEN_MPI
    // Open MPI names a node-wide semaphore in /dev/shm after the base name, so that must be unique.
    path_ = "/dev/shm/ldfs-mpi-file-XXXXXX";
    if (FileDescriptor(mkostemp(path_.data(), O_CLOEXEC)).is_open()) return;
#endif
    memory_ = FileDescriptor(memfd_create("ldfs-mpi-file", MFD_CLOEXEC));
    path_ = "/proc/self/fd/" + std::to_string(memory_.get());
  }
  PlaceholderFile(const PlaceholderFile&) = delete;
  PlaceholderFile& operator=(const PlaceholderFile&) = delete;
  ~PlaceholderFile() {
    if (!memory_.is_open()) unlink(path_.c_str());
  }

  const char* get_path() const { return path_.c_str(); }

 private:
  FileDescriptor memory_;
  std::string path_;
};

// Collective. The handle inherits the error handler of MPI_FILE_NULL.
int create_handle(MPI_Comm communicator, MPI_File* handle, MPI_Info info = MPI_INFO_NULL) {
  // MPICH 4.0 releases a reference to that handler at close, without having taken one.
  MPI_Errhandler retained_handler = MPI_ERRHANDLER_NULL;
  PMPI_File_get_errhandler(MPI_FILE_NULL, &retained_handler);
  const PlaceholderFile placeholder;
  const bool passes_info = can_open_alone_with(info);
  MPI_Comm self = make_self_communicator(communicator);
  const int result = LDFS_LIBRARY_FUNCTION(PMPI_File_open)(
      self, placeholder.get_path(), MPI_MODE_RDONLY, passes_info ? info : MPI_INFO_NULL, handle);
  if (self != MPI_COMM_SELF) PMPI_Comm_free(&self);
  if (result == MPI_SUCCESS && !passes_info) PMPI_File_set_info(*handle, info);
  return result;
}

bool is_intracommunicator(MPI_Comm communicator) {
  int is_intercommunicator = 1;
  if (communicator != MPI_COMM_NULL) PMPI_Comm_test_inter(communicator, &is_intercommunicator);
  return is_intercommunicator == 0;
}

}  // namespace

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
    opened->communicator->run_collectively([&] {
      check_condition(create_handle(communicator, &new_handle, info) == MPI_SUCCESS, MPI_ERR_IO);
    });
  });
  if (result != MPI_SUCCESS) {
    // Open MPI aborts if a program calls the handler of MPI_FILE_NULL itself.
    if (!opened) create_handle(communicator, &new_handle);
    if (new_handle != MPI_FILE_NULL) {
      result = report_result(new_handle, name, result);
      close_handle(&new_handle);
    }
    *handle = MPI_FILE_NULL;
    return result;
  }
  if (!opened) return preload::kNotOnMount;

  const std::scoped_lock lock(table.mutex);
  table.files[new_handle] = std::make_unique<File>(new_handle, std::move(*opened));
  *handle = new_handle;
  return MPI_SUCCESS;
}

int close_file(MPI_File* handle) {
  File* const file = find_file(*handle);
  const int result = file->run_call([&] { file->close(); });
  std::unique_lock lock(table.mutex);
  const auto entry = table.files.extract(*handle);
  lock.unlock();
  close_handle(handle);
  return result;
}

}  // namespace ldfs::mpiio
