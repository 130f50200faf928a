// Judges a trial by the truth. It shares no rule with ingest, and excuses nothing: whether a finding could
// have been avoided is for the reader to say, with Findings::broken_clause.
#pragma once

#include "packager/evidence.h"

namespace tidewave::packager {

// Adds to the trial's findings.
void judge(Trial& trial);
Findings findings_of(const Plan& plan, Duration look_every = kLookEvery);

// The parts of judge().
void judge_listings(const Trial& trial, const Evidence& evidence, Findings& findings);
void judge_replies(const Trial& trial, const Evidence& evidence, Findings& findings);
void judge_losses(const Trial& trial, const Evidence& evidence, Findings& findings);
void judge_ends(const Trial& trial, Findings& findings);

// That broadcast. If it does not tell its starts apart, also in each form that does, and with no number.
std::vector<Plan> plans_for(Naming naming, std::string_view setting, std::uint64_t seed);

}  // namespace tidewave::packager
