// A newcomer's place in the queue. A refusal carries one as `Tidewave-Queue`, and the newcomer brings it back
// as `?queue=`. Any edge or router can check it alone.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/time.h"
#include "edge/auth/signer.h"

namespace tidewave::edge {

struct QueueTicket {
  // Also that of the session which it starts, so that no number of copies starts a second.
  std::uint64_t id = 0;
  WallTime arrived;
  std::uint32_t issue = 0;    // Rises when it was given a place that then turned out to be taken.
  std::uint64_t account = 0;  // Whom it is for. Zero: anybody.

  bool operator==(const QueueTicket&) const = default;
};

// A ticket is "<id>.<arrived>.<issue>.<account>.<expiry><signature>", in hex. The signature also covers the
// channel. Belongs to one thread.
class QueueTickets {
 public:
  explicit QueueTickets(std::span<const std::string> keys) : signer_(keys, "queue") {}

  std::string write(std::string_view channel, const QueueTicket& ticket, WallTime now) const;
  // None if it is forged, of another channel, or has expired.
  std::optional<QueueTicket> read(std::string_view channel, std::string_view text, WallTime now) const;

 private:
  Signer signer_;
};

}  // namespace tidewave::edge
