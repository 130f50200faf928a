#include "edge/auth/session_checker.h"

#include <utility>

#include "edge/auth/networks.h"

namespace tidewave::edge {
namespace {

constexpr Duration kGenerationSpan = 15s;
constexpr std::size_t kLargestGeneration = 50'000;

}  // namespace

std::optional<timeline::RevocationKey> account_of(std::string_view channel, std::string_view subject) {
  return subject.empty() ? std::nullopt : std::optional(timeline::subject_key(channel, subject));
}

std::uint32_t audience_mark(std::string_view audience) {
  return XXH32(audience.data(), audience.size(), 0);
}

void SessionChecker::reconfigure(const std::shared_ptr<const Configuration>& configuration) {
  if (configuration->keys != configuration_->keys) {
    *this = SessionChecker(configuration);
    return;
  }
  const auto before = std::exchange(configuration_, configuration);
  access_tokens_ = AccessTokens(configuration);
  if (before->channels == configuration->channels &&
      before->channel_defaults == configuration->channel_defaults)
    return;
  const auto has_new_rules = [&](const auto& known) {
    return before->channel(known.second->channel) != configuration->channel(known.second->channel);
  };
  erase_if(recent_, has_new_rules);
  erase_if(older_, has_new_rules);
}

Result<CheckedSession> SessionChecker::check(std::string_view channel, std::string_view token) {
  if (!SessionTokens::has_encrypted_part(token)) return verify(channel, token);
  if (const auto known = recent_.find(token); known != recent_.end() && known->second->channel == channel)
    return known->second->checked;

  std::unique_ptr<Known> known;
  if (const auto old = older_.find(token); old != older_.end() && old->second->channel == channel) {
    known = std::move(old->second);
    older_.erase(old);
  } else {
    Result<CheckedSession> checked = verify(channel, token);
    if (!checked) return checked;
    known = std::make_unique<Known>(Known{std::string(channel), *std::move(checked)});
  }
  if (recent_.size() >= kLargestGeneration) older_ = std::exchange(recent_, {});
  return (recent_[std::string(token)] = std::move(known))->checked;
}

Result<CheckedSession> SessionChecker::verify(std::string_view channel, std::string_view token) const {
  std::optional<Session> read = tokens_.read(channel, token);
  if (!read) return fail("this is not a session of this channel: start from master.m3u8");
  CheckedSession checked{*std::move(read)};
  Session& session = checked.session;
  const std::string proof = std::exchange(session.access_token, {});
  const ChannelSettings& settings = configuration_->channel(channel);
  // A revocation lasts for the lifetime in force, so a session that began under a longer one must not.
  const auto lifetime = std::chrono::ceil<std::chrono::seconds>(settings.session_lifetime);
  if (session.lifetime > lifetime) session.expiry.time -= session.lifetime - lifetime;
  if (settings.require_entry && !session.has_access)
    return fail("this channel needs an access token, and the session began without one");
  if (settings.require_entry && session.audience &&
      session.audience != audience_mark(settings.entry_audience))
    return fail("the session began with an access token for another audience: start from master.m3u8");

  // Where a shared secret makes access tokens, whoever has an edge has that too.
  if (settings.require_entry && (!proof.empty() || !access_tokens_.takes_shared_secret(channel))) {
    Result<AccessClaims> claims = access_tokens_.check(proof, channel, std::nullopt);
    if (!claims || (!claims->sid.empty() && timeline::session_id_of_sid(claims->sid) != session.id))
      return fail("the session did not begin with an access token that counts now: start from master.m3u8");
    if (claims->ip) session.network = network_of(*claims->ip, session.id);
    session.subject = std::move(claims->subject);
    checked.latest_end = claims->expires + settings.session_lifetime;
  }
  checked.account = account_of(channel, session.subject);
  return checked;
}

void SessionChecker::tick(Instant now) {
  if (now - turned_at_ < kGenerationSpan) return;
  turned_at_ = now;
  older_ = std::exchange(recent_, {});
}

}  // namespace tidewave::edge
