// A closed queueing network of writers and servers under the production meter, estimator and
// balancer. Unlike the simulator, it is fast enough for hundreds of servers at realistic rates.
#pragma once

#include <deque>
#include <queue>

#include "control/role_balancer.h"
#include "simulator/seeded_random.h"

namespace ldfs {

struct QueueingModelOptions {
  uint64_t seed = 1;
  // In records a second that each server can receive.
  std::vector<double> speeds;
  double forwarding_cost = 0.5;  // The real one, which the balancer does not know.
  uint32_t writer_count = 0;     // Each has one call in flight.
  // The records of one call. With more than one, a backup also admits only `admission_time` of its
  // work, and the other records wait in their primaries.
  uint32_t list_length = 1;
  // In each second, each speed changes by up to this fraction of its initial value.
  double drift = 0;
  // That a server does nothing for 20 to 200 ms, in each 100 ms.
  double stall_probability = 0;
  Duration link_latency = 1600us;  // Without a queue.
  // A primary admits at most this much of its own work; the other records wait in the clients.
  Duration admission_time = 50ms;
  Duration epoch_change_time = 90ms;
};

class QueueingModel {
 public:
  explicit QueueingModel(QueueingModelOptions options);

  // Returns the rate of records, as a fraction of the ideal for the servers' speeds.
  double run_load(Duration duration);
  // Ends the load, and lets the servers copy what they have missed.
  void run_idle(Duration duration);
  void set_speed(ServerId server, double speed);
  void change_leader();

  uint64_t get_epoch_change_count() const { return epoch_change_count_; }
  // The fraction of the records that went to a substitute, and so will be copied.
  double get_substituted_fraction() const;
  size_t count_memberships(ServerId server) const;
  // The groups that cannot leave their primary, since no other member is complete.
  size_t count_fixed_primaries(ServerId server) const;

 private:
  enum class Step : uint8_t { kSubmit, kOrder, kSend, kAcknowledge, kFinishEpochChange };

  struct Record {
    GroupId group = 0;
    uint32_t writer = 0;
  };

  struct Event {
    TimePoint time;
    Step step = Step::kSubmit;
    Record record;
    ServerId primary = 0;
    ServerId backup = 0;
    TimePoint order_time;
    bool is_admitted = true;  // It counts in the `admitted_count` of its primary.

    bool operator<(const Event& other) const { return time > other.time; }
  };

  struct Server {
    double speed = 0;
    TimePoint busy_until;
    bool has_missed_records = false;
    uint32_t admitted_count = 0;
    std::deque<Record> waiting_records;
    uint32_t admitted_copy_count = 0;  // As a backup.
    std::deque<Event> waiting_copies;
  };

  struct Group {
    std::vector<ServerId> next_members;  // Of the epoch change in progress.
    std::vector<Record> blocked_records;
    std::vector<ServerId> complete_servers;
  };

  GroupPlacement get_placement() const { return {entries_, targets_}; }
  void run_until(TimePoint end_time);
  void handle_event(Event event);
  void acknowledge_record(const Event& event);
  void start_call(uint32_t writer, TimePoint time);
  void submit_record(Record record);
  void admit_records(ServerId primary);
  void admit_copies(ServerId backup);
  // Ends the admission of `event` by its primary.
  void release_record(Event& event);
  // Queues `event` at `server`, for the time that `cost` records take.
  void queue_work(Event event, Step next_step, ServerId server, double cost);
  void run_round();
  void apply_assignments();
  void report_groups();
  void start_epoch_change(GroupId id, std::vector<ServerId> members);
  void finish_epoch_change(GroupId id);
  double compute_ideal_rate() const;

  QueueingModelOptions options_;
  SeededRandom random_;
  ControlOptions control_options_;
  ClusterView view_;
  LoadMeter meter_;
  CapacityEstimator estimator_{control_options_};
  std::optional<RoleBalancer> balancer_;
  std::vector<std::vector<ServerId>> targets_;
  std::vector<GroupEntry> entries_;
  std::vector<Group> groups_;
  std::vector<Server> servers_;
  std::priority_queue<Event> events_;
  TimePoint now_;
  bool has_load_ = false;
  std::vector<uint32_t> pending_record_counts_;  // For each writer.
  uint64_t record_count_ = 0;
  uint64_t substituted_count_ = 0;
  double ideal_record_count_ = 0;
  uint64_t epoch_change_count_ = 0;
};

}  // namespace ldfs
