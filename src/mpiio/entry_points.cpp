// Adapts the signatures of the MPI_File_* functions to File.
#include <map>

#include "mpiio/completion_calls.h"
#include "mpiio/error_handlers.h"
#include "mpiio/file_table.h"
#include "mpiio/library_function.h"
#include "preload/mpi_backend.h"

namespace ldfs::mpiio {
namespace {

using FunctionMap = std::map<std::string, void*>;

int run_blocking_call(File& file, MPI_Status* status, const auto& transfer) {
  set_status(status, 0);
  return file.run_call([&] { set_status(status, transfer()); });
}

int run_independent(File& file, const DataCall& call, MPI_Status* status) {
  return run_blocking_call(file, status, [&] { return file.transfer(call); });
}

int run_collective(File& file, const DataCall& call, MPI_Status* status) {
  return run_blocking_call(file, status, [&] { return file.transfer_collectively(call); });
}

// Also serves nonblocking collective calls, which must not wait for other ranks.
int run_nonblocking(File& file, const DataCall& call, MPI_Request* request) {
  return file.run_call([&] {
    check_condition(request != nullptr, MPI_ERR_ARG);
    *request = MPI_REQUEST_NULL;
    *request = file.start_transfer(call);
  });
}

int begin_split(File& file, const DataCall& call) {
  return file.run_call([&] { file.begin_split_transfer(call); });
}

int end_split(File& file, const void* /*buffer*/, MPI_Status* status) {
  return run_blocking_call(file, status, [&] { return file.end_split_transfer(); });
}

// Returns a function with MPI's parameters that calls `kRun`, whose last parameters are `Outputs`.
template <Operation kOperation, Positioning kPositioning, auto kRun, typename Count,
          typename... Outputs>
void* adapt_data_call(int (* /*run*/)(File&, const DataCall&, Outputs...)) {
  constexpr auto kCallAtOffset = +[](File& file, MPI_Offset offset, const void* buffer, Count count,
                                     MPI_Datatype type, Outputs... outputs) {
    return kRun(file, {kOperation, kPositioning, offset, buffer, count, type}, outputs...);
  };
  if constexpr (kPositioning == Positioning::kExplicit) {
    return reinterpret_cast<void*>(kCallAtOffset);
  } else {
    return reinterpret_cast<void*>(
        +[](File& file, const void* buffer, Count count, MPI_Datatype type, Outputs... outputs) {
          return kCallAtOffset(file, 0, buffer, count, type, outputs...);
        });
  }
}

template <Operation kOperation, Positioning kPositioning, auto kRun>
void add_data_call(FunctionMap& functions, const std::string& name) {
  functions[name] = adapt_data_call<kOperation, kPositioning, kRun, int>(kRun);
  functions[name + "_c"] = adapt_data_call<kOperation, kPositioning, kRun, MPI_Count>(kRun);
}

template <Operation kOperation, Positioning kPositioning>
void add_data_calls(FunctionMap& functions, const std::string& independent_name,
                    const std::string& collective_name) {
  add_data_call<kOperation, kPositioning, run_independent>(functions, independent_name);
  add_data_call<kOperation, kPositioning, run_collective>(functions, collective_name);
  add_data_call<kOperation, kPositioning, run_nonblocking>(functions, "i" + independent_name);
  if (kPositioning != Positioning::kShared) {
    add_data_call<kOperation, kPositioning, run_nonblocking>(functions, "i" + collective_name);
  }
  add_data_call<kOperation, kPositioning, begin_split>(functions, collective_name + "_begin");
  functions[collective_name + "_end"] = reinterpret_cast<void*>(end_split);
}

template <Operation kOperation>
void add_operation(FunctionMap& functions, const std::string& name) {
  add_data_calls<kOperation, Positioning::kExplicit>(functions, name + "_at", name + "_at_all");
  add_data_calls<kOperation, Positioning::kIndividual>(functions, name, name + "_all");
  add_data_calls<kOperation, Positioning::kShared>(functions, name + "_shared", name + "_ordered");
}

template <auto kMethod, typename... Arguments>
int call_method(File& file, Arguments... arguments) {
  return file.run_call([&] { (file.*kMethod)(arguments...); });
}

template <auto kMethod, typename... Arguments>
void* adapt_method(void (File::* /*method*/)(Arguments...)) {
  return reinterpret_cast<void*>(call_method<kMethod, Arguments...>);
}

template <auto kMethod, typename... Arguments>
void* adapt_method(void (File::* /*method*/)(Arguments...) const) {
  return reinterpret_cast<void*>(call_method<kMethod, Arguments...>);
}

FunctionMap make_function_map() {
  FunctionMap functions{{"open", reinterpret_cast<void*>(open_file)},
                        {"close", reinterpret_cast<void*>(close_file)},
                        {"create_errhandler", reinterpret_cast<void*>(create_error_handler)}};
#define LDFS_ADD_METHOD(name) functions[#name] = adapt_method<&File::name>(&File::name);
  LDFS_FOR_EACH_MPI_CONTROL_CALL(LDFS_ADD_METHOD)
#undef LDFS_ADD_METHOD
  add_operation<Operation::kRead>(functions, "read");
  add_operation<Operation::kWrite>(functions, "write");
  add_completion_calls(functions);
  return functions;
}

void* find_function(const char* name) {
  // Never destroyed, because HDF5 closes its files in an exit handler.
  static const FunctionMap& functions = *new FunctionMap(make_function_map());
  return functions.at(name);
}

}  // namespace
}  // namespace ldfs::mpiio

void ldfs_mpiio_initialize(void* mpi_library, ldfs::preload::MpiBackend* backend) {
  ldfs::mpiio::mpi_library = mpi_library;
  ldfs::mpiio::initialize_request_table(backend->request_count);
  backend->find_function = ldfs::mpiio::find_function;
  backend->find_file = [](void* handle) -> void* {
    return ldfs::mpiio::find_file(static_cast<MPI_File>(handle));
  };
}
