#include "packager/trace.h"

#include "packager/oracle.h"

namespace tidewave::packager {
namespace {

std::string text_of(const Request& request, const Reply& reply) {
  const Upload& upload = *request.upload;
  std::string text = fmt::format("o{} r{} {}", request.origin, upload.run->id, upload.path);
  if (upload.file != nullptr) text += " = " + upload.file->label;
  if (!upload.listed.empty()) {
    const Segment& last = *upload.listed.back();
    text += fmt::format(" {}..{} to {}#{}{} [{:.2f} {:.2f}]", upload.listed[0]->sequence, last.sequence,
                        last.breaks ? "|" : "", last.index, last.gap ? " GAP" : "", to_seconds(last.start),
                        to_seconds(last.end));
  }
  if (upload.ended) text += " END";
  if (request.came > request.opened + 300ms)
    text += fmt::format(" (opened {:.3f})", to_seconds(request.opened));
  if (request.came > request.sent + 300ms) text += fmt::format(" (sent {:.3f})", to_seconds(request.sent));
  if (!request.is_connected) text += " (closed)";
  if (upload.listed.empty() && reply.status == 200) return text;
  text += fmt::format(" -> {}", reply.status);
  if (reply.at > request.came + 100ms) text += fmt::format(" at {:.3f}", to_seconds(reply.at));
  return text + ' ' + reply.text.substr(0, std::min<std::size_t>(reply.text.find('\n'), 110));
}

std::string text_of(const Entry& entry) {
  if (entry.segment == nullptr) return fmt::format("gap({:.2f})", to_seconds(entry.length));
  return entry.segment->label() + (entry.is_own ? "" : " (stand-in)");
}

}  // namespace

std::string trace(const Trial& trial, Interval when) {
  const Broadcast& broadcast = trial.broadcast;
  std::multimap<Duration, std::string> lines;
  for (std::size_t index = 0; index < broadcast.requests.size(); ++index)
    lines.emplace(broadcast.requests[index].came, text_of(broadcast.requests[index], trial.replies[index]));
  for (const Order& order : broadcast.orders) lines.emplace(order.at, order.name + ' ' + order.argument);
  for (const Interval& outage : broadcast.outages)
    lines.emplace(outage.from, fmt::format("outage until {:.3f}", to_seconds(outage.to)));
  for (const auto& [id, event] : trial.events) {
    for (std::size_t track = 0; track < event.tracks.size(); ++track) {
      for (const Entry& entry : event.tracks[track].listing) {
        lines.emplace(
            entry.added,
            fmt::format("    => event {} track {} number {} period {} at {:.2f} family {}{}: {}", id, track,
                        entry.number, entry.period, to_seconds(entry.placement.start), entry.placement.family,
                        entry.placement.doubted ? "?" : "", text_of(entry)));
      }
    }
    if (const auto ended = event.ended) lines.emplace(*ended, fmt::format("    => event {} ends", id));
  }
  std::string text = broadcast.plan.text() + '\n';
  for (const Run& run : broadcast.runs) {
    text += fmt::format("r{} {} lives {:.3f} to {:.3f}, media from {:.3f}{}\n", run.id,
                        run.intrudes ? "intruder" : run.source, to_seconds(run.birth), to_seconds(run.death),
                        to_seconds(run.start), run.ends ? ", ends" : "");
  }
  for (const auto& [at, line] : lines)
    text += when.has(at) ? fmt::format("{:7.3f} {}\n", to_seconds(at), line) : "";
  text += trial.findings.text();
  if (trial.findings.broken_clause != 0)
    text += fmt::format("The encoder broke clause {}.\n", trial.findings.broken_clause);
  return text;
}

std::string explain(Plan plan, const std::string& kind, Duration before) {
  const int clause = findings_of(plan).broken_clause;
  for (std::size_t feature = kFeatureCount; feature-- > 0;) {
    if (!plan.features[feature]) continue;
    plan.features.reset(feature);
    const Findings findings = findings_of(plan);
    plan.features[feature] = !findings.examples.contains(kind) ||
                             (findings.broken_clause != clause && findings.broken_clause != 0);
  }
  Broadcast broadcast(plan);
  generate(broadcast);
  Trial trial(broadcast);
  judge(trial);
  const Duration at = trial.findings.examples.at(kind).at;
  // A loss is dated by the segment's arrival, and is decided later.
  return trace(trial, {at == kNever ? 0s : at - before, at + (kind.starts_with("lost") ? 5s : 1s)});
}

}  // namespace tidewave::packager
