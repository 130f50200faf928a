#include "packager/oracle.h"

namespace tidewave::packager {
namespace {

void judge_refusals(Trial& trial) {
  if (!trial.events.empty()) trial.findings.add(kWrong, "listed", 0s, "an event began");
  for (std::size_t index = 0; index < trial.replies.size(); ++index) {
    const Upload& upload = *trial.broadcast.requests[index].upload;
    const Reply& reply = trial.replies[index];
    if (reply.status != 400 || reply.text.find("number each start") == std::string::npos)
      trial.findings.add(kUntrue, "never-refused", reply.at, "{} got {}", upload.path, reply.status);
  }
}

}  // namespace

void judge(Trial& trial) {
  Findings& findings = trial.findings;
  findings.broken_clause = broken_clause(trial.broadcast);
  if (findings.examples.contains("wrong:threw")) return;
  for (const std::string& failure : trial.failures) findings.add(kWrong, "failed", kNever, "{}", failure);
  if (trial.broadcast.plan.naming == Naming::kReusedNames) return judge_refusals(trial);
  const Evidence evidence(trial);
  judge_listings(trial, evidence, findings);
  judge_replies(trial, evidence, findings);
  judge_losses(trial, evidence, findings);
  judge_ends(trial, findings);
}

Findings findings_of(const Plan& plan, Duration look_every) {
  Broadcast broadcast(plan);
  generate(broadcast);
  Trial trial(broadcast, look_every);
  judge(trial);
  return trial.findings;
}

std::vector<Plan> plans_for(Naming naming, std::string_view setting, std::uint64_t seed) {
  const Plan plan(seed, naming, setting_named(setting));
  if (naming != Naming::kReusedNames && naming != Naming::kFixedNumber) return {plan};
  std::vector<Plan> plans;
  if (naming == Naming::kFixedNumber) plans.push_back(plan);
  for (const Naming other : {Naming::kReusedNames, Naming::kNewNames, Naming::kNumbered}) {
    // A new number has no playlists to read back.
    if (other == Naming::kNumbered && plan.has(kReadBack)) continue;
    plans.emplace_back(plan).naming = other;
  }
  return plans;
}

}  // namespace tidewave::packager
