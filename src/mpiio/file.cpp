#include "mpiio/file.h"

#include <fcntl.h>
#include <strings.h>
#include <unistd.h>

#include <cstdlib>

#include "mpiio/collective.h"
#include "mpiio/hdf5_reads.h"
#include "preload/messages.h"

namespace ldfs::mpiio {
namespace {

template <typename Value>
Value& get_output(Value* pointer) {
  check_condition(pointer != nullptr, MPI_ERR_ARG);
  return *pointer;
}

Access make_empty_access(const DataCall& call) { return {call.operation, Pattern(), Pattern()}; }

}  // namespace

File::File(MPI_File handle, OpenedFile opened)
    : handle_(handle),
      communicator_(std::move(opened.communicator)),
      file_(std::move(opened.file)),
      error_target_(std::make_shared<ErrorTarget>(handle, file_.path)),
      failures_((opened.access_mode & MPI_MODE_RDONLY) == 0),
      identity_(opened.identity),
      entry_to_delete_(std::move(opened.entry_to_delete)),
      access_mode_(opened.access_mode),
      position_(opened.initial_position),
      shared_pointer_(*communicator_, std::move(opened.pointer_log), opened.initial_position) {}

void File::check_random_access() const {
  check_condition(!has_mode(MPI_MODE_SEQUENTIAL), MPI_ERR_UNSUPPORTED_OPERATION);
}

Pattern File::decode_memory(const DataCall& call) const {
  check_result(view_error_class_);
  check_condition(call.count >= 0, MPI_ERR_COUNT);
  TypeLayout layout = decode_datatype(call.type);
  if (call.is_nonblocking) layout.pattern.deduplicate(std::hash<MPI_Datatype>()(call.type));
  Pattern memory = layout.repeat(call.count).shift(reinterpret_cast<intptr_t>(call.buffer));
  if (call.operation == Operation::kWrite) {
    check_condition(!has_mode(MPI_MODE_RDONLY), MPI_ERR_READ_ONLY);
    if (!call.is_nonblocking) failures_.check_reads();
  } else {
    check_condition(!has_mode(MPI_MODE_WRONLY), MPI_ERR_ACCESS);
  }
  if (call.positioning != Positioning::kShared) check_random_access();
  check_condition(memory.get_size() == 0 || memory.get_lowest_offset() > 0, MPI_ERR_BUFFER);
  return memory;
}

Access File::make_access(const DataCall& call) {
  Pattern memory = decode_memory(call);
  int64_t position = view_.convert_to_position(call.offset);
  if (call.positioning == Positioning::kIndividual) {
    if (const int error_class = position_error_class_; error_class != MPI_SUCCESS) {
      throw_with_message(error_class,
                         "a failed call has advanced the file pointer; set it with MPI_File_seek");
    }
    position = position_.fetch_add(memory.get_size());
  } else if (call.positioning == Positioning::kShared) {
    position = shared_pointer_.advance(memory.get_size());
  }
  return make_access_at(call.operation, std::move(memory), position);
}

Access File::make_access_at(Operation operation, Pattern memory, int64_t position) {
  Access access = view_.make_access(operation, std::move(memory), position);
  pending_.wait_for_conflicts(access);
  return access;
}

void File::record_result(const DataCall& call, const Access& access, const auto& transfer) {
  const SavedError error = save_error(transfer);
  failures_.add_result(access, error);
  if (error.error_class != MPI_SUCCESS && call.positioning == Positioning::kIndividual &&
      access.get_length() > 0) {
    position_error_class_ = error.error_class;
  }
  check_io_result(error);
}

// After an error HDF5 leaves its view set, so its later calls would read and overwrite other
// offsets. Its ranks can also enter different collective calls, and deadlock. PnetCDF discards
// some errors, and then uses the offsets of a header that it has not stored.
void File::check_io_result(const SavedError& error) const {
  if (error.error_class == MPI_SUCCESS) return;
  if (const bool is_hdf5 = is_called_by_hdf5(); is_hdf5 || is_called_by_pnetcdf()) {
    preload::print_message(
        "MPI-IO on %s: %s; aborting the job, because %s could corrupt the file or "
        "deadlock",
        file_.path.c_str(),
        error.message.empty() ? "a read or write failed" : error.message.c_str(),
        is_hdf5 ? "HDF5" : "PnetCDF");
    // MPICH calls exit(), and HDF5's exit handler would flush the file.
    std::atexit([] { _exit(EXIT_FAILURE); });
    PMPI_Abort(communicator_->get(), EXIT_FAILURE);
  }
  error.rethrow();
}

MPI_Request File::start_transfer(DataCall call) {
  call.is_nonblocking = true;
  MPI_Request handle = MPI_REQUEST_NULL;
  // The transfer records the result of its own I/O.
  record_result(call, make_empty_access(call), [&] {
    const auto transfer = std::make_shared<BackgroundTransfer>(file_, failures_, make_access(call));
    handle = create_request(transfer, error_target_)->handle;
    // The wait or test call reports this refusal, like any I/O error.
    if (call.operation == Operation::kWrite)
      transfer->error = save_error([&] { failures_.check_reads(); });
    pending_.start(transfer);
  });
  return handle;
}

int64_t File::finish_transfer(const DataCall& call, const Pattern& memory, int64_t byte_count) {
  const bool is_plain_buffer =
      memory.is_contiguous() && convert_to_pointer(memory.get_lowest_offset()) == call.buffer;
  if (byte_count == memory.get_size() || is_plain_buffer) return byte_count;
  std::call_once(hdf5_detection_flag_, [&] { is_used_by_hdf5_ = is_called_by_hdf5(); });
  if (!is_used_by_hdf5_) return byte_count;
  fill_with_zeros(memory, byte_count);
  return memory.get_size();
}

int64_t File::transfer(const DataCall& call) {
  Access access = make_empty_access(call);
  int64_t byte_count = 0;
  record_result(call, access, [&] {
    access = make_access(call);
    byte_count = transfer_independently(file_, access);
  });
  return finish_transfer(call, access.memory, byte_count);
}

int64_t File::transfer_collectively(const DataCall& call) {
  Access access = make_empty_access(call);
  int64_t byte_count = 0;
  record_result(call, access, [&] {
    Pattern memory;
    int64_t position = 0;
    const bool is_ordered = call.positioning == Positioning::kShared;
    if (is_ordered) {
      position = shared_pointer_.advance_in_rank_order([&] {
        memory = decode_memory(call);
        return memory.get_size();
      });
    }
    byte_count = run_collective_transfer(*communicator_, file_, [&] {
      return access =
                 is_ordered ? make_access_at(call.operation, memory, position) : make_access(call);
    });
  });
  return finish_transfer(call, access.memory, byte_count);
}

void File::begin_split_transfer(const DataCall& call) {
  check_condition(!split_result_ || split_result_->error_class != MPI_SUCCESS, MPI_ERR_IO);
  Exchange::Result result;
  result.error_class = catch_error([&] { result.byte_count = transfer_collectively(call); });
  split_result_ = result;
  check_result(result.error_class);
}

int64_t File::end_split_transfer() {
  check_condition(split_result_.has_value(), MPI_ERR_IO);
  const Exchange::Result result = *std::exchange(split_result_, std::nullopt);
  check_result(result.error_class);
  return result.byte_count;
}

void File::check_earlier_calls() {
  pending_.wait_for_all();
  failures_.check_writes();
  failures_.check_reads();
}

void File::close() {
  const SavedError error = save_error([&] {
    communicator_->run_collectively([&] {
      check_earlier_calls();
      check_system_call(::close(file_.descriptor.release()) == 0, "close");
    });
    shared_pointer_.check_log();
  });
  shared_pointer_.remove_log();
  if (has_mode(MPI_MODE_DELETE_ON_CLOSE)) {
    communicator_->run_collectively([&] {
      if (entry_to_delete_) remove_entry(*entry_to_delete_, identity_);
    });
  }
  error.rethrow();
}

void File::sync() {
  communicator_->run_collectively([&] {
    check_earlier_calls();
    check_system_call(fsync(file_.descriptor.get()) == 0, "fsync");
  });
  shared_pointer_.check_log();
}

void File::change_size(MPI_Offset size, int (*resize)(int, off_t), const char* call_name) {
  const Reduction sizes = communicator_->reduce_values([&](Reduction& values) {
    pending_.wait_for_all();
    check_condition(size >= 0, MPI_ERR_ARG);
    check_condition(!has_mode(MPI_MODE_RDONLY), MPI_ERR_READ_ONLY);
    values.set_common_value(size);
  });
  size = sizes.get_common_value();
  communicator_->run_collectively([&] {
    if (communicator_->get_rank() != 0) return;
    check_system_call(resize(file_.descriptor.get(), size) == 0, call_name);
  });
}

void File::set_size(MPI_Offset size) { change_size(size, ftruncate, "ftruncate"); }

void File::preallocate(MPI_Offset size) {
  const auto extend_file = [](int descriptor, off_t length) {
    return length == 0 ? 0 : fallocate(descriptor, 0, 0, length);
  };
  change_size(size, extend_file, "fallocate");
}

int64_t File::query_size() {
  pending_.wait_for_all();
  return file_.get_size();
}

void File::get_size(MPI_Offset* size) {
  check_io_result(save_error([&] { get_output(size) = query_size(); }));
}

void File::get_group(MPI_Group* group) {
  PMPI_Comm_group(communicator_->get(), &get_output(group));
}

void File::get_amode(int* access_mode) const { get_output(access_mode) = access_mode_; }

void File::set_atomicity(int flag) {
  communicator_->run_collectively([&] {
    if (flag == 0) return;
    check_condition(communicator_->get_rank() == 0, MPI_ERR_UNSUPPORTED_OPERATION);
    throw_with_message(MPI_ERR_UNSUPPORTED_OPERATION,
                       "atomic mode is not supported; order overlapping calls with a barrier");
  });
}

void File::get_atomicity(int* flag) { get_output(flag) = 0; }

void File::set_view(MPI_Offset displacement, MPI_Datatype elementary_type, MPI_Datatype file_type,
                    const char* representation, MPI_Info info) {
  const bool is_sequential = has_mode(MPI_MODE_SEQUENTIAL);
  const int64_t shared_position =
      is_sequential ? shared_pointer_.advance_in_rank_order([] { return 0; }) : 0;
  View view;
  const auto decode_view = [&] {
    check_condition(representation != nullptr, MPI_ERR_ARG);
    if (strcasecmp(representation, "native") != 0 && strcasecmp(representation, "internal") != 0) {
      check_condition(communicator_->get_rank() == 0, MPI_ERR_UNSUPPORTED_DATAREP);
      throw_with_message(MPI_ERR_UNSUPPORTED_DATAREP, std::string("the data representation \"") +
                                                          representation +
                                                          R"(" is not supported; use "native")");
    }
    if (is_sequential && displacement == MPI_DISPLACEMENT_CURRENT) {
      displacement = view_.get_file_offset(shared_position);
    }
    view =
        View(displacement, elementary_type, file_type, representation, !has_mode(MPI_MODE_RDONLY));
    return 0;
  };
  view_error_class_ =
      catch_error([&] { shared_pointer_.seek(decode_view, /*is_relative=*/false); });
  check_result(view_error_class_);
  view_ = std::move(view);
  position_ = 0;
  position_error_class_ = MPI_SUCCESS;
  if (info != MPI_INFO_NULL) PMPI_File_set_info(handle_, info);
}

void File::get_view(MPI_Offset* displacement, MPI_Datatype* elementary_type,
                    MPI_Datatype* file_type, char* representation) {
  view_.get_arguments(displacement, elementary_type, file_type, representation);
}

void File::get_byte_offset(MPI_Offset offset, MPI_Offset* file_offset) {
  get_output(file_offset) = view_.get_file_offset(view_.convert_to_position(offset));
}

int64_t File::compute_seek_target(MPI_Offset offset, int whence) {
  check_random_access();
  const int64_t distance = view_.convert_to_position(offset);
  if (whence == MPI_SEEK_SET || whence == MPI_SEEK_CUR) return distance;
  check_condition(whence == MPI_SEEK_END, MPI_ERR_ARG);
  return add_checked(view_.find_end_position(query_size()), distance);
}

void File::seek(MPI_Offset offset, int whence) {
  const int64_t position = add_checked(compute_seek_target(offset, whence),
                                       whence == MPI_SEEK_CUR ? position_.load() : 0);
  check_condition(position >= 0, MPI_ERR_ARG);
  position_ = position;
  position_error_class_ = MPI_SUCCESS;
}

void File::seek_shared(MPI_Offset offset, int whence) {
  if (whence == MPI_SEEK_END) pending_.wait_for_all();
  // This also lets all ranks finish their writes before one of them reads the size.
  offset = communicator_->reduce_values([&](Reduction& values) { values.set_common_value(offset); })
               .get_common_value();
  shared_pointer_.seek(
      [&] { return communicator_->get_rank() == 0 ? compute_seek_target(offset, whence) : 0; },
      whence == MPI_SEEK_CUR);
}

void File::get_position(MPI_Offset* offset) {
  check_random_access();
  get_output(offset) = view_.convert_to_offset(position_);
}

void File::get_position_shared(MPI_Offset* offset) {
  get_output(offset) = view_.convert_to_offset(shared_pointer_.get_position());
}

}  // namespace ldfs::mpiio
