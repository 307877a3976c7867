#include "simulation/swarm/disk_faults.h"

#include "common/probe.h"

namespace ldfs {

ServerNode* DiskFaults::select_server(ServerNode& preferred) {
  if (std::ranges::count(damaged_servers_, &preferred) != 0) return &preferred;
  if (damaged_servers_.size() < max_server_count_) {
    return damaged_servers_.emplace_back(&preferred);
  }
  return damaged_servers_.empty() ? nullptr : random_.draw_element(damaged_servers_);
}

void DiskFaults::save_snapshot(const ServerNode& server) {
  std::vector<DiskSnapshot>& snapshots = snapshots_[server.get_name()];
  log_info("saving snapshot {} of {}", snapshots.size(), server.get_name());
  snapshots.push_back(server.get_disk().take_snapshot());
}

void DiskFaults::flip_bits(const ServerNode& server) {
  const SimulatedDisk::Directory& files = server.get_disk().get_files();
  for (int count = random_.draw_choice({1, 3, 20}); count > 0 && !files.empty(); --count) {
    const auto& [name, image] = random_.draw_element(files);
    const std::vector<uint64_t> blocks = image->list_nonzero_blocks();
    if (blocks.empty()) continue;
    // Headers are at the start of a block.
    const uint64_t offset_in_block = random_.draw_below(random_.draw_choice({128UL, kBlockSize}));
    const uint64_t offset = (random_.draw_element(blocks) + offset_in_block) % image->get_size();
    // A store that can read none of its root files refuses to start, until its disk is replaced.
    const bool is_root_file =
        name.ends_with("identity") || name.find("checkpoint-") != std::string::npos;
    if (!is_root_file && random_.draw_bool(0.25)) {
      hit_probe<"fault.bad_block">();
      log_info("making offset {} of {} on {} unreadable", offset, name, server.get_name());
      image->add_bad_block(offset);
      continue;
    }
    hit_probe<"fault.flipped_bit">();
    log_info("flipping a bit at offset {} of {} on {}", offset, name, server.get_name());
    image->flip_bit(offset, random_.draw_below(8));
  }
}

void DiskFaults::damage_stopped_disk(const ServerNode& server) {
  SimulatedDisk& disk = server.get_disk();
  const std::vector<DiskSnapshot>& snapshots = snapshots_[server.get_name()];
  if (!snapshots.empty() && random_.draw_bool(0.35)) {
    const size_t index =
        random_.draw_bool() ? snapshots.size() - 1 : random_.draw_below(snapshots.size());
    hit_probe<"fault.disk_rollback">();
    log_info("restoring snapshot {} of {}", index, server.get_name());
    disk.restore_snapshot(snapshots[index]);
  } else if (disk.get_files().empty() || random_.draw_bool(0.3)) {
    hit_probe<"fault.wiped_disk">();
    server.wipe_disk();
  } else if (random_.draw_bool(0.4)) {
    flip_bits(server);
  } else if (const auto [name, image] = random_.draw_element(disk.get_files());
             random_.draw_bool()) {
    hit_probe<"fault.deleted_file">();
    log_info("deleting {} on {}", name, server.get_name());
    disk.delete_file(name);
  } else {
    hit_probe<"fault.truncated_file">();
    image->truncate(random_.draw_between(0, image->get_size()));
    log_info("truncating {} on {} to {} bytes", name, server.get_name(), image->get_size());
  }
}

Status DiskFaults::repair_disks() {
  // Only recovery reads all of the metadata.
  for (ServerNode* server : damaged_servers_) server->restart();
  // The first scrub may find a damaged index, which a backfill then replaces.
  for (const bool is_last_pass : {false, true}) {
    if (!is_last_pass && damaged_servers_.empty()) continue;
    LDFS_RETURN_IF_ERROR(cluster_.wait_until_healthy());
    const StatusOr<ScrubReply> total = cluster_.scrub_servers();
    if (!is_last_pass) continue;
    if (!total.ok()) return total.status();
    if (total->unrecoverable_bytes + total->mismatched_bytes != 0) {
      return make_error(EIO, "scrub: unrecoverable_bytes={} mismatched_bytes={}",
                        total->unrecoverable_bytes, total->mismatched_bytes);
    }
  }
  damaged_servers_.clear();
  return OkStatus();
}

}  // namespace ldfs
