#include "ingest/gateway/monitor.h"

#include <array>

#include "base/log.h"
#include "ingest/ledger/notes.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

const metrics::CounterDef kRefused{
    "tidewave_origin_uploads_refused_total",
    "Uploads refused, by `reason`: unauthorized, bad_request, bad_playlist, "
    "bad_digest, too_large, over_limit, "
    "taken_down, diverged, late, incomplete, unavailable, ended, unidentified or closed."};
const metrics::CounterDef kStored{"tidewave_origin_uploads_total",
                                  "Segments, init segments and keys that this origin took and stored twice."};
const metrics::CounterDef kStoredBytes{"tidewave_origin_upload_bytes_total", "The bytes of those uploads."};
const metrics::CounterDef kAbandoned{
    "tidewave_origin_uploads_abandoned_total",
    "Uploads that this origin stopped retrying, as no second origin answered."};
const metrics::GaugeDef kBuffered{"tidewave_origin_upload_buffer_bytes",
                                  "Uploads that are not yet on two origins."};
const metrics::HistogramDef kReplyTime{"tidewave_origin_upload_seconds",
                                       "Time from the last byte of an upload to its reply."};
const metrics::CounterDef kStreamChanges{
    "tidewave_origin_stream_changes_total",
    "What this origin decided about packagers' streams, by `kind`: "
    "began, restarted, switched, ended; stood_in, gap and "
    "left_out for segments that never came; torn for those that closed "
    "with only some of their parts; long_sample for those with a hole within one sample; "
    "other_clock for those whose timestamps are too far behind the other renditions'; failed."};

constexpr Duration kTroubleMemory = 30s;

struct Reply {
  std::string_view label;
  int status;
  std::string_view headers;
};

// In the order of Refusal::Reason.
constexpr std::array<Reply, 14> kReplies = {{
    {"unauthorized", 401, "WWW-Authenticate: Basic realm=\"tidewave\"\r\n"},
    {"bad_request", 400},
    {"bad_playlist", 400},
    {"bad_digest", 400},
    {"too_large", 413},
    {"over_limit", 403},
    {"taken_down", 403},
    {"diverged", 409},
    {"late", 409},
    {"incomplete", 412},
    {"unavailable", 503, "Retry-After: 1\r\n"},
    {"ended", 409},
    {"unidentified", 400},
    {"closed", 409},
}};

struct Wording {
  std::string_view label;
  std::string_view message;
  bool is_trouble;
};

// In the order of Notice::Kind.
constexpr std::array<Wording, 11> kWordings = {{
    {"began", "an event began", false},
    {"restarted", "the packager restarted", false},
    {"ended", "the event ended", false},
    {"stood_in", "a segment never came, and another rendition stands in", true},
    {"gap", "a segment never came, and is listed as a gap", true},
    {"left_out", "a segment never came in any rendition, and is left out", true},
    {"failed", "the timeline refused a change", true},
    {"switched", "another source went on air", false},
    {"torn", "a segment was closed with only some of its parts", true},
    {"long_sample",
     "the encoder's input had a hole or a leap, and one sample holds all of it, which can freeze players. "
     "Run the encoder under `tidewave push`, which mends segments unless they are encrypted whole or sent in "
     "parts",
     true},
    {"other_clock",
     "a rendition's timestamps are over 30 s behind the others', so its segments are not listed. If this "
     "lasts, restart the encoder: ffmpeg does that to a stream that was missing for longer than "
     "-dts_delta_threshold",
     true},
}};

const Reply& reply_to(const Refusal& refusal) {
  return kReplies.at(static_cast<std::size_t>(refusal.reason));
}

}  // namespace

http::Response response_for(const Refusal& refusal) {
  return http::text_response(reply_to(refusal).status, refusal.message, reply_to(refusal).headers);
}

Monitor::Monitor(Scheduler& scheduler, metrics::Registry& metrics)
    : scheduler_(scheduler),
      metrics_(metrics),
      stored_(metrics.counter(kStored)),
      stored_bytes_(metrics.counter(kStoredBytes)),
      abandoned_(metrics.counter(kAbandoned)),
      buffered_(metrics.gauge(kBuffered)),
      reply_time_(metrics.histogram(kReplyTime)) {
  for (const Reply& reply : kReplies) metrics.counter(kRefused, {{"reason", std::string(reply.label)}});
  for (const Wording& wording : kWordings)
    metrics.counter(kStreamChanges, {{"kind", std::string(wording.label)}});
}

