#include "recorder/log_writer.h"

namespace ldfs::check {

StatusOr<LogWriter> LogWriter::create(const LogOptions& options, const LogHeader& header) {
  LogWriter writer;
  if (!options.collector_address.empty()) {
    StatusOr<CollectorClient> collector = CollectorClient::connect(options.collector_address);
    LDFS_RETURN_IF_ERROR(collector.status());
    writer.collector_ = *std::move(collector);
  }
  writer.directory_ = options.output_directory;
  writer.id_ = header.id;
  writer.file_.open(get_log_path(writer.directory_, header.id), std::ios::binary);
  LDFS_RETURN_IF_ERROR(writer.append_entry(header));
  return writer;
}

Status LogWriter::append_entry(const LogEntry& entry) {
  if (file_ << encode_log_entry(entry) << std::flush) return OkStatus();
  return make_system_error(fmt::format("write {:?}", get_log_path(directory_, id_).string()));
}

Status LogWriter::synchronize_log() {
  const StatusOr<ClockSample> sample =
      collector_ ? collector_->sample_clock() : sample_local_clock();
  LDFS_RETURN_IF_ERROR(sample.status());
  LDFS_RETURN_IF_ERROR(append_entry(*sample));
  return upload_log(id_);
}

Status LogWriter::upload_log(LogId id) {
  if (!collector_) return OkStatus();
  const std::filesystem::path path = get_log_path(directory_, id);
  std::ifstream file(path, std::ios::binary);
  std::array<char, CollectorClient::kMaxAppendSize> bytes{};
  for (StatusOr<uint64_t> size = collector_->append_bytes(id, 0, {});;) {
    LDFS_RETURN_IF_ERROR(size.status());
    file.clear();
    if (!file.seekg(*size) || file.read(bytes.data(), bytes.size()).bad()) {
      return make_system_error(fmt::format("read {:?}", path.string()));
    }
    if (file.gcount() == 0) return OkStatus();
    size = collector_->append_bytes(id, *size, std::string_view(bytes.data(), file.gcount()));
  }
}

}  // namespace ldfs::check
