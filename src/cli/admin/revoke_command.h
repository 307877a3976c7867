#pragma once

#include "cli/command.h"

namespace ldfs::cli {

void add_revoke_command(Command credential);

}  // namespace ldfs::cli
