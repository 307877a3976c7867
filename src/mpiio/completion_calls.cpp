#include "mpiio/completion_calls.h"

#include "mpiio/library_function.h"
#include "mpiio/request_table.h"
#include "mpiio/transfer_queue.h"

namespace ldfs::mpiio {
namespace {

// Communication advances only inside MPI calls, so a wait that includes some has to poll.
constexpr std::chrono::microseconds kCommunicationPollInterval{20};
constexpr std::chrono::microseconds kIdlePollInterval{1000};

// The requests of ldfs among the arguments of one call.
class CompletionCall {
 public:
  CompletionCall(int count, const MPI_Request* handles) : count_(handles ? count : 0) {
    for (int index = 0; index < count_; ++index) {
      if (handles[index] == MPI_REQUEST_NULL) continue;
      if (std::shared_ptr<Request> request = find_request(handles[index])) {
        transfers_.push_back(request->transfer);
        requests_.emplace_back(index, std::move(request));
      } else {
        has_other_requests_ = true;
      }
    }
  }

  bool has_own_requests() const { return !requests_.empty(); }
  bool has_both_kinds() const { return has_own_requests() && has_other_requests_; }
  void wait_for_own_transfers() const { wait_for_transfers(transfers_); }

  // Returns the result of `call_library`.
  int run_once(const auto& call_library) {
    complete_count_ = 0;
    for (const auto& [index, request] : requests_) {
      if (!request->transfer->is_finished) continue;
      request->complete();
      ++complete_count_;
    }
    const ErrorInterception interception;
    return call_library();
  }

  // Repeats a test call until it fails or sets `is_done`.
  int run_until(const int& is_done, const auto& call_library) {
    for (;;) {
      const int result = run_once(call_library);
      if (result != MPI_SUCCESS || is_done != 0) return result;
      if (complete_count_ == requests_.size()) continue;
      wait_for_progress(transfers_, complete_count_,
                        has_other_requests_ ? kCommunicationPollInterval : kIdlePollInterval);
    }
  }

  // The next three add the transfers' errors to the library's `result`.

  // For a call that has completed only the request at `index`, if there is one.
  int report_one(int result, int index) const {
    const Request* const request = find_failure(index);
    return request && result == MPI_SUCCESS ? request->report_error() : result;
  }

  // For a call that has completed `count` requests, whose indexes are get_index(position).
  int report_some(int result, int count, const auto& get_index, MPI_Status* statuses) const {
    if (result != MPI_SUCCESS && !is_error_in_status(result)) return result;
    const bool has_statuses = statuses != MPI_STATUSES_IGNORE;
    for (int position = 0; position < count; ++position) {
      const Request* const request = find_failure(get_index(position));
      const int error_code = request ? request->report_error() : MPI_SUCCESS;
      if (error_code == MPI_SUCCESS) continue;
      if (result == MPI_SUCCESS) {
        for (MPI_Status& status : std::span(statuses, has_statuses ? count : 0)) {
          status.MPI_ERROR = MPI_SUCCESS;
        }
        result = MPI_ERR_IN_STATUS;
      }
      if (has_statuses) statuses[position].MPI_ERROR = error_code;
    }
    return result;
  }

  int report_all(int result, MPI_Status* statuses) const {
    return report_some(result, count_, std::identity(), statuses);
  }

 private:
  static bool is_error_in_status(int result) {
    int error_class = MPI_SUCCESS;
    PMPI_Error_class(result, &error_class);
    return error_class == MPI_ERR_IN_STATUS;
  }

  const Request* find_failure(int index) const {
    const auto found = std::ranges::lower_bound(requests_, index, {}, &IndexedRequest::first);
    if (found == requests_.end() || found->first != index) return nullptr;
    const Request& request = *found->second;
    return request.is_complete && request.transfer->error.error_class != MPI_SUCCESS ? &request
                                                                                     : nullptr;
  }

  using IndexedRequest = std::pair<int, std::shared_ptr<Request>>;

