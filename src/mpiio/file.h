#pragma once

#include <atomic>

#include "mpiio/collective_open.h"
#include "mpiio/exchange.h"
#include "mpiio/failure_record.h"
#include "mpiio/pending_transfers.h"
#include "mpiio/request_table.h"
#include "mpiio/shared_pointer.h"
#include "mpiio/view.h"

namespace ldfs::mpiio {

enum class Positioning : uint8_t { kExplicit, kIndividual, kShared };

// The arguments of a read or write call.
struct DataCall {
  Operation operation;
  Positioning positioning;
  MPI_Offset offset;  // For Positioning::kExplicit.
  const void* buffer;
  MPI_Count count;
  MPI_Datatype type;
  bool is_nonblocking = false;
};

// An open MPI file on a mount. The methods are the MPI_File_* functions of the same names.
class File {
 public:
  File(MPI_File handle, OpenedFile opened);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() { error_target_->handle = MPI_FILE_NULL; }

  // Runs `action` as one MPI call, and returns its error code.
  int run_call(const auto& action) const {
    return report_result(handle_, file_.path, catch_error(action));
  }

  // The results are the number of bytes transferred.
  int64_t transfer(const DataCall& call);
  int64_t transfer_collectively(const DataCall& call);
  void begin_split_transfer(const DataCall& call);
  int64_t end_split_transfer();
  MPI_Request start_transfer(DataCall call);

  void close();
  void sync();
  void set_size(MPI_Offset size);
  void preallocate(MPI_Offset size);
  void get_size(MPI_Offset* size);
  void get_group(MPI_Group* group);
  void get_amode(int* access_mode) const;
  void set_atomicity(int flag);
  void get_atomicity(int* flag);

  void set_view(MPI_Offset displacement, MPI_Datatype elementary_type, MPI_Datatype file_type,
                const char* representation, MPI_Info info);
  void get_view(MPI_Offset* displacement, MPI_Datatype* elementary_type, MPI_Datatype* file_type,
                char* representation);
  void get_byte_offset(MPI_Offset offset, MPI_Offset* file_offset);
  void seek(MPI_Offset offset, int whence);
  void seek_shared(MPI_Offset offset, int whence);
  void get_position(MPI_Offset* offset);
  void get_position_shared(MPI_Offset* offset);

 private:
  bool has_mode(int mode) const { return (access_mode_ & mode) != 0; }
  void check_random_access() const;
  // Validates `call`, and returns the addresses of its data.
  Pattern decode_memory(const DataCall& call) const;
  // Advances the file pointer that `call` uses, without the other ranks.
  Access make_access(const DataCall& call);
  // Waits for the nonblocking calls that must precede the result.
  Access make_access_at(Operation operation, Pattern memory, int64_t position);
  // Runs the blocking transfer(), which sets `access` before its I/O, and records the result.
  void record_result(const DataCall& call, const Access& access, const auto& transfer);
  // Throws `error`, or aborts the job if the caller is HDF5 or PnetCDF.
  void check_io_result(const SavedError& error) const;
  // Waits for the nonblocking calls, and throws if an earlier call has left the file incomplete.
  void check_earlier_calls();
  // Returns the count for the status of a call that has transferred `byte_count` bytes.
  int64_t finish_transfer(const DataCall& call, const Pattern& memory, int64_t byte_count);
  // Calls resize(descriptor, size) on one rank, after all have finished their earlier calls.
  void change_size(MPI_Offset size, int (*resize)(int, off_t), const char* call_name);
  // Includes this rank's nonblocking writes.
  int64_t query_size();
  // The result is relative to the current position for MPI_SEEK_CUR.
  int64_t compute_seek_target(MPI_Offset offset, int whence);

  MPI_File handle_;
  std::unique_ptr<Communicator> communicator_;
  MountFile file_;
  std::shared_ptr<ErrorTarget> error_target_;
  PendingTransfers pending_;
  FailureRecord failures_;
  FileIdentity identity_;
  std::optional<DirectoryEntry> entry_to_delete_;
  int access_mode_;
  View view_;
  // A program that ignores a failed set_view() must not write through the previous view.
  int view_error_class_ = MPI_SUCCESS;
  std::atomic<int64_t> position_;
  // A program that repeats a failed call must not get the offset that follows it.
  std::atomic<int> position_error_class_ = MPI_SUCCESS;
  SharedPointer shared_pointer_;
  std::once_flag hdf5_detection_flag_;
  bool is_used_by_hdf5_ = false;
  std::optional<Exchange::Result> split_result_;
};

}  // namespace ldfs::mpiio
