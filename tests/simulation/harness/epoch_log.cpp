#include "simulation/harness/epoch_log.h"

#include "common/log.h"
#include "protocol/control_messages.h"

namespace ldfs {
namespace {

void log_entry(const GroupEntry& group, const std::vector<ServerEntry>& servers) {
  std::string text;
  for (const Member& member : group.members) text += " " + servers.at(member.server).name;
  for (const ServerId holder : group.holders) text += " holder=" + servers.at(holder).name;
  if (!group.epoch_ends.empty()) {
    text +=
        fmt::format(" end=({}, {})", group.epoch_ends.back().epoch, group.epoch_ends.back().index);
  }
  log_info("map {}: group {} epoch {}{}{}:{}", group.revision, group.id, group.epoch,
           group.is_writable() ? "" : " read-only", group.is_lost ? " lost" : "", text);
}

}  // namespace

void log_epoch_changes(MessageProxy& proxy) {
  if (!Simulator::is_logging()) return;
  const auto log_delta = [map = std::make_shared<ClusterMap>()](const MapDelta& delta) {
    for (const GroupId group : map->apply_delta(delta)) {
      log_entry(map->get_groups()[group], map->get_servers());
    }
  };
  proxy.add_observer({.type = MessageType::kUpdateMap}, [=](const ObservedMessage& message) {
    log_delta(message.decode_body<UpdateMapRequest>().delta);
  });
  proxy.add_observer({.type = MessageType::kRegisterServer, .is_reply = true},
                     [=](const ObservedMessage& message) {
                       log_delta(message.decode_body<RegisterServerReply>().map);
                     });
  proxy.add_observer({.type = MessageType::kSeal}, [](const ObservedMessage& message) {
    for (const GroupEntry& group : message.decode_body<SealRequest>().groups) {
      log_info("seal group {} epoch {} on {}", group.id, group.epoch,
               message.flow.get_destination().get_name());
    }
  });
  proxy.add_observer({.type = MessageType::kPrepare}, [](const ObservedMessage& message) {
    for (const TailCopy& tail : message.decode_body<PrepareRequest>().tails) {
      log_info("prepare group {} epoch {} records ({}, {}] on {}", tail.group.id,
               tail.group.write_epoch, tail.commit_index, tail.end_index,
               message.flow.get_destination().get_name());
    }
  });
}

}  // namespace ldfs
