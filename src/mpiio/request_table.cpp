#include "mpiio/request_table.h"

#include <mutex>
#include <unordered_map>

namespace ldfs::mpiio {
namespace {

// No MPI function is called under its mutex, since the library holds its own lock in callbacks.
struct RequestTable {
  std::mutex mutex;
  std::unordered_map<MPI_Request, std::shared_ptr<Request>> requests;
  std::atomic<size_t>* count = nullptr;
};

// Never destroyed, because a program may wait in an exit handler.
RequestTable& table = *new RequestTable;

thread_local int interception_depth = 0;

int query_request(void* state, MPI_Status* status) {
  const BackgroundTransfer& transfer = *static_cast<Request*>(state)->transfer;
  const bool is_finished = transfer.is_finished;
  set_status(status, is_finished ? transfer.byte_count : 0);
  return status->MPI_ERROR =
             is_finished && interception_depth == 0 ? transfer.error.error_class : MPI_SUCCESS;
}

// The library calls this before it reuses the handle.
int free_request(void* state) {
  const MPI_Request handle = static_cast<Request*>(state)->handle;
  const std::scoped_lock lock(table.mutex);
  table.requests.erase(handle);
  *table.count = table.requests.size();
  return MPI_SUCCESS;
}

// A transfer cannot be cancelled, which the standard allows.
int cancel_request(void* /*state*/, int /*is_complete*/) { return MPI_SUCCESS; }

}  // namespace

void Request::complete() {
  if (!is_complete.exchange(true)) PMPI_Grequest_complete(handle);
}

int Request::report_error() const {
  return report_result(error_target->handle, error_target->path,
                       catch_error([&] { transfer->error.rethrow(); }));
}

ErrorInterception::ErrorInterception() { ++interception_depth; }

ErrorInterception::~ErrorInterception() { --interception_depth; }

void initialize_request_table(std::atomic<size_t>& count) { table.count = &count; }

std::shared_ptr<Request> create_request(std::shared_ptr<BackgroundTransfer> transfer,
                                        std::shared_ptr<const ErrorTarget> error_target) {
  auto request = std::make_shared<Request>(std::move(transfer), std::move(error_target));
  check_result(PMPI_Grequest_start(query_request, free_request, cancel_request, request.get(),
                                   &request->handle));
  const std::scoped_lock lock(table.mutex);
  table.requests[request->handle] = request;
  *table.count = table.requests.size();
  return request;
}

std::shared_ptr<Request> find_request(MPI_Request handle) {
  const std::scoped_lock lock(table.mutex);
  const auto found = table.requests.find(handle);
  return found == table.requests.end() ? nullptr : found->second;
}

void set_status(MPI_Status* status, int64_t byte_count) {
  if (status == MPI_STATUS_IGNORE || status == nullptr) return;
  PMPI_Status_set_elements_x(status, MPI_BYTE, byte_count);
  PMPI_Status_set_cancelled(status, 0);
}

}  // namespace ldfs::mpiio
