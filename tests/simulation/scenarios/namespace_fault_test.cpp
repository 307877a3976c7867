// Random faults of the managers, their caches and the servers, under a load of creates and
// removals. LDFS_NAMESPACE_SEEDS sets the number of runs.

#include <cstdlib>

#include "simulation/harness/manager_loss.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr size_t kChainCount = 4;
constexpr int kFaultCount = 10;
// Outlasts every fault, so each call succeeds.
constexpr Duration kCallTimeout = 10min;

// One client creates the directories 1, 2, 3 and so on, and removes each once the next exists.
struct Chain {
  uint64_t started_number = 0;
  uint64_t acknowledged_number = 0;
  uint64_t shown_number = 0;
};

uint64_t get_run_count() {
  const char* count = secure_getenv("LDFS_NAMESPACE_SEEDS");
  return count == nullptr ? 3 : std::stoull(count);
}

class NamespaceFaultTest : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    options_.seed = (options_.seed << 32U) + GetParam();
    random_.emplace(options_.seed);
    options_.manager_count = random_->draw_choice({1U, 2U, 3U, 3U, 3U, 5U});
    options_.server_count = random_->draw_choice({2U, 3U, 5U});
    options_.manager.journal = random_->draw_choice<JournalOptions>(
        {{},
         {.min_bytes_per_snapshot = 4 * kKiB},
         {.min_bytes_per_snapshot = 16 * kKiB, .max_retained_bytes = 4 * kKiB}});
    start_cluster();
    old_caches_.resize(options_.manager_count);
  }

  static std::string make_path(size_t chain, uint64_t number) {
    return fmt::format("/chain-{}/{}", chain, number);
  }

  Task<Status> run_writer(ClientNode& client, size_t index) {
    NamespaceClient& names = client.get_namespace();
    for (Chain& chain = chains_.at(index); !is_stopping_;) {
      const uint64_t number = ++chain.started_number;
      LDFS_CO_RETURN_IF_ERROR(
          (co_await names.make_directory({kCallTimeout}, {make_path(index, number)}, 0755))
              .status());
      chain.acknowledged_number = number;
      if (number > 1) {
        LDFS_CO_RETURN_IF_ERROR(
            co_await names.remove_directory({kCallTimeout}, {make_path(index, number - 1)}));
      }
      co_await sleep_for(client.get_clock(), random_->draw_duration(0s, 60ms));
    }
    co_return OkStatus();
  }

  Task<Status> check_chain(ClientNode& client, size_t index) {
    Chain& chain = chains_.at(index);
    const Chain before = chain;
    const uint64_t loss_count = majority_loss_count_;
    const auto page = co_await client.get_namespace().read_directory(
        {kCallTimeout}, {fmt::format("/chain-{}", index)}, "");
    LDFS_CO_RETURN_IF_ERROR(page.status());
    uint64_t highest_number = 0;
    for (const auto& [name, attributes] : page->entries) {
      const uint64_t number = std::stoull(name);
      highest_number = std::max(highest_number, number);
      if (number + 1 < before.acknowledged_number)
        co_return make_error(EIO, "{} has returned", make_path(index, number));
    }
    const bool keeps_shown_numbers = loss_count == majority_loss_count_;
    if (highest_number <
            std::max(before.acknowledged_number, keeps_shown_numbers ? before.shown_number : 0) ||
        highest_number > chain.started_number) {
      co_return make_error(EIO, "chain {} ends at {}, but {} was acknowledged and {} shown", index,
                           highest_number, before.acknowledged_number, before.shown_number);
    }
    if (keeps_shown_numbers) chain.shown_number = std::max(chain.shown_number, highest_number);
    co_return OkStatus();
  }

  Task<Status> run_reader(ClientNode& client) {
    while (!is_stopping_) {
      LDFS_CO_RETURN_IF_ERROR(co_await check_chain(client, random_->draw_below(kChainCount)));
      co_await sleep_for(client.get_clock(), random_->draw_duration(0s, 40ms));
    }
    co_return OkStatus();
  }

  // A change that the servers have not acknowledged may then disappear.
  void forget_shown_numbers() {
    ++majority_loss_count_;
    for (Chain& chain : chains_) chain.shown_number = 0;
  }

  void replace_cache(size_t index) {
    ManagerNode& manager = cluster_->get_managers()[index];
    manager.kill();
    manager.get_cache_contents() =
        random_->draw_bool() ? old_caches_[index] : MemoryCacheContents{};
    if (2 * ++lost_cache_count_ >= options_.manager_count) forget_shown_numbers();
  }

  void inject_fault() {
    std::deque<ManagerNode>& managers = cluster_->get_managers();
    const size_t index = random_->draw_below(managers.size());
    ManagerNode& manager = managers[index];
    ServerNode& server = random_->draw_element(cluster_->get_servers());
    const auto kill_manager = [&](ManagerNode& node) {
      random_->draw_bool() ? node.kill() : node.lose_power();
    };
    switch (random_->draw_below(10)) {
      case 0:
        return kill_manager(manager);
      case 1:
        return manager.pause();
      case 2:
        return replace_cache(index);
      case 3:
        return cluster_->partition_nodes({&manager});
      case 4: {
        const Node& other = random_->draw_element(managers);
        if (&other != &manager) get_network().partition(manager.get_host(), other.get_host());
        return;
      }
      case 5:
        return random_->draw_bool() ? server.pause() : server.lose_power();
      case 6:
        for (ManagerNode& node : managers) kill_manager(node);
        for (ServerNode& node : cluster_->get_servers()) node.lose_power();
        return;
      case 7:
        for (size_t other = 0; other < managers.size(); ++other) replace_cache(other);
        return;
      case 8:
        get_simulator().get_database().get_options().unknown_outcome_probability = 0.1;
        return;
      default:
        if (manager.is_running()) old_caches_[index] = manager.get_cache_contents();
    }
  }

  void start_node(Node& node) {
    node.start();
    node.resume();
  }

  void end_faults() {
    get_network().heal_all();
    get_simulator().get_database().get_options().unknown_outcome_probability = 0;
    for (Node* node : cluster_->get_nodes()) start_node(*node);
  }

  std::optional<SeededRandom> random_;
  std::array<Chain, kChainCount> chains_;
  std::vector<MemoryCacheContents> old_caches_;
  size_t lost_cache_count_ = 0;  // Since all managers last were current.
  uint64_t majority_loss_count_ = 0;
  bool is_stopping_ = false;
};
INSTANTIATE_TEST_SUITE_P(, NamespaceFaultTest, testing::Range(uint64_t{0}, get_run_count()));

