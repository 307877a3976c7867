// The generalized requests of nonblocking calls. Only a thread that may call MPI can complete one,
// so that happens in the wait and test calls; see completion_calls.h.
#pragma once

#include "mpiio/background_transfer.h"

namespace ldfs::mpiio {

// Where a file's errors go. A request can outlive its file.
struct ErrorTarget {
  std::atomic<MPI_File> handle;  // MPI_FILE_NULL after the close.
  std::string path;
};

struct Request {
  std::shared_ptr<BackgroundTransfer> transfer;
  std::shared_ptr<const ErrorTarget> error_target;
  MPI_Request handle = MPI_REQUEST_NULL;
  std::atomic<bool> is_complete = false;

  // Calls MPI_Grequest_complete, once.
  void complete();
  // Prints the transfer's error and calls the file's error handler. Returns the error code.
  int report_error() const;
};

// While this exists, the MPI library does not learn of the errors of this thread's requests, since
// it would pass them to the error handler of MPI_COMM_WORLD.
class ErrorInterception {
 public:
  ErrorInterception();
  ErrorInterception(const ErrorInterception&) = delete;
  ErrorInterception& operator=(const ErrorInterception&) = delete;
  ~ErrorInterception();
};

// `count` follows the number of requests that exist.
void initialize_request_table(std::atomic<size_t>& count);

std::shared_ptr<Request> create_request(std::shared_ptr<BackgroundTransfer> transfer,
                                        std::shared_ptr<const ErrorTarget> error_target);
// Returns null for any other request.
std::shared_ptr<Request> find_request(MPI_Request handle);

void set_status(MPI_Status* status, int64_t byte_count);

}  // namespace ldfs::mpiio
