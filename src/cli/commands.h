// Each function declares the commands of one source file. main.cpp calls them in help order.
#pragma once

#include "cli/command.h"

namespace ldfs::cli {

void add_bench_commands(Command root);
void add_cluster_commands(Command root);
void add_credential_commands(Command root);
void add_encode_command(Command root);
void add_listing_commands(Command root);
void add_modification_commands(Command root);
void add_transfer_commands(Command root);
void add_check_commands(Command root);
// Also declares the groups "server" and "manager", which other files extend with get_command().
void add_node_commands(Command root);
void add_mount_command(Command root);
void add_recover_command(Command manager);
void add_run_command(Command root);
void add_scrub_command(Command root);
void add_server_commands(Command root);
void add_status_commands(Command root);
void add_top_command(Command root);
void add_upgrade_command(Command cluster);
void add_usage_commands(Command root);

}  // namespace ldfs::cli
