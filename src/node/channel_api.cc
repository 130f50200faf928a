#include "node/channel_api.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/text.h"
#include "config/setting_levels.h"
#include "config/stored_settings.h"
#include "ingest/ledger/case_variants.h"
#include "ingest/ledger/notes.h"

namespace tidewave::node {
namespace {

using http::Method;

constexpr std::string_view kChannelsPath = "/channels";
constexpr std::string_view kOpenApiPath = "/openapi.json";
constexpr Duration kBetweenRounds = 100ms;
constexpr std::size_t kMostWaitingRequests = 256;
constexpr const char* kMayLackKey = "this origin does not know that key, but is not up to date";

// What follows "/channels/". None for any other path.
std::optional<std::string_view> channel_named_in(const http::Request& request) {
  std::string_view path = request.path();
  const bool is_ours = take_prefix(path, kChannelsPath) && (path.empty() || take_prefix(path, "/"));
  return is_ours ? std::optional(path) : std::nullopt;
}

bool only_reads(Method method) {
  return method == Method::kGet || method == Method::kHead;
}

http::Response json_response(int status, std::string body, std::string_view headers = {}) {
  return {status,
          Bytes(fmt::format("Content-Type: application/json\r\nCache-Control: no-store\r\n{}", headers)),
          Bytes(std::move(body))};
}

http::Response json_error(int status, std::string_view message, std::string_view headers = {}) {
  const nlohmann::json body{{"error", message}};
  return json_response(status, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n",
                       headers);
}

http::Response refusal_of_api_key() {
  return json_error(401, "this needs the key whose checksum is `api_key_sha256`, under [origin]",
                    "WWW-Authenticate: Bearer\r\n");
}

config::Values table_in_file(const config::Cluster& cluster, const std::string& channel) {
  const auto found = cluster.channels.find(channel);
  return found == cluster.channels.end() ? config::Values() : found->second;
}

}  // namespace

// A client gives up after a 401, and its key may be in settings that this origin has yet to hear of.
bool ChannelApi::may_lack_keys(const http::Request& head) const {
  const bool follows_rules = key_ || origin_.state().membership()->editions.last;
  return follows_rules && !head.header("Authorization").empty() && (!origin_.ready() || awaits_settings_());
}

std::optional<http::Response> ChannelApi::screen(const http::Request& head) {
  const auto channel = channel_named_in(head);
  if (!channel) {
    auto refusal = others_.screen(head);
    if (refusal && refusal->status == 401 && may_lack_keys(head))
      return http::text_response(503, kMayLackKey, "Retry-After: 1\r\n");
    return refusal;
  }
  if (!key_ || !key_->accepts(head))
    return may_lack_keys(head) ? json_error(503, kMayLackKey, "Retry-After: 1\r\n") : refusal_of_api_key();
  if (!channel->empty() && !config::is_plain_name(*channel))
    return json_error(404, "a channel's name is 1 to 64 letters, digits, dots, dashes or underscores");
  if (parse_number<std::size_t>(head.header("Content-Length")).value_or(head.body.size()) >
      largest_body(head))
    return json_error(413, fmt::format("a body may have {} bytes", largest_body(head)));
  if (only_reads(head.method)) return std::nullopt;
  if (channel->empty())
    return json_error(405, "to store settings, PUT them to /channels/<channel>", "Allow: GET, HEAD\r\n");
  if (head.method == Method::kPut || head.method == Method::kPatch || head.method == Method::kDelete)
    return std::nullopt;
  return json_error(405, "use GET, PUT, PATCH or DELETE", "Allow: GET, HEAD, PUT, PATCH, DELETE\r\n");
}

std::size_t ChannelApi::largest_body(const http::Request& head) const {
  return channel_named_in(head) ? timeline::StoredSettings::kLargestJson : others_.largest_body(head);
}

std::unique_ptr<http::BodyWatcher> ChannelApi::watch_body(const http::Request& head) {
  return channel_named_in(head) ? nullptr : others_.watch_body(head);
}

void ChannelApi::handle(const http::Request& request, http::Responder responder) {
  if (request.path() == kOpenApiPath && only_reads(request.method)) {
    static const http::Response kDescription = json_response(200, config::openapi_text());
    return responder.send(kDescription);
  }
  const auto channel = channel_named_in(request);
  if (!channel) return others_.handle(request, std::move(responder));
  if (auto refusal = screen(request)) return responder.send(*std::move(refusal));
  if (waiting_.size() >= kMostWaitingRequests) {
    return responder.send(json_error(
        429, fmt::format("{} requests are waiting already", kMostWaitingRequests), "Retry-After: 1\r\n"));
  }
  responder.favour_connection();
  waiting_.push_back(
      {request.method, std::string(*channel), request.method == Method::kDelete ? Bytes("{}") : request.body,
       std::string(request.header("If-Match")), std::string(bearer_token(request)), std::move(responder)});
  schedule_round();
}

void ChannelApi::schedule_round() {
  if (!round_ && !waiting_.empty()) round_ = loop_.after(kBetweenRounds, [this] { begin_round(); });
}

void ChannelApi::begin_round() {
  origin_.commit(
      std::nullopt, [this, count = waiting_.size()](const Result<ingest::IngestResult>& caught_up) {
        std::vector<Waiting> all = std::exchange(waiting_, {});
        for (std::size_t nth = 0; nth < all.size(); ++nth) {
          Waiting& request = all[nth];
          if (nth < count && !caught_up) {
            request.responder.send(json_error(503, caught_up.error().message, "Retry-After: 1\r\n"));
          } else if (nth < count && !changing_.contains(request.channel)) {
            serve(request);
          } else {
            waiting_.push_back(std::move(request));
          }
        }
        round_.reset();
        schedule_round();
      });
}

void ChannelApi::serve(const Waiting& request) {
  // Its sender may have made a later change since, at another origin.
  if (request.responder.client_gone()) return;
  if (!key_ || !key_->accepts(request.key)) return request.responder.send(refusal_of_api_key());
  const timeline::StoredSettings& stored = origin_.state().stored_settings();
  if (request.channel.empty()) {
    auto all = nlohmann::json::object();
    for (const auto& [name, channel] : stored.channels)
      all[name] = config::values_json(config::stored_values(stored, name));
    return request.responder.send(json_response(200, all.dump(2) + "\n"));
  }
  if (only_reads(request.method)) return request.responder.send(describe(request.channel));
  const auto wanted = wanted_by(request);
  if (!wanted) return request.responder.send(wanted.error());
  store(request, *wanted);
}

tl::expected<config::Values, http::Response> ChannelApi::wanted_by(const Waiting& request) const {
  const auto refuse = [](int status, std::string_view why) {
    return tl::unexpected(json_error(status, why));
  };
  const std::string tag = tag_of(request.channel);
  if (!request.if_match.empty() && request.if_match != "*" && request.if_match.find(tag) == std::string::npos)
    return refuse(412, fmt::format("If-Match does not have the channel's ETag, which is {} now", tag));

  const config::Values before = config::stored_values(origin_.state().stored_settings(), request.channel);
  const auto wanted =
      config::patched(request.method == Method::kPatch ? before : config::Values(), request.body.view());
  if (!wanted) return refuse(400, wanted.error().message);
  if (const auto valid = check_stored_values(cluster_, request.channel, *wanted); !valid)
    return refuse(400, valid.error().message);
  const timeline::State& state = origin_.state();
  if (const auto known = config::check_channel_at_level(*wanted, state.level()); !known)
    return refuse(409, known.error().message);
  if (const auto spelt =
          ingest::check_case(request.channel, cluster_.channels, state.stored_settings().channels,
                             state.channels(), state.restrictions().blackouts);
      !spelt && !wanted->empty())
    return refuse(409, spelt.error().message);
  for (const auto& [name, value] : table_in_file(cluster_, request.channel)) {
    const auto given = wanted->find(name);
    if (given == wanted->end() || given->second == value) continue;
    // What the file has come to override must not stand in the way of a patch of something else.
    if (request.method == Method::kPatch && !config::patched({}, request.body.view())->contains(name))
      continue;
    return refuse(409, fmt::format("[channels.{}] in cluster.toml sets `{}`, and wins; remove it there first",
                                   request.channel, name));
  }
  return *wanted;
}

void ChannelApi::store(const Waiting& request, const config::Values& values) {
  const timeline::StoreSettings change{Bytes(values.empty() ? "" : config::values_json(values).dump()),
                                       version_of(request.channel)};
  ingest::IngestRequest fact{request.channel, change};
  // The empty name stands for all settings, also those that only a backup has.
  if (request.method != Method::kPatch) fact.settings_given.emplace_back();
  const auto named = nlohmann::json::parse(request.body.view(), nullptr, false);
  for (const auto& [name, value] : named.items()) fact.settings_given.push_back(name);
  const config::Values before = config::stored_values(origin_.state().stored_settings(), request.channel);
  for (const auto& [name, value] : before) {
    if (!values.contains(name)) fact.settings_given.push_back(name);
  }
  // A repeat is committed only for its date, as a backup may have other values. No request waits for it, so a
  // change may follow it in the same entry.
  const auto* stored = ingest::find_note(origin_.state().stored_settings().channels, request.channel);
  const bool is_repeat = change.json.view() == (stored == nullptr ? "" : stored->json.view());
  const auto unchanged = is_repeat ? std::optional(describe(request.channel)) : std::nullopt;
  if (!unchanged) changing_.insert(request.channel);
  origin_.commit(std::move(fact), [=, this](const Result<ingest::IngestResult>& verdict) {
    if (!unchanged) changing_.erase(request.channel);
    if (!verdict)
      return request.responder.send(json_error(503, verdict.error().message, "Retry-After: 1\r\n"));
    if (verdict->kind == ingest::IngestResult::Kind::kDone) {
      if (unchanged) return request.responder.send(*unchanged);
      log::info("stored a channel's settings",
                {{"channel", request.channel}, {"settings", change.json.view()}});
      return request.responder.send(describe(request.channel));
    }
    if (version_of(request.channel) == change.replaces)
      return request.responder.send(json_error(409, verdict->message));
    // Another origin's change came first.
    serve(request);
  });
}

std::uint64_t ChannelApi::version_of(const std::string& channel) const {
  return origin_.state().stored_settings().version_of(channel);
}

// A version is a position, which a restore may give to other settings.
std::string ChannelApi::tag_of(const std::string& channel) const {
  const auto* stored = ingest::find_note(origin_.state().stored_settings().channels, channel);
  if (stored == nullptr) return R"("0")";
  return fmt::format(R"("{}-{:016x}")", stored->version, Digest::of(stored->json.view()).prefix());
}

http::Response ChannelApi::describe(const std::string& channel) const {
  const config::Values stored = config::stored_values(origin_.state().stored_settings(), channel);
  const nlohmann::json body{{"stored", config::values_json(stored)},
                            {"file", config::values_json(table_in_file(cluster_, channel))},
                            {"effective", effective_json(cluster_, channel, stored)}};
  return json_response(200, body.dump(2) + "\n", fmt::format("ETag: {}\r\n", tag_of(channel)));
}

}  // namespace tidewave::node
