// Does every request get a reply, and is what it says true?
#include "packager/oracle.h"

namespace tidewave::packager {
namespace {

// From one origin to the next.
constexpr Duration kStoring = 3ms;

class ReplyJudge {
 public:
  ReplyJudge(const Broadcast& broadcast, const Evidence& evidence, Findings& findings, const Request& request,
             const Reply& reply)
      : broadcast_(broadcast),
        plan_(broadcast.plan),
        evidence_(evidence),
        findings_(findings),
        request_(request),
        upload_(*request.upload),
        reply_(reply) {}

  void judge() {
    if (reply_.status == 0) return add(kUntrue, "no-reply");
    if (reply_.text.starts_with("standby")) return;
    if (reply_.status / 100 == 2) {
      judge_acceptance();
    } else {
      judge_refusal();
    }
    // Renditions with delays or cuts of their own wait for each other.
    if (plan_.network.is_healthy() && plan_.has(kCrashes) && findings_.broken_clause == 0 && has_all_come() &&
        reply_.at > request_.came + 1s)
      add(kFlaw, "slow-reply");
  }

 private:
  void add(Harm harm, std::string_view kind, const Segment* about = nullptr) {
    findings_.add(harm, kind, std::max(request_.came, reply_.at), "{} at {:.3f} got {}{}", upload_.path,
                  to_seconds(request_.came), reply_.status,
                  about == nullptr ? "" : ", with " + about->label());
  }

  bool says(std::string_view words) const { return reply_.text.find(words) != std::string::npos; }

  bool has_all_come() const {
    return std::ranges::all_of(upload_.listed, [&](const Segment* segment) {
      return segment->is_owed &&
             (segment->gap || segment->run != upload_.run || evidence_.came_whole(*segment) != kNever);
    });
  }

  // 200: all are in the timeline. 202: those are whose files came before the playlist.
  void judge_acceptance() {
    for (const Segment* segment : upload_.listed) {
      if (segment->gap || segment->run != upload_.run || evidence_.bytes_published(*segment) <= reply_.at)
        continue;
      const Duration came =
          std::max({evidence_.came(*segment), evidence_.came(segment->init), evidence_.came(segment->key)});
      if (reply_.status == 200 || came + kStoring < request_.came)
        add(kUntrue, std::to_string(reply_.status), segment);
    }
  }

  void judge_refusal() {
    if (findings_.broken_clause == 0 && upload_.file != nullptr) add(kFlaw, "file-refused");
    if (findings_.broken_clause == 0 && plan_.network.is_healthy() && !plan_.has(kBackup) && has_all_come())
      add(kFlaw, "refused");
    if ((says("another encoder") || says("another stream") || says("segments differ")) &&
        findings_.broken_clause == 0)
      add(kUntrue, "rival");
    const auto is_others_marker = [&](const Request& other) {
      return other.upload->ended && other.upload->run != upload_.run && other.came <= reply_.at;
    };
    if (says("another run's end marker") && findings_.broken_clause == 0 &&
        std::ranges::none_of(broadcast_.requests, is_others_marker))
      add(kUntrue, "rival");
    if (says("an operator")) add(kUntrue, "operator");
    if (!says("too late")) return;
    const auto is_published = [&](const Segment* segment) { return evidence_.published(*segment) != kNever; };
    std::vector<const Segment*> meant = upload_.listed;
    std::erase_if(
        meant, [&](const Segment* segment) { return !reply_.text.starts_with(segment->file->path + ' '); });
    if (meant.empty()) meant = upload_.listed;
    if (!meant.empty() && std::ranges::all_of(meant, is_published)) add(kUntrue, "too-late", meant.back());
  }

  const Broadcast& broadcast_;
  const Plan& plan_;
  const Evidence& evidence_;
  Findings& findings_;
  const Request& request_;
  const Upload& upload_;
  const Reply& reply_;
};

}  // namespace

void judge_replies(const Trial& trial, const Evidence& evidence, Findings& findings) {
  const Broadcast& broadcast = trial.broadcast;
  for (std::size_t index = 0; index < broadcast.requests.size(); ++index)
    ReplyJudge(broadcast, evidence, findings, broadcast.requests[index], trial.replies[index]).judge();

  // What breaks the contract is listed rightly, or its sender is told.
  const int clause = findings.broken_clause;
  if ((clause != 1 && clause != 4) || !broadcast.plan.network.is_healthy() ||
      std::ranges::any_of(trial.replies, [](const Reply& reply) { return reply.status >= 400; }))
    return;
  for (const Segment& segment : broadcast.segments) {
    const Duration came = evidence.came_whole(segment);
    if (came != kNever && evidence.published(segment) == kNever)
      findings.add(kUntrue, "never-refused", came, "{}", segment.label());
  }
}

}  // namespace tidewave::packager
