#include "edge/auth/queue_ticket.h"

#include <fmt/compile.h>

#include "base/text.h"
#include "overload/admission/waiting_list.h"

namespace tidewave::edge {

std::string QueueTickets::write(std::string_view channel, const QueueTicket& ticket, WallTime now) const {
  const std::string claims =
      fmt::format(FMT_COMPILE("{:x}.{:x}.{:x}.{:x}.{:x}"), ticket.id, ticket.arrived.time_since_epoch() / 1us,
                  ticket.issue, ticket.account, (now + overload::kTicketLifetime).time_since_epoch() / 1s);
  return claims + signer_.sign(channel, claims);
}

std::optional<QueueTicket> QueueTickets::read(std::string_view channel, std::string_view text,
                                              WallTime now) const {
  if (text.size() <= Signer::kSignatureSize) return std::nullopt;
  std::string_view claims = text.substr(0, text.size() - Signer::kSignatureSize);
  if (!signer_.verifies(channel, claims, text.substr(claims.size()))) return std::nullopt;
  const auto next = [&] { return parse_number<std::uint64_t>(take_until(claims, '.'), 16).value_or(0); };
  const QueueTicket ticket{next(), WallTime(std::chrono::microseconds(next())),
                           static_cast<std::uint32_t>(next()), next()};
  const bool lasts = now.time_since_epoch() / 1s < static_cast<std::int64_t>(next());
  return lasts ? std::optional(ticket) : std::nullopt;
}

}  // namespace tidewave::edge
