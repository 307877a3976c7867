#include "bench/job.h"

#include <fcntl.h>
#include <unistd.h>

#include <ctime>
#include <thread>

#include "bench/content.h"
#include "bench/process_group.h"
#include "bench/rank_file.h"
#include "bench/recorder.h"
#include "runtime/event_loop.h"
#include "runtime/future.h"

namespace ldfs::bench {
namespace {

// A client has a connection to each server. This suffices for 256 of them.
constexpr uint32_t kDescriptorsPerClient = 300;

StatusOr<std::unique_ptr<RankFile>> create_rank_file(Runtime runtime, const Job& job) {
  if (!job.mount_points.empty()) {
    return job.list_length > 0 ? create_posix_list_file() : create_posix_file();
  }
  return job.list_length > 0 ? create_c_api_file(job.library_path, job.config_path)
                             : create_client_file(runtime, job.config);
}

class Rank {
 public:
  Rank(Clock& clock, const Job& job, const Recorder& recorder, uint32_t rank,
       std::unique_ptr<RankFile> file)
      : clock_(clock),
        job_(job),
        recorder_(recorder),
        rank_(rank),
        records_(job.workload, rank),
        file_(std::move(file)) {}

  // As in an application, the buffer is in memory before the first open.
  void allocate_buffer() {
    RecordSequence records = records_;
    const std::clock_t start_time = std::clock();
    take_next_call(records);
    recorder_.add_allocation(Duration(1s) * (std::clock() - start_time) / CLOCKS_PER_SEC);
  }

  Task<Status> presize_file() {
    uint64_t size = has_own_file() ? 0 : job_.workload.get_content_size();
    while (const auto record = has_own_file() ? records_.take_next_record() : std::nullopt) {
      size += record->size();
    }
    LDFS_CO_RETURN_IF_ERROR(co_await file_->open(get_path(), O_WRONLY | O_CREAT));
    LDFS_CO_RETURN_IF_ERROR(co_await file_->truncate(size));
    co_return co_await file_->close();
  }

  Task<Status> run_measurement() {
    recorder_.mark_time();
    // A concurrent reader may be the first to open the file.
    const int flags = (is_writer() ? O_WRONLY : O_RDONLY) | (job_.is_checkpoint ? O_CREAT : 0);
    Status status = co_await file_->open(get_path(), flags);
    recorder_.mark_open();
    if (status.ok()) {
      status = co_await access_records();
      recorder_.mark_last_call();
      status.Update(co_await file_->close());
    }
    recorder_.mark_time();
    co_return status;
  }

 private:
  bool is_concurrent_reader() const { return rank_ >= job_.workload.rank_count; }
  bool is_writer() const { return job_.is_checkpoint && !is_concurrent_reader(); }
  bool has_own_file() const { return job_.workload.pattern == Pattern::kFilePerWriter; }

  std::string get_path() const {
    const std::string path = has_own_file() ? fmt::format("{}.{}", job_.path, rank_) : job_.path;
    const std::vector<std::string>& mounts = job_.mount_points;
    return mounts.empty() ? path : mounts[rank_ % mounts.size()] + "/" + path;
  }

  // Sets `ranges_` to the file ranges of the next call, and returns the buffer for their bytes.
  std::span<char> take_next_call(RecordSequence& records) {
    ranges_.clear();
    size_t size = 0;
    while (ranges_.size() < std::max(job_.list_length, 1U)) {
      const auto record = records.take_next_record();
      if (!record) break;
      const uint64_t origin = records.get_file_origin();
      ranges_.push_back({record->begin - origin, record->end - origin});
      size += record->size();
    }
    if (size > buffer_.size()) buffer_.resize(size);
    return std::span(buffer_).first(size);
  }

  Task<Status> access_records() {
    const TimePoint deadline = job_.time_limit ? clock_.now() + *job_.time_limit : TimePoint::max();
    do {
      const std::span<char> buffer = take_next_call(records_);
      if (buffer.empty()) break;
      LDFS_CO_RETURN_IF_ERROR(co_await (is_writer() ? write_ranges(buffer) : read_ranges(buffer)));
    } while (clock_.now() < deadline);
    co_return OkStatus();
  }

  Task<Status> write_ranges(std::span<char> buffer) {
    for (size_t position = 0; const ByteRange& range : ranges_) {
      fill_content(job_.workload.seed, records_.get_file_origin() + range.begin,
                   buffer.subspan(position, range.size()));
      position += range.size();
    }
    const TimePoint start_time = clock_.now();
    LDFS_CO_RETURN_IF_ERROR(co_await file_->write(ranges_, buffer));
    recorder_.add_call(rank_, ranges_.size(), buffer.size(), clock_.now() - start_time);
    co_return OkStatus();
  }

