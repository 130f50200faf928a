#include "ingest/access/restriction_orders.h"

#include <fmt/format.h>

#include "base/text.h"
#include "timeline/names.h"

namespace tidewave::ingest {

void outlast_sessions(timeline::Revoke& revoke, std::string_view channel) {
  auto& keys = revoke.outlasting[std::string(channel)];
  for (const auto& [key, duration] : revoke.durations) keys.push_back(key);
}

bool is_restriction_order(const Command& command) {
  return command.name == "revoke" || command.name == "blackout";
}

Result<IngestRequest> restriction_fact(const Command& command) {
  auto arguments = command.arguments;
  const std::string& channel = arguments["channel"];
  if (!timeline::is_channel_name(channel)) return fail("\"{}\" is no channel's name", channel);
  if (command.name == "blackout") {
    timeline::SetBlackout blackout;
    std::string_view list = arguments["countries"];
    for (std::string_view code; !(code = take_list_item(list)).empty();)
      blackout.countries.emplace_back(code);
    return timeline::check_countries(blackout.countries).map([&] {
      return IngestRequest{channel, timeline::Restrict{blackout}};
    });
  }

  const std::string& subject = arguments["subject"];
  const std::string& session = arguments["session"];
  if (subject.empty() == session.empty()) return fail("name either a subject or a session");
  const auto seconds = parse_number<std::uint32_t>(arguments["seconds"]);
  if (!seconds) return fail("a revocation lasts a whole number of seconds");
  auto keys = session.empty() ? std::vector{timeline::subject_key(channel, subject)}
                              : timeline::session_keys(channel, session);
  // The data folders of 0.3.0 have revocations by id under this key.
  if (const auto id = parse_number<std::uint64_t>(session, 16); id && *seconds == 0)
    keys.push_back(timeline::session_key(channel, *id));
  if (*seconds == 0) return IngestRequest{channel, timeline::Restrict{timeline::LiftRevocation{keys}}};
  timeline::Revoke revoke;
  for (const timeline::RevocationKey key : keys) revoke.durations[key] = std::chrono::seconds(*seconds);
  if (arguments["outlast"] == "true") outlast_sessions(revoke, channel);
  return IngestRequest{channel, timeline::Restrict{revoke}};
}

void add_restrictions(const timeline::State& state, NodeStatus& status) {
  constexpr std::size_t kMost = timeline::Restrictions::kMostRevocations;
  const std::size_t revocations = state.restrictions().count_revocations(state.clock());
  status.figures["revocations_max"] = static_cast<double>(revocations);
  if (revocations > kMost / 4 * 3) {
    status.problems.push_back(
        {Problem::Severity::kWarning,
         fmt::format("the list of revocations is nearly full: it has room for {}", kMost)});
  }
  for (const auto& [channel, countries] : state.restrictions().blackouts) {
    status.problems.push_back({Problem::Severity::kNotice,
                               fmt::format("{} is blacked out in {}", channel, fmt::join(countries, ", "))});
  }
}

}  // namespace tidewave::ingest