http::Response Monitor::refuse(const Location& where, const Refusal& refusal) {
  const std::string_view reason = reply_to(refusal).label;
  // Every playlist that lists a late file is refused for it.
  const Trouble* last = find_note(troubles_, std::pair(where.channel + '/' + where.path, reason));
  if (refusal.reason == Refusal::Reason::kLate) {
    if (last != nullptr && last->text == refusal.message && scheduler_.now() < last->last + kTroubleMemory)
      return response_for(refusal);
    troubles_[{where.channel + '/' + where.path, reason}] = {scheduler_.now(), {}, refusal.message, false};
  }
  metrics_.counter(kRefused, {{"reason", std::string(reason)}}).Increment();
  // Anybody can make up channels' names, so strangers share one allowance of memory and log lines.
  const bool trusted = refusal.reason != Refusal::Reason::kUnauthorized;
  // After an end no file is at fault, and all origins then report the same.
  const std::string text =
      refusal.reason == Refusal::Reason::kEnded
          ? fmt::format(
                "{}: an encoder still sends, but an operator or an end marker has ended this event. To "
                "go on air again, restart the encoder or use `tidewave allow`",
                where.channel)
          : fmt::format("{}/{} was refused: {}", where.channel, where.path, refusal.message);
  if (remember(trusted ? where.channel : "", reason, text)) {
    log::warn(
        "upload refused",
        {{"channel", where.channel}, {"path", where.path}, {"reason", reason}, {"detail", refusal.message}});
  }
  return response_for(refusal);
}

void Monitor::note_unreadable(std::string_view reason) {
  metrics_.counter(kRefused, {{"reason", "bad_request"}}).Increment();
  if (remember("", "unreadable", fmt::format("a request to the packagers' port was refused: {}", reason)))
    log::warn("upload refused", {{"reason", "bad_request"}, {"detail", reason}});
}

void Monitor::note_stored(std::size_t bytes) {
  stored_.Increment();
  stored_bytes_.Increment(static_cast<double>(bytes));
}

void Monitor::note_answered(Duration took) {
  reply_time_.Observe(to_seconds(took));
}

void Monitor::note_abandoned(const Location& where) {
  abandoned_.Increment();
  if (remember(where.channel, "abandoned",
               fmt::format("{}/{} could not be stored twice", where.channel, where.path))) {
    log::warn("upload abandoned", {{"channel", where.channel}, {"path", where.path}});
  }
}

void Monitor::note_buffered(std::size_t bytes) {
  buffered_.Set(static_cast<double>(bytes));
}

void Monitor::report(const Notice& notice) {
  const Wording& wording = kWordings.at(static_cast<std::size_t>(notice.kind));
  metrics_.counter(kStreamChanges, {{"kind", std::string(wording.label)}}).Increment();
  const log::Fields fields = {{"channel", notice.channel}, {"detail", notice.detail}};
  if (!wording.is_trouble) return log::info(wording.message, fields);
  if (remember(notice.channel, wording.label,
               fmt::format("{}: {} ({})", notice.channel, wording.message, notice.detail))) {
    log::warn(wording.message, fields);
  }
}

void Monitor::follow(const Ledger& ledger) {
  std::erase_if(troubles_, [&](const auto& trouble) {
    const auto& [channel, kind] = trouble.first;
    const ChannelNote* note = find_note(ledger.notes().tables().channels, channel);
    if (kind == reply_to({Refusal::Reason::kEnded}).label) {
      const auto is_free = [](const auto& run) { return run.second.bar == sequencer::Run::Bar::kNone; };
      return note != nullptr && note->is_live &&
             std::ranges::all_of(of_channel(ledger.notes().tables().sequencer_runs, channel), is_free);
    }
    return kind == reply_to({Refusal::Reason::kTakenDown}).label && (note == nullptr || !note->taken_down);
  });
}

void Monitor::add_problems(NodeStatus& status) const {
  for (const auto& [key, trouble] : troubles_) {
    if (!trouble.is_shown || scheduler_.now() > trouble.last + kTroubleMemory) continue;
    // These last until somebody changes the encoder.
    const bool is_critical = key.second == reply_to({Refusal::Reason::kUnidentified}).label ||
                             key.second == reply_to({Refusal::Reason::kClosed}).label;
    status.problems.push_back(
        {is_critical ? Problem::Severity::kCritical : Problem::Severity::kWarning, trouble.text});
  }
}

bool Monitor::remember(const std::string& channel, std::string_view kind, std::string text) {
  const Instant now = scheduler_.now();
  if (troubles_.size() >= kMostChannels) troubles_.clear();
  const auto [place, is_new] = troubles_.try_emplace({channel, kind});
  Trouble& trouble = place->second;
  const bool worth_logging = is_new || now >= trouble.logged + 1s;
  trouble = {now, worth_logging ? now : trouble.logged, std::move(text)};
  return worth_logging;
}

}  // namespace tidewave::ingest
