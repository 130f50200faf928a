#include "packager/oracle.h"

namespace tidewave::packager {

void judge(Trial& trial) {
  Findings& findings = trial.findings;
  findings.broken_clause = broken_clause(trial.broadcast);
  if (findings.examples.contains("wrong:threw")) return;
  for (const std::string& failure : trial.failures) findings.add(kWrong, "failed", kNever, "{}", failure);
  const Evidence evidence(trial);
  judge_listings(trial, evidence, findings);
  judge_replies(trial, evidence, findings);
  judge_losses(trial, evidence, findings);
  judge_ends(trial, findings);
}

Findings findings_of(const Plan& plan) {
  Broadcast broadcast(plan);
  generate(broadcast);
  Trial trial(broadcast);
  judge(trial);
  return trial.findings;
}

}  // namespace tidewave::packager