  Task<Status> read_ranges(std::span<char> buffer) {
    const TimePoint start_time = clock_.now();
    const StatusOr<size_t> size = co_await file_->read(ranges_, buffer);
    if (!size.ok()) co_return size.status();
    if (!is_concurrent_reader()) {
      recorder_.add_call(rank_, ranges_.size(), *size, clock_.now() - start_time);
    }
    for (std::string_view rest(buffer.data(), *size); const ByteRange& range : ranges_) {
      const std::string_view bytes = rest.substr(0, range.size());
      rest.remove_prefix(bytes.size());
      // A concurrent reader may reach a record before any writer does.
      const uint64_t missing_count = is_concurrent_reader() ? 0 : range.size() - bytes.size();
      const uint64_t wrong_count =
          count_wrong_bytes(job_.workload.seed, records_.get_file_origin() + range.begin, bytes,
                            is_concurrent_reader());
      recorder_.add_comparison(missing_count + wrong_count, range);
    }
    co_return OkStatus();
  }

  Clock& clock_;
  const Job& job_;
  const Recorder& recorder_;
  uint32_t rank_;
  RecordSequence records_;
  std::unique_ptr<RankFile> file_;
  std::vector<ByteRange> ranges_;
  std::vector<char> buffer_;
};

using RankMethod = Task<Status> (Rank::*)();

// The body of one process.
void run_ranks(const Job& job, const Recorder& recorder, Interval<uint32_t> numbers,
               RankMethod method) {
  const auto loop = EventLoop::create();
  if (!loop.ok()) {
    recorder.add_error(loop.status());
    return;
  }
  const Runtime runtime = (*loop)->get_runtime();
  std::list<Rank> ranks;
  std::vector<Task<Status>> tasks;
  for (uint32_t number = numbers.begin; number < numbers.end; ++number) {
    auto file = create_rank_file(runtime, job);
    if (!file.ok()) {
      recorder.add_error(file.status());
      return;
    }
    Rank& rank = ranks.emplace_back(runtime.clock, job, recorder, number, *std::move(file));
    if (method == &Rank::run_measurement) rank.allocate_buffer();
    tasks.push_back((rank.*method)());
  }
  if (method == &Rank::run_measurement) std::this_thread::sleep_until(job.start_time);
  for (const Status& status : (*loop)->run_task(wait_for_all(runtime.clock, std::move(tasks)))) {
    if (!status.ok()) recorder.add_error(status);
  }
}

uint32_t choose_process_count(const Job& job, uint32_t rank_count) {
  if (!job.mount_points.empty() || job.list_length > 0) return rank_count;
  if (job.process_count != 0) return std::min(job.process_count, rank_count);
  const auto ranks_per_process = std::max<uint32_t>(1, getdtablesize() / kDescriptorsPerClient);
  // The other half of the cores is left to the kernel's network processing and to local servers.
  return std::clamp(std::thread::hardware_concurrency() / 2,
                    (rank_count - 1) / ranks_per_process + 1, rank_count);
}

void run_phase(const Job& job, const Recorder& recorder, Interval<uint32_t> ranks,
               RankMethod method, ProgressHandler on_progress) {
  const uint32_t process_count = choose_process_count(job, ranks.size());
  const auto get_first_rank = [&](uint64_t process_index) {
    return static_cast<uint32_t>(ranks.begin + process_index * ranks.size() / process_count);
  };
  const bool is_total_known = !job.time_limit && ranks.size() == job.workload.rank_count;
  const Status status = run_process_group(
      process_count,
      [&](uint32_t index) {
        run_ranks(job, recorder, {get_first_rank(index), get_first_rank(index + 1)}, method);
      },
      [&] {
        on_progress(recorder.get_byte_count(),
                    is_total_known ? job.workload.get_content_size() : 0);
      });
  if (!status.ok()) recorder.add_error(status);
}

std::string describe_job(const Job& job) {
  const Workload& workload = job.workload;
  return fmt::format("{} of {:?}: {} {}, {} records of {} bytes, pattern {}, seed {}{}",
                     job.is_checkpoint ? "checkpoint" : "restore", job.path, workload.rank_count,
                     job.is_checkpoint ? "writers" : "readers", workload.get_record_count(),
                     workload.record_size, kPatternNames.at(static_cast<size_t>(workload.pattern)),
                     workload.seed,
                     job.list_length > 0 ? fmt::format(", lists of {}", job.list_length) : "");
}

}  // namespace

StatusOr<Result> run_job(const Job& job, ProgressHandler on_progress) {
  const auto recorder = Recorder::create(job.local_ranks.intersect({0, job.workload.rank_count}));
  if (!recorder.ok()) return recorder.status();
  if (job.presizes) {
    Interval<uint32_t> ranks = job.local_ranks;
    if (job.workload.pattern != Pattern::kFilePerWriter) ranks.end = ranks.begin + 1;
    run_phase(job, *recorder, ranks, &Rank::presize_file, on_progress);
  }
  run_phase(job, *recorder, job.local_ranks, &Rank::run_measurement, on_progress);
  Result result = recorder->get_result();
  result.job = describe_job(job);
  result.rank_count = job.workload.rank_count;
  return result;
}

}  // namespace ldfs::bench
