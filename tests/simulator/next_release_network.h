// Makes a simulated process behave like the next release.
#pragma once

#include "common/release.h"
#include "runtime/network.h"

namespace ldfs {

inline constexpr std::string_view kUnknownField = "\xff\xff\xff\xff unknown field";

// Returns a release with one more wire version and feature level than this build.
Release make_next_release();

// While `release` is the next one, each new stream appends an unknown field to every message that
// follows its handshake.
class NextReleaseNetwork final : public Network {
 public:
  NextReleaseNetwork(Network& network, const Release& release)
      : network_(network), release_(release) {}

  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptHandler on_accept) override;
  std::unique_ptr<Stream> connect(const std::string& address) override;

 private:
  std::unique_ptr<Stream> wrap_stream(std::unique_ptr<Stream> stream) const;

  Network& network_;
  const Release& release_;
};

}  // namespace ldfs