TEST_P(NamespaceFaultTest, NoAnswerLacksAnEarlierChange) {
  std::vector<PendingResult<Status>> results;
  for (size_t index = 0; index < kChainCount; ++index) {
    ClientNode& client = cluster_->add_client();
    require_ok(get_simulator()
                   .run_task(client.get_namespace().make_directory(
                       {}, {fmt::format("/chain-{}", index)}, 0755))
                   .status());
  }
  for (size_t index = 0; index < kChainCount; ++index) {
    ClientNode& client = cluster_->get_clients()[index + 1];
    results.push_back(client.start_task(run_writer(client, index)));
    results.push_back(client.start_task(run_reader(client)));
  }
  for (int count = 0; count < kFaultCount; ++count) {
    do {
      inject_fault();
      run_for(random_->draw_duration(0s, random_->draw_choice<Duration>({5ms, 100ms, 4s})));
      if (random_->draw_bool()) start_node(random_->draw_element(cluster_->get_managers()));
    } while (random_->draw_bool());
    end_faults();
    run_for(random_->draw_duration(0s, random_->draw_choice<Duration>({20ms, 300ms, 2s})));
    if (std::ranges::all_of(cluster_->get_managers(), [](const ManagerNode& manager) {
          return manager.get_metrics().status.health == Health::kOk;
        })) {
      lost_cache_count_ = 0;
    }
  }
  is_stopping_ = true;
  for (const PendingResult<Status>& result : results) {
    wait_until("a client", [&] { return result->has_value(); });
    ASSERT_EQ(result->value_or(OkStatus()), OkStatus());
  }
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  for (size_t index = 0; index < kChainCount; ++index) {
    EXPECT_EQ(get_simulator().run_task(check_chain(cluster_->get_clients().front(), index)),
              OkStatus());
  }
  require_ok(cluster_->wait_until_healthy());
}

}  // namespace
}  // namespace ldfs
