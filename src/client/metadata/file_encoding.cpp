#include "client/metadata/file_encoding.h"

namespace ldfs {
namespace {

constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 250ms;
constexpr Duration kRetryDelay = 500ms;

}  // namespace

Task<Status> encode_file(Clock& clock, NamespaceClient& names, CallContext context,
                         Location location,
                         std::function<void(const EncodeFileReply&)> on_progress) {
  const StatusOr<LookupReply> found = co_await names.look_up(context, std::move(location));
  LDFS_CO_RETURN_IF_ERROR(found.status());
  const Attributes& attributes = found->attributes;
  EncodeFileRequest request{context.user,
                            {.base = attributes.layout.inode, .base_token = attributes.token}};
  const TimePoint start_time = clock.now();
  while (true) {
    const StatusOr<EncodeFileReply> reply =
        co_await names.get_channel().call(request, context.timeout);
    LDFS_CO_RETURN_IF_ERROR(reply.status());
    if (on_progress) on_progress(*reply);
    request.job_id = reply->has_ended ? 0 : reply->job_id;
    if (!reply->has_ended) {
      co_await sleep_for(
          clock, std::clamp((clock.now() - start_time) / 16, kMinPollInterval, kMaxPollInterval));
      continue;
    }
    if (reply->error_number == 0) co_return OkStatus();
    if (reply->error_number != EAGAIN)
      co_return make_status(reply->error_number, reply->error_message);
    if (clock.now() - start_time >= context.timeout)
      co_return make_error(ETIMEDOUT, "timed out: {}", reply->error_message);
    co_await sleep_for(clock, kRetryDelay);
  }
}

std::string format_redundancy(const GetEncodingReply& encoding) {
  std::string code = fmt::format("{}+{}", encoding.shadow.data_cell_count, kParityCellCount);
  if (encoding.is_clean) return code;
  std::string copies =
      fmt::format("{} {}", encoding.copy_count, encoding.copy_count == 1 ? "copy" : "copies");
  return encoding.shadow == ShadowReference{} ? copies : fmt::format("{} and {}", copies, code);
}

}  // namespace ldfs
