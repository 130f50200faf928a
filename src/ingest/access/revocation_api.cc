#include "ingest/access/revocation_api.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "base/text.h"
#include "ingest/access/restriction_orders.h"
#include "ingest/gateway/publisher.h"
#include "ingest/ledger/case_variants.h"
#include "timeline/names.h"

namespace tidewave::ingest {
namespace {

constexpr std::string_view kRevocationsPath = "/revocations/";
constexpr Duration kRevocationPeriod = 100ms;
constexpr Duration kRevocationTriedFor = 10s;
constexpr std::size_t kMostNamesInRequest = 1000;
constexpr std::size_t kLongestRevokedName = 255;
constexpr std::size_t kLargestRevocationBody = 512 << 10;
// Of keys, and of requests. A batch that has reached it takes no further request.
constexpr std::size_t kFullRevocationBatch = 2000;

std::optional<std::string_view> channel_to_revoke_in(const http::Request& request) {
  std::string_view path = request.path();
  return take_prefix(path, kRevocationsPath) ? std::optional(path) : std::nullopt;
}

// As in an access token, a name may be a number.
Result<std::vector<std::string>> read_revoked_names(const nlohmann::json& list) {
  if (!list.is_null() && !list.is_array()) return fail(R"("subjects" and "sessions" must be lists)");
  std::vector<std::string> names;
  for (const nlohmann::json& item : list) {
    std::string& name = names.emplace_back(item.is_number() ? item.dump() : "");
    if (item.is_string()) name = item;
    if (name.empty() || name.size() > kLongestRevokedName)
      return fail("each name must be a text of 1 to {} bytes", kLongestRevokedName);
  }
  return names;
}

}  // namespace

const RevocationRules::Rule& RevocationRules::of(std::string_view channel) const {
  const auto found = channels.find(channel);
  return found == channels.end() ? defaults : found->second;
}

Result<timeline::Revoke> read_revocations(std::string_view body, std::string_view channel, Duration usual) {
  nlohmann::json request = nlohmann::json::parse(body, nullptr, false);
  if (!request.is_object())
    return fail(R"(the body must be JSON like {{"subjects": ["a"], "sessions": ["b"]}})");
  const auto subjects = read_revoked_names(request["subjects"]);
  const auto sessions = read_revoked_names(request["sessions"]);
  const nlohmann::json& seconds = request["seconds"];
  if (request.size() > 3) return fail(R"(the only members are "subjects", "sessions" and "seconds")");
  if (!subjects || !sessions) return fail(subjects ? sessions.error() : subjects.error());
  if (const std::size_t count = subjects->size() + sessions->size();
      count == 0 || count > kMostNamesInRequest)
    return fail("a request must have 1 to {} names", kMostNamesInRequest);
  constexpr std::int64_t kMostSeconds = timeline::Restrictions::kLongestRevocation / 1s;
  if (!seconds.is_null() && (!seconds.is_number_integer() || seconds < 1 || seconds > kMostSeconds))
    return fail(R"("seconds" must be a whole number from 1 to {})", kMostSeconds);

  const Duration duration = seconds.is_null() ? usual : std::chrono::seconds(seconds.get<std::int64_t>());
  timeline::Revoke revoke;
  for (const std::string& subject : *subjects)
    revoke.durations[timeline::subject_key(channel, subject)] = duration;
  for (const std::string& session : *sessions) {
    for (const timeline::RevocationKey key : timeline::session_keys(channel, session))
      revoke.durations[key] = duration;
  }
  if (seconds.is_null()) outlast_sessions(revoke, channel);
  return revoke;
}

std::optional<http::Response> RevocationApi::refusal_of_key(std::string_view channel,
                                                            std::string_view key) const {
  if (const auto& wanted = rules_.of(channel).key; wanted && !key.empty() && wanted->accepts(key))
    return std::nullopt;
  return http::text_response(401, "this needs the key whose checksum is the channel's revoke_key_sha256",
                             "WWW-Authenticate: Bearer\r\n");
}

std::optional<http::Response> RevocationApi::screen(const http::Request& head) {
  const auto channel = channel_to_revoke_in(head);
  if (!channel) return others_.screen(head);
  if (!timeline::is_channel_name(*channel))
    return http::text_response(404, "the path is /revocations/<channel>");
  if (auto refusal = refusal_of_key(*channel, bearer_token(head))) return refusal;
  if (const Result<> spelt = check_case_in(publisher_.ledger(), rules_.channels, std::string(*channel));
      !spelt)
    return http::text_response(404, spelt.error().message);
  if (head.method != http::Method::kPost) return http::text_response(405, "use POST", "Allow: POST\r\n");
  return std::nullopt;
}

std::unique_ptr<http::BodyWatcher> RevocationApi::watch_body(const http::Request& head) {
  return channel_to_revoke_in(head) ? nullptr : others_.watch_body(head);
}

std::size_t RevocationApi::largest_body(const http::Request& head) const {
  return channel_to_revoke_in(head) ? kLargestRevocationBody : others_.largest_body(head);
}

void RevocationApi::handle(const http::Request& request, http::Responder responder) {
  const auto channel = channel_to_revoke_in(request);
  if (!channel) return others_.handle(request, std::move(responder));
  if (auto refusal = screen(request)) return responder.send(*std::move(refusal));
  if (std::max(keys_waiting_, waiting_.size()) >= kFullRevocationBatch)
    return responder.send(http::text_response(429, "revocations come too fast", "Retry-After: 1\r\n"));
  Waiting one{std::string(*channel), std::string(bearer_token(request)), request.body, std::move(responder),
              loop_.now()};
  const auto read = read_or_refuse(one);
  if (!read) return;
  keys_waiting_ += read->durations.size();
  if (waiting_.empty()) {
    timer_ = loop_.after(kRevocationPeriod, [this] {
      keys_waiting_ = 0;
      submit(std::exchange(waiting_, {}));
    });
  }
  waiting_.push_back(std::move(one));
}

std::optional<timeline::Revoke> RevocationApi::read_or_refuse(const Waiting& request) const {
  if (auto refusal = refusal_of_key(request.channel, request.key)) {
    request.responder.send(*std::move(refusal));
    return std::nullopt;
  }
  auto read = read_revocations(request.body.view(), request.channel,
                               rules_.of(request.channel).session_lifetime + kRevocationMargin);
  if (read) return *std::move(read);
  request.responder.send(http::text_response(400, read.error().message));
  return std::nullopt;
}

void RevocationApi::submit(const Batch& requests) {
  timeline::Revoke all;
  SettingsVersions versions;
  Batch taken;
  for (const Waiting& request : requests) {
    const auto read = read_or_refuse(request);
    if (!read) continue;
    for (const auto& [key, duration] : read->durations)
      all.durations[key] = std::max(all.durations[key], duration);
    for (const auto& [name, keys] : read->outlasting)
      std::ranges::copy(keys, std::back_inserter(all.outlasting[name]));
    versions[request.channel] = publisher_.ledger().state().stored_settings().version_of(request.channel);
    taken.push_back(request);
  }
  if (taken.empty()) return;
  const IngestRequest fact{.what = timeline::Restrict{std::move(all)}, .settings_versions = versions};
  publisher_.submit(fact, [this, versions, taken = std::move(taken)](const Result<IngestResult>& verdict) {
    http::Response response = http::text_response(200, "revoked");
    if (!verdict) {
      response = http::text_response(503, verdict.error().message, "Retry-After: 1\r\n");
    } else if (verdict->kind != IngestResult::Kind::kDone) {
      if (verdict->kind == IngestResult::Kind::kUndecided ||
          !are_current(versions, publisher_.ledger().state().stored_settings()))
        return submit_again(taken, versions);
      response = http::text_response(409, verdict->message);
    }
    for (const Waiting& request : taken) request.responder.send(response);
  });
}

// A channel whose settings have changed goes alone, as they may change again.
void RevocationApi::submit_again(const Batch& requests, const SettingsVersions& versions) {
  const timeline::StoredSettings& stored = publisher_.ledger().state().stored_settings();
  std::map<std::string, Batch> batches;
  for (const Waiting& request : requests) {
    if (versions.at(request.channel) == stored.version_of(request.channel)) {
      batches[""].push_back(request);
    } else if (loop_.now() < request.arrived + kRevocationTriedFor) {
      batches[request.channel].push_back(request);
    } else {
      request.responder.send(
          http::text_response(503, "the channel's settings changed meanwhile", "Retry-After: 1\r\n"));
    }
  }
  for (const auto& [channel, batch] : batches) submit(batch);
}

}  // namespace tidewave::ingest
