#include "fuse/connection.h"

#include <linux/fuse.h>
#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <tuple>

namespace ldfs {

bool is_connection_aborted(int device) {
  pollfd entry{.fd = device};
  return TEMP_FAILURE_RETRY(poll(&entry, 1, /*timeout=*/0)) != 0;
}

int get_reply_errno(const Status& status) {
  constexpr int kMaxErrorNumber = 511;  // The kernel's own numbers follow.
  const int error_number = get_errno(status);
  return error_number == ENOSYS || error_number < 0 || error_number > kMaxErrorNumber
             ? EIO
             : error_number;
}

void reject_request(int device, std::string_view request, int error_number) {
  fuse_in_header header{};
  request.copy(reinterpret_cast<char*>(&header), sizeof(header));
  const fuse_out_header reply{sizeof(reply), -error_number, header.unique};
  std::ignore = write(device, &reply, sizeof(reply));  // It fails if the request takes no reply.
}

}  // namespace ldfs
