// Namespace requests that arrive after their call has ended, and after a later call's change.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

using Call = std::function<Task<Status>(NamespaceClient&, CallContext)>;

template <typename T>
Task<Status> discard_value(Task<StatusOr<T>> task) {
  co_return (co_await task).status();
}

Call make_open(const std::string& path, bool creates = false) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return discard_value(names.open_file(context, {path}, {.can_write = true, .creates = creates}));
  };
}
Call make_create(const std::string& path) { return make_open(path, /*creates=*/true); }
Call make_mkdir(const std::string& path) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return discard_value(names.make_directory(context, {path}, 0755));
  };
}
Call make_symlink(const std::string& path, const std::string& link_target) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return discard_value(names.make_symbolic_link(context, {path}, link_target));
  };
}
Call make_link(const std::string& source, const std::string& target) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return discard_value(names.link_entry(context, {source}, {target}));
  };
}
Call make_rename(const std::string& source, const std::string& target) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return names.rename_entry(context, {source}, {target});
  };
}
Call make_unlink(const std::string& path) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return names.unlink_file(context, {path});
  };
}
Call make_rmdir(const std::string& path) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return names.remove_directory(context, {path});
  };
}
Call make_setattr(const std::string& path, const AttributeChanges& changes) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return discard_value(names.set_attributes(context, {path}, changes));
  };
}
Call make_setxattr(const std::string& path, const std::string& value) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return names.set_extended_attribute(context,
                                        {.location = {path}, .name = "user.a", .value = value});
  };
}
Call make_set_quota(uint64_t file_limit) {
  return [=](NamespaceClient& names, const CallContext& context) {
    return names.set_quota(context, {.location = {"/job"}, .file_limit = file_limit});
  };
}

// The namespace has /job/step/data, its links /alias and /job/step/alias, /empty, and /current, a
// symbolic link to /job/step.
class ChangeScenario : public Scenario {
 protected:
  void SetUp() override {
    options_.manager_count = 3;
    start_cluster();
    other_ = &add_admin();
    for (const Call& call :
         {make_mkdir("/job"), make_mkdir("/job/step"), make_mkdir("/empty"),
          make_create("/job/step/data"), make_link("/job/step/data", "/alias"),
          make_link("/alias", "/job/step/alias"), make_symlink("/current", "/job/step")}) {
      run_call(call);
    }
  }

  ClientNode& add_admin() {
    return cluster_->add_client(cluster_->issue_credential(Role::kAdmin, 0));
  }
  void run_call(const Call& call) {
    require_ok(get_simulator().run_task(call(other_->get_namespace(), {})));
  }
  std::string describe_namespace() {
    NamespaceClient& names = other_->get_namespace();
    std::string description;
    for (const char* path : {"/job", "/job/step/data", "/alias", "/empty", "/new", kPath}) {
      const auto entry = get_simulator().run_task(names.look_up({}, {path}, false));
      if (get_errno(entry.status()) == ENOENT) continue;
      description += fmt::format("{}: revision {}\n", path, entry.value().revision);
    }
    const auto quotas =
        get_simulator().run_task(names.get_channel().call(ListQuotasRequest{}, kTimeout));
    for (const QuotaEntry& entry : quotas.value().entries)
      description += fmt::format("file limit {}\n", entry.limits.file_limit);
    return description;
  }

  ClientNode* other_ = nullptr;
};

enum class Ending : uint8_t { kDeath, kTimeout, kDeathAndNewLeader };

struct DelayedChange : NamedVariant {
  MessageType type{};
  Call delayed_call;
  std::vector<Call> later_calls;
  Ending ending{};
};

