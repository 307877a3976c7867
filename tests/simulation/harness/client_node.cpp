#include "simulation/harness/client_node.h"

#include "check/log_content.h"

namespace ldfs {
namespace {

using enum check::OperationKind;

constexpr auto kInvalidByte = static_cast<char>(check::kInvalidPattern % 256);
constexpr uint64_t kUnusedTag = UINT64_MAX;

check::Operation add_description(const ClientFile& file, check::Operation operation) {
  operation.description = file.description;
  operation.open_start = file.open_start;
  return operation;
}

}  // namespace

std::string make_content(uint64_t tag, ByteRange range) {
  std::string bytes(range.size(), '\0');
  check::fill_content(tag, range.begin, bytes);
  return bytes;
}

ClientNode::ClientNode(Simulator& simulator, HistoryRecorder& recorder, uint32_t index,
                       ClientOptions options)
    : Node(simulator, fmt::format("client-{}", index)),
      recorder_(recorder),
      index_(index),
      options_(std::move(options)) {}

void ClientNode::set_application(std::function<void()> application) {
  application_ = std::move(application);
  if (application_ && is_running()) application_();
}

Task<StatusOr<ClientFile>> ClientNode::open_file(Location location, Duration timeout,
                                                 OpenParameters parameters) {
  const Duration start = recorder_.take_timestamp();
  const auto handle = co_await client_->open_file({timeout}, std::move(location), parameters);
  if (!handle.ok()) co_return handle.status();
  const FileLayout& layout = handle->capability.layout;
  recorder_.add_file(layout.inode, layout.stripe_size);
  if (parameters.creates) recorder_.get_possible_paths()[layout.inode].insert(handle->path);
  if (parameters.can_write) {
    RecordedCall call = record_call(layout.inode, {.kind = kOpen});
    call.get_operation().start = start;
    call.finish(OkStatus());
  }
  co_return ClientFile{this, *handle, recorder_.allocate_tag(), start};
}

Task<StatusOr<ClientFile>> ClientNode::create_file(std::string path, uint32_t stripe_size,
                                                   Duration timeout) {
  return open_file(
      {std::move(path)}, timeout,
      {.can_read = true, .can_write = true, .creates = true, .stripe_size = stripe_size});
}

Task<StatusOr<ClientFile>> ClientNode::open_and_truncate(Location location, InodeId inode,
                                                         Duration timeout) {
  // The truncate starts once the file is open.
  RecordedCall call = record_call(inode, {.kind = kTruncate, .max_start = check::kNever});
  const Duration start = call.get_operation().start;
  const auto handle = co_await client_->open_file(
      {timeout}, std::move(location), {.can_read = true, .can_write = true}, /*truncates=*/true);
  call.finish(handle.status());
  if (!handle.ok()) co_return handle.status();
  co_return ClientFile{this, *handle, recorder_.allocate_tag(), start};
}

Task<StatusOr<ClientFile>> ClientNode::open_inode(InodeId inode, Duration timeout) {
  const auto file = co_await open_file({.base = inode}, timeout, {.can_read = true});
  if (!file.ok()) record_call(inode, {.kind = kGetSize}).finish(file.status());
  co_return file;
}

Task<Status> ClientNode::unlink_file(std::string path, InodeId inode, Duration timeout) {
  return run_recorded(inode, {.kind = kUnlink, .timeout = timeout},
                      get_namespace().unlink_file({timeout}, {std::move(path)}));
}

Task<Status> ClientNode::replace_file(std::string source, std::string target, InodeId inode,
                                      Duration timeout) {
  for (auto& [other_inode, paths] : recorder_.get_possible_paths()) {
    if (paths.contains(source)) paths.insert(target);
  }
  LDFS_CO_RETURN_IF_ERROR(
      co_await run_recorded(inode, {.kind = kUnlink, .timeout = timeout},
                            get_namespace().rename_entry({timeout}, {source}, {target})));
  for (auto& [other_inode, paths] : recorder_.get_possible_paths()) paths.erase(source);
  co_return OkStatus();
}

Task<Status> ClientNode::write_range(ClientFile file, ByteRange range, uint64_t tag,
                                     Duration timeout, bool is_bulk, bool has_neighbors) {
  std::string buffer = make_content(tag, range);
  const Status status = co_await run_recorded(
      file.get_layout().inode,
      add_description(file, {.kind = kWrite, .range = range, .tag = tag, .timeout = timeout}),
      client_->write(file.handle, buffer, range.begin,
                     {.timeout = timeout, .is_bulk = is_bulk, .has_neighbors = has_neighbors}));
  // In another translation unit, so that the compiler cannot remove it as a dead store.
  check::fill_content(kUnusedTag, range.begin, buffer);
  co_return status;
}

Task<StatusOr<std::string>> ClientNode::read_range(ClientFile file, ByteRange range,
                                                   Duration timeout, bool is_bulk) {
  RecordedCall call =
      record_call(file.get_layout().inode,
                  add_description(file, {.kind = kRead, .range = range, .timeout = timeout}));
  std::string buffer(range.size(), kInvalidByte);
  const StatusOr<size_t> size = co_await client_->read(file.handle, buffer, range.begin,
                                                       {.timeout = timeout, .is_bulk = is_bulk});
  buffer.resize(size.value_or(0));
  if (recorder_.is_log(file.get_layout().inode) && range.begin == 0) {
    call.get_operation().kind = kReadLog;
    call.get_operation().content = check::summarize_log(buffer);
  } else {
    call.get_operation().content = check::summarize_content(range.begin, buffer);
  }
  call.finish(size.status());
  if (!size.ok()) co_return size.status();
  co_return buffer;
}

Task<Status> ClientNode::truncate_file(ClientFile file, uint64_t size, Duration timeout) {
  co_return co_await run_recorded(
      file.get_layout().inode,
      add_description(file, {.kind = kTruncate, .size = size, .timeout = timeout}),
      client_->truncate(file.handle, size, {timeout}));
}

Task<Status> ClientNode::extend_file(ClientFile file, uint64_t size, Duration timeout) {
  co_return co_await run_recorded(
      file.get_layout().inode,
      add_description(file, {.kind = kExtend, .size = size, .timeout = timeout}),
      client_->extend(file.handle, size, {timeout}));
}

Task<StatusOr<uint64_t>> ClientNode::get_size(ClientFile file, Duration timeout) {
  RecordedCall call = record_call(file.get_layout().inode,
                                  add_description(file, {.kind = kGetSize, .timeout = timeout}));
  const StatusOr<uint64_t> size = co_await client_->get_size(file.handle, {timeout});
  call.get_operation().size = size.value_or(0);
  call.finish(size.status());
  co_return size;
}

Task<Status> ClientNode::append_record(ClientFile file, uint32_t length, Duration timeout) {
  const check::Operation operation{
      .kind = kAppend, .range = {0, length}, .tag = recorder_.allocate_tag(), .timeout = timeout};
  recorder_.add_log(file.get_layout().inode);
  std::string record = check::make_log_record(operation.tag, length);
  RecordedCall call = record_call(file.get_layout().inode, add_description(file, operation));
  const StatusOr<uint64_t> end_offset = co_await client_->append(file.handle, record, {timeout});
  last_append_end_ = call.get_operation().size = end_offset.value_or(0);
  call.finish(end_offset.status());
  check::fill_content(kUnusedTag, 0, record);
  co_return end_offset.status();
}

Task<Status> ClientNode::set_lock(ClientFile file, LockRequest request, Duration timeout) {
  const check::Operation operation{.kind = request.mode == LockMode::kUnlocked ? kUnlock : kLock,
                                   .size = request.mode == LockMode::kExclusive ? 1U : 0U,
                                   .timeout = timeout};
  co_return co_await run_recorded(
      file.get_layout().inode, add_description(file, operation),
      client_->get_leases().set_lock(*file.handle.description, request, timeout));
}

RecordedCall ClientNode::record_call(InodeId inode, check::Operation operation) {
  operation.client = index_;
  operation.inode = inode;
  return {recorder_, std::move(operation), total_pause_time_};
}

void ClientNode::start_program() {
  client_.emplace(process_.get_runtime(), options_);
  if (application_) application_();
}

void ClientNode::destroy_program() {
  tasks_.cancel_all();
  client_.reset();
}

Task<Status> ClientNode::run_recorded(InodeId inode, check::Operation operation,
                                      Task<Status> task) {
  RecordedCall call = record_call(inode, std::move(operation));
  const Status status = co_await task;
  call.finish(status);
  co_return status;
}

}  // namespace ldfs
