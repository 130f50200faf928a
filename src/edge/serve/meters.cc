#include "edge/serve/meters.h"

#include <algorithm>
#include <utility>

namespace tidewave::edge {
namespace {

const metrics::CounterDef kRequests{"tidewave_edge_requests_total", "Viewers' requests, by `resource`."};
const metrics::CounterDef kErrors{
    "tidewave_edge_error_replies_total",
    "Replies to viewers that were errors, by `status`. Refusals are among the 503s."};
const metrics::CounterDef kLookups{"tidewave_edge_segment_lookups_total",
                                   "Segment requests, by `result`: a hit, or a miss that waited for a fill."};
const metrics::CounterDef kWaits{
    "tidewave_edge_waits_total",
    "Requests that were held, by `reason`: gate (no playlist was safe to serve yet), next_segment (a "
    "blocking reload), fill, rationing (beyond its session's share), admission or link (a segment "
    "queued for a full link)."};
const metrics::HistogramDef kBarrierWait{"tidewave_edge_gate_wait_seconds",
                                         "How long requests were held until a playlist was safe to serve."};
const metrics::CounterDef kAdmitted{"tidewave_edge_admitted_total",
                                    "Sessions begun. The label `ladder` is always full."};
const metrics::CounterDef kRefused{
    "tidewave_edge_refused_total",
    "Newcomers refused at the master playlist, by the `limit` that was reached."};
const metrics::CounterDef kCdn{
    "tidewave_edge_cdn_total",
    "By `what`: pull (a request of another CDN) or session (one that began with its segments there)."};
const metrics::CounterDef kClientBuffers{
    "tidewave_edge_cmcd_reports_total",
    "Requests with CMCD, by the player's `buffer`: starved, under_2s, under_4s, ample or unknown."};

template <class... Texts>
constexpr std::array<std::string_view, sizeof...(Texts)> names(Texts... texts) {
  return {texts...};
}

constexpr auto kResourceNames =
    names("unknown", "master", "playlist", "segment", "steering", "watch_page", "asset", "standing", "ping");
constexpr auto kWaitNames = names("gate", "next_segment", "fill", "rationing", "admission", "link");
constexpr auto kErrorNames = names("400", "403", "404", "405", "416", "503", "other");

enum Buffer : std::uint8_t { kStarved, kUnder2s, kUnder4s, kAmple, kUnknown };
constexpr auto kBufferNames = names("starved", "under_2s", "under_4s", "ample", "unknown");

Buffer buffer_of(const ClientData& client) {
  if (client.starved) return kStarved;
  if (!client.buffer_ms) return kUnknown;
  if (*client.buffer_ms < 2000) return kUnder2s;
  return *client.buffer_ms < 4000 ? kUnder4s : kAmple;
}

}  // namespace

Meters::Meters(metrics::Registry& registry)
    : requests_(tallies(registry, kRequests, "resource", kResourceNames)),
      errors_(tallies(registry, kErrors, "status", kErrorNames)),
      lookups_(tallies(registry, kLookups, "result", names("hit", "miss"))),
      waits_(tallies(registry, kWaits, "reason", kWaitNames)),
      admitted_(tallies(registry, kAdmitted, "ladder", names("full"))),
      refused_(tallies(registry, kRefused, "limit", overload::kLimitNames)),
      cdn_(tallies(registry, kCdn, "what", names("pull", "session"))),
      client_buffers_(tallies(registry, kClientBuffers, "buffer", kBufferNames)),
      barrier_wait_(registry.histogram(kBarrierWait)) {}

Meters::Tallies Meters::tallies(metrics::Registry& registry, const metrics::CounterDef& def,
                                const std::string& label, std::span<const std::string_view> values) {
  Tallies made;
  for (const std::string_view value : values)
    made.push_back({&registry.counter(def, {{label, std::string(value)}})});
  return made;
}

void Meters::error(int status) {
  const auto* name = std::find(kErrorNames.begin(), kErrorNames.end() - 1, std::to_string(status));
  ++errors_[name - kErrorNames.begin()].count;
}

void Meters::client_data(const ClientData& client) {
  if (client.present) ++client_buffers_[buffer_of(client)].count;
}

void Meters::flush() {
  for (Tallies* family :
       {&requests_, &errors_, &lookups_, &waits_, &admitted_, &refused_, &cdn_, &client_buffers_}) {
    for (Tally& tally : *family) {
      if (tally.count != 0) tally.shared->Increment(static_cast<double>(std::exchange(tally.count, 0)));
    }
  }
}

void Meters::add_figures(metrics::Registry& registry, std::map<std::string, double>& figures) {
  figures["requests"] = registry.total(kRequests.name);
  figures["hits"] = registry.counter(kLookups, {{"result", "hit"}}).Value();
  figures["misses"] = registry.counter(kLookups, {{"result", "miss"}}).Value();
  figures["admitted"] = registry.total(kAdmitted.name);
  figures["refused"] = registry.total(kRefused.name);
}

}  // namespace tidewave::edge