std::vector<DelayedChange> list_delayed_changes() {
  using enum MessageType;
  const char* data = "/job/step/data";
  const std::vector<Call> create_and_remove{make_create("/new"), make_unlink("/new")};
  const std::vector<DelayedChange> changes{
      {{"DirectoryRename"}, kRename, make_rename("/job", "/new"), {make_open(data)}},
      {{"RenameAndCreate"}, kRename, make_rename("/job", "/new"), {make_create("/current/next")}},
      {{"RenameOfOtherLink"},
       kRename,
       make_rename("/empty", "/new"),
       {make_link(data, "/empty/link")}},
      {{"FileRename"}, kRename, make_rename(data, "/new"), {make_open(data)}},
      {{"RenameToRemovedName"}, kRename, make_rename(data, "/new"), create_and_remove},
      {{"Link"}, kLinkEntry, make_link(data, "/new"), {make_open("/alias")}},
      {{"Create"}, kOpen, make_create("/new"), create_and_remove},
      {{"Mkdir"}, kCreateEntry, make_mkdir("/new"), create_and_remove},
      {{"Symlink"}, kCreateEntry, make_symlink("/new", "/job"), create_and_remove},
      {{"Unlink"}, kRemoveEntry, make_unlink(data), {make_open(data)}},
      {{"UnlinkThroughReplacedLink"},
       kRemoveEntry,
       make_unlink("/current/alias"),
       {make_unlink("/current"), make_symlink("/current", "/")}},
      {{"Rmdir"}, kRemoveEntry, make_rmdir("/empty"), {make_rmdir("/empty"), make_mkdir("/empty")}},
      {{"Chmod"}, kSetAttributes, make_setattr(data, {0666}), {make_setattr("/alias", {0600})}},
      {{"ChmodOfReplacedFile"},
       kSetAttributes,
       make_setattr("/alias", {0666}),
       {make_unlink("/alias"), make_create("/alias")}},
      {{"ChmodThroughReplacedLink"},
       kSetAttributes,
       make_setattr("/current/.", {0777}),
       {make_unlink("/current"), make_symlink("/current", "/empty")}},
      {{"Utimes"},
       kSetAttributes,
       make_setattr(data, {.modification_time = TimeChange{false, 1s}}),
       {make_open(data)}},
      {{"Setxattr"}, kSetExtendedAttribute, make_setxattr(data, "1"), {make_setxattr(data, "2")}},
      {{"Quota"}, kSetQuota, make_set_quota(100), {make_set_quota(200)}}};
  std::vector<DelayedChange> variants;
  for (const auto& [suffix, ending] : {std::pair("AfterDeath", Ending::kDeath),
                                       {"AfterTimeout", Ending::kTimeout},
                                       {"AfterNewLeader", Ending::kDeathAndNewLeader}}) {
    for (DelayedChange change : changes) {
      change.name += suffix;
      change.ending = ending;
      variants.push_back(std::move(change));
    }
  }
  return variants;
}

class DelayedChangeTest : public testing::WithParamInterface<DelayedChange>, public ChangeScenario {
 protected:
  ManagerNode* find_leader(const ManagerNode* excluded = nullptr) {
    for (ManagerNode& manager : cluster_->get_managers()) {
      if (&manager != excluded && manager.get_metrics().status.is_leader) return &manager;
    }
    return nullptr;
  }
  // The managers keep their connections.
  void change_leader() {
    ManagerNode* previous = find_leader();
    previous->pause();
    wait_until("another manager leads", [&] { return find_leader(previous) != nullptr; });
    previous->resume();
    run_for(2s);
  }
};

TEST_P(DelayedChangeTest, ReplacesNoLaterChange) {
  const DelayedChange& change = GetParam();
  ClientNode& caller = add_admin();
  HeldMessages& request = proxy_->hold_messages({.type = change.type, .source = &caller});
  const bool times_out = change.ending == Ending::kTimeout;
  const auto result =
      caller.start_task(change.delayed_call(caller.get_namespace(), {times_out ? 300ms : 60s}));
  wait_until_held(request);
  if (times_out) {
    ASSERT_EQ(wait_for_result({.result = result}), ETIMEDOUT);
  } else {
    caller.kill();
  }
  for (const Call& call : change.later_calls) run_call(call);
  if (change.ending == Ending::kDeathAndNewLeader) change_leader();
  const std::string expected_description = describe_namespace();
  const auto count_refusals = [&] {
    return get_probe_count("namespace.outdated_attempt") +
           get_probe_count("namespace.entry_changed");
  };
  const uint64_t refusal_count = count_refusals();
  request.release_without_reset();
  run_for(3s);
  EXPECT_EQ(describe_namespace(), expected_description);
  if (!times_out) EXPECT_GT(count_refusals(), refusal_count);
}

LDFS_INSTANTIATE_VARIANTS(DelayedChangeTest, testing::ValuesIn(list_delayed_changes()));

class ContendedChangeTest : public ChangeScenario {
 protected:
  // Expects `slow_call` to succeed on a slow client, while 4 clients repeat `fast_call`.
  void expect_progress(const Call& slow_call, const Call& fast_call, Duration latency = 50ms) {
    for (int count = 0; count < 4; ++count) {
      ClientNode& client = add_admin();
      client.spawn_task(repeat_call(&client.get_namespace(), fast_call));
    }
    run_for(100ms);
    ClientNode& slow_client = add_admin();
    slow_client.get_host().set_extra_latency(latency);
    EXPECT_EQ(get_simulator().run_task(slow_call(slow_client.get_namespace(), {100 * latency})),
              OkStatus());
    EXPECT_GT(get_probe_count("namespace.change_deferred"), 0);
  }

