// `ldfs encode`.
#include "cli/commands.h"
#include "cli/file/file_session.h"
#include "cli/progress_line.h"
#include "cli/table_output.h"
#include "client/metadata/file_encoding.h"

namespace ldfs::cli {
namespace {

struct EncodeArguments {
  std::vector<std::string> paths;
};

Task<Status> encode_files(const FileSession& session, const EncodeArguments& arguments) {
  Status result;
  for (const std::string& path : arguments.paths) {
    ProgressLine progress(format_name(path));
    const Status status =
        co_await encode_file(session.client.get_clock(), session.names, session.context, {path},
                             [&](const EncodeFileReply& reply) {
                               progress.show_bytes(reply.encoded_bytes, reply.total_bytes);
                             });
    if (status.ok()) continue;
    if (!result.ok()) progress.print_message("ldfs: " + get_message(result));
    result = add_context(status, fmt::format("cannot encode {:?}", path));
  }
  co_return result;
}

}  // namespace

void add_encode_command(Command root) {
  Command encode = root.add_command(
      "encode", "Replace the copies of finished files by parity, which survives two lost disks",
      "ldfs encode /run-7/checkpoint-1 /run-7/checkpoint-2");
  encode.add_option("PATH", &set_file_action(encode, encode_files).paths, "The files to encode")
      .set_required();
}

}  // namespace ldfs::cli
