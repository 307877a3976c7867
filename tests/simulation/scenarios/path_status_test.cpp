// A stat whose file a rename replaces between the lookup and the size query.

#include "client/metadata/path_status.h"

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

using PathStatusTest = Scenario;

TEST_F(PathStatusTest, FindsTheFileThatReplacesADeletedOne) {
  start_cluster();
  ClientNode& publisher = *open_file().client;
  NamespaceClient& names = publisher.get_namespace();
  const auto replacement =
      get_simulator().run_task(names.open_file({}, {"/new"}, {.creates = true}));
  require_ok(replacement.status());
  ClientNode& reader = cluster_->add_client();
  HeldMessages& queries = proxy_->hold_messages({.type = MessageType::kGetSize, .source = &reader});
  const auto result = reader.start_task(query_path_status(
      reader.get_unrecorded_client(), {kTimeout}, kPath, /*follows_last_link=*/true));
  wait_until_held(queries);
  require_ok(get_simulator().run_task(names.rename_entry({}, {"/new"}, {kPath})));
  run_for(500ms);
  queries.release();
  wait_until("the stat returns", [&] { return result->has_value(); });
  require_ok(result->value().status());
  EXPECT_EQ(result->value()->attributes.layout.inode, replacement->attributes.layout.inode);
  EXPECT_EQ(get_errno(result->value()->size.status()), 0);
}

}  // namespace
}  // namespace ldfs
