#pragma once

namespace ldfs {

// Lets a stream revoke the borrowed bytes that it has sent by page reference. The byte that follows
// them is sent as a reference to the guard's page, whose destructor changes it. A device or a local
// peer that reads the borrowed bytes after that also reads the wrong byte, and the frame fails its
// checksum. The payload's own CRC32C does not suffice: it is equal for all contents of a buffer
// whose records end with their CRC32C.
class SendGuard {
 public:
  SendGuard() = default;
  SendGuard(const SendGuard&) = delete;
  SendGuard& operator=(const SendGuard&) = delete;
  ~SendGuard();

  // Returns false without memory.
  bool allocate_page();
  // Returns the address of a byte with `value`. Requires allocate_page().
  char* get_byte(char value) const { return page_ + static_cast<unsigned char>(value); }

  // Whether the stream's last byte was borrowed, so that the next other one must be the guard's.
  bool is_pending() const { return is_pending_; }
  void set_pending(bool is_pending) { is_pending_ = is_pending; }

 private:
  char* page_ = nullptr;
  bool is_pending_ = false;
};

}  // namespace ldfs