  int count_;
  std::vector<IndexedRequest> requests_;
  TransferList transfers_;
  bool has_other_requests_ = false;
  size_t complete_count_ = 0;
};

int wait_for_one(MPI_Request* handle, MPI_Status* status) {
  CompletionCall call(1, handle);
  call.wait_for_own_transfers();
  return call.report_one(
      call.run_once([&] { return LDFS_LIBRARY_FUNCTION(PMPI_Wait)(handle, status); }), 0);
}

int test_one(MPI_Request* handle, int* flag, MPI_Status* status) {
  CompletionCall call(1, handle);
  return call.report_one(
      call.run_once([&] { return LDFS_LIBRARY_FUNCTION(PMPI_Test)(handle, flag, status); }), 0);
}

int get_request_status(MPI_Request handle, int* flag, MPI_Status* status) {
  CompletionCall call(1, &handle);
  return call.report_one(call.run_once([&] {
    return LDFS_LIBRARY_FUNCTION(PMPI_Request_get_status)(handle, flag, status);
  }),
                         0);
}

int wait_for_all(int count, MPI_Request* handles, MPI_Status* statuses) {
  CompletionCall call(count, handles);
  if (call.has_both_kinds()) {
    int flag = 0;
    return call.report_all(
        call.run_until(
            flag,
            [&] { return LDFS_LIBRARY_FUNCTION(PMPI_Testall)(count, handles, &flag, statuses); }),
        statuses);
  }
  call.wait_for_own_transfers();
  return call.report_all(
      call.run_once([&] { return LDFS_LIBRARY_FUNCTION(PMPI_Waitall)(count, handles, statuses); }),
      statuses);
}

int test_all(int count, MPI_Request* handles, int* flag, MPI_Status* statuses) {
  CompletionCall call(count, handles);
  const int result = call.run_once(
      [&] { return LDFS_LIBRARY_FUNCTION(PMPI_Testall)(count, handles, flag, statuses); });
  return result == MPI_SUCCESS && *flag == 0 ? result : call.report_all(result, statuses);
}

int wait_for_any(int count, MPI_Request* handles, int* index, MPI_Status* status) {
  CompletionCall call(count, handles);
  if (!call.has_own_requests() || !index) {
    return LDFS_LIBRARY_FUNCTION(PMPI_Waitany)(count, handles, index, status);
  }
  int flag = 0;
  const int result = call.run_until(flag, [&] {
    return LDFS_LIBRARY_FUNCTION(PMPI_Testany)(count, handles, index, &flag, status);
  });
  return call.report_one(result, *index);
}

int test_any(int count, MPI_Request* handles, int* index, int* flag, MPI_Status* status) {
  CompletionCall call(count, handles);
  const int result = call.run_once(
      [&] { return LDFS_LIBRARY_FUNCTION(PMPI_Testany)(count, handles, index, flag, status); });
  return result == MPI_SUCCESS && *flag != 0 ? call.report_one(result, *index) : result;
}

template <bool kWaits>
int complete_some(int count, MPI_Request* handles, int* result_count, int* indexes,
                  MPI_Status* statuses) {
  CompletionCall call(count, handles);
  if (kWaits && (!call.has_own_requests() || !result_count)) {
    return LDFS_LIBRARY_FUNCTION(PMPI_Waitsome)(count, handles, result_count, indexes, statuses);
  }
  const auto test = [&] {
    return LDFS_LIBRARY_FUNCTION(PMPI_Testsome)(count, handles, result_count, indexes, statuses);
  };
  const int result = kWaits ? call.run_until(*result_count, test) : call.run_once(test);
  return call.report_some(
      result, result_count ? *result_count : 0, [&](int position) { return indexes[position]; },
      statuses);
}

// The transfer continues, and sync and close report its failure.
int free_request(MPI_Request* handle) {
  const std::shared_ptr<Request> request = handle ? find_request(*handle) : nullptr;
  if (request) request->complete();
  const ErrorInterception interception;
  return LDFS_LIBRARY_FUNCTION(PMPI_Request_free)(handle);
}

// The status calls of MPI 4.1, which the headers lack. They get errors from the library's query.
template <const char* kName>
int get_statuses(int count, MPI_Request* handles, void* third, void* fourth, void* fifth) {
  static const auto function =
      reinterpret_cast<decltype(&get_statuses<kName>)>(dlsym(mpi_library, kName));
  CompletionCall(count, handles).run_once([] { return MPI_SUCCESS; });
  return function ? function(count, handles, third, fourth, fifth) : MPI_ERR_UNSUPPORTED_OPERATION;
}

// NOLINTBEGIN(modernize-avoid-c-arrays)
constexpr char kGetAllName[] = "PMPI_Request_get_status_all";
constexpr char kGetAnyName[] = "PMPI_Request_get_status_any";
constexpr char kGetSomeName[] = "PMPI_Request_get_status_some";
// NOLINTEND(modernize-avoid-c-arrays)

}  // namespace

void add_completion_calls(std::map<std::string, void*>& functions) {
  const auto add = [&](const char* name, auto* function) {
    functions[name] = reinterpret_cast<void*>(function);
  };
  add("Wait", wait_for_one);
  add("Waitall", wait_for_all);
  add("Waitany", wait_for_any);
  add("Waitsome", complete_some<true>);
  add("Test", test_one);
  add("Testall", test_all);
  add("Testany", test_any);
  add("Testsome", complete_some<false>);
  add("Request_free", free_request);
  add("Request_get_status", get_request_status);
  add("Request_get_status_all", get_statuses<kGetAllName>);
  add("Request_get_status_any", get_statuses<kGetAnyName>);
  add("Request_get_status_some", get_statuses<kGetSomeName>);
}

}  // namespace ldfs::mpiio