  static Task<> repeat_call(NamespaceClient* names, Call call) {
    while (true) {
      const Status status = co_await call(*names, {});
      EXPECT_TRUE(status.ok() || get_errno(status) == ENOENT) << status;
    }
  }
};

TEST_F(ContendedChangeTest, SlowClientRenamesADirectoryDuringOpensBelowIt) {
  run_call(make_create("/job/step/log"));
  expect_progress(make_rename("/job", "/new"), make_open("/job/step/log"));
}

TEST_F(ContendedChangeTest, RenameFinishesOnALinkWithARoundTripOf700Milliseconds) {
  run_call(make_create("/job/step/log"));
  expect_progress(make_rename("/job", "/new"), make_open("/job/step/log"), 350ms);
}

// N782. The second rename should succeed, as the first does.
TEST_F(ContendedChangeTest, KnownFailureRenameTimesOutOnALinkWithARoundTripOf1800Milliseconds) {
  run_call(make_create("/job/step/log"));
  ClientNode& slow_client = add_admin();
  slow_client.get_host().set_extra_latency(900ms);
  const auto run_slow_call = [&](const Call& call) {
    return get_errno(get_simulator().run_task(call(slow_client.get_namespace(), {1min})));
  };
  ASSERT_EQ(run_slow_call(make_rename("/job", "/run")), 0);
  ClientNode& writer = add_admin();
  writer.get_host().set_extra_latency(25ms);
  writer.spawn_task(repeat_call(&writer.get_namespace(), make_open("/run/step/log")));
  run_for(1s);
  EXPECT_EQ(run_slow_call(make_rename("/run", "/new")), ETIMEDOUT);
}

TEST_F(ContendedChangeTest, FailedCallKeepsNoReservation) {
  ClientNode& caller = add_admin();
  const MessageFilter filter{.type = MessageType::kRename, .source = &caller};
  const auto result = caller.start_task(make_rename("/job", "/new")(caller.get_namespace(), {}));
  // The second refusal reserves the contents of /job.
  for (int count = 0; count < 2; ++count) {
    HeldMessages& attempt = proxy_->hold_messages(filter);
    wait_until_held(attempt);
    run_call(make_open("/job/step/data"));
    attempt.release();
  }
  HeldMessages& attempt = proxy_->hold_messages(filter);
  wait_until_held(attempt);
  run_call(make_create("/new"));
  attempt.release();
  ASSERT_EQ(wait_for_result({.result = result}), ENOTDIR);
  run_call(make_open("/job/step/data"));
  EXPECT_EQ(get_probe_count("namespace.change_deferred"), 0);
}

TEST_F(ContendedChangeTest, SlowClientSetsAModeThatOthersKeepSetting) {
  expect_progress(make_setattr("/alias", {0600}), make_setattr("/alias", {0644}));
}

TEST_F(ContendedChangeTest, SimultaneousCallsTakeFewAttempts) {
  constexpr size_t kClientCount = 64;
  std::vector<PendingResult<Status>> results;
  for (uint32_t mode = 0; mode < kClientCount; ++mode) {
    ClientNode& client = add_admin();
    results.push_back(
        client.start_task(make_setattr("/alias", {mode})(client.get_namespace(), {})));
  }
  for (const auto& result : results) EXPECT_EQ(wait_for_result({.result = result}), 0);
  EXPECT_LE(get_probe_count("namespace.outdated_attempt"), 2 * kClientCount);
}

// The user may write neither the target nor its directory.
TEST_F(ContendedChangeTest, RefusedRenameDelaysNoOpen) {
  ClientNode& user = cluster_->add_client(cluster_->issue_credential(Role::kUser, 2002));
  NamespaceClient& names = user.get_namespace();
  require_ok(get_simulator().run_task(make_create("/source")(names, {})));
  const auto read_version = [&](const char* path) {
    return get_simulator().run_task(names.look_up({}, {path})).value().get_version();
  };
  const RenameRequest request{.id = {100, 100},
                              .source = {"/source"},
                              .target = {"/job/step/data"},
                              .expected_source = read_version("/source"),
                              .expected_target = read_version("/job/step/data"),
                              .has_priority = true};
  run_call(make_open("/job/step/data"));
  const EntryVersion version = read_version("/job/step/data");
  get_simulator().run_task(names.get_channel().call(request, kTimeout)).IgnoreError();
  EXPECT_EQ(read_version("/job/step/data"), version);  // No removal is pending.
}

}  // namespace
}  // namespace ldfs
