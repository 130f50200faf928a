#include "node/join/edition_desk.h"

#include "base/codec.h"
#include "base/text.h"
#include "config/editions.h"
#include "config/judge.h"

namespace tidewave::node {

void EditionDesk::command(const Command& command, Done done) {
  const auto argument = [&](const char* name) {
    const auto found = command.arguments.find(name);
    return found == command.arguments.end() ? std::string() : found->second;
  };
  if (command.name == "read-editions") return read(std::move(done));
  const bool reinstates = command.arguments.contains("reinstates");
  if (command.name == "judge-file")
    return judge(argument("file"), argument("keys"), reinstates, std::move(done));
  if (command.name != "put-edition") return origin_.command(command, std::move(done));
  auto change = codec::decode<timeline::PutEdition>(from_base64(argument("change")).value_or(""));
  if (!change) return done(fail(change.error()));
  put(*std::move(change), reinstates, std::move(done));
}

// Before the first edition, this origin's own cluster.toml stands as the previous one.
void EditionDesk::read(Done done) {
  origin_.commit(std::nullopt, [this, done = std::move(done)](const Result<ingest::IngestResult>& verdict) {
    if (!verdict) return done(fail(verdict.error()));
    timeline::Editions editions = origin_.state().membership()->editions;
    if (!editions.last) editions.previous_text = cluster_.text;
    done(to_base64(codec::encode(editions)));
  });
}

// Answers with its objection, or else with nothing. It needs no quorum, as a reload may be what brings one
// back.
void EditionDesk::judge(std::string text, std::string shared_keys, bool reinstates, Done done) {
  loop_.offload(Scheduler::Lane::kLong, [text = std::move(text), keys = std::move(shared_keys), reinstates,
                                         state = origin_.state(), running = cluster_,
                                         done = std::move(done)]() mutable {
    const auto next = config::parse(running.file, text);
    const auto verdict = next ? config::judge_change({*next, keys}, state, running, reinstates) : "";
    return [verdict, done = std::move(done)] { done(verdict ? "" : verdict.error().message); };
  });
}

void EditionDesk::put(timeline::PutEdition change, bool reinstates, Done done) {
  if (!config::is_signed_by(change.edition, cluster_.admin_key))
    return done(fail("these settings were not signed with this cluster's admin token"));
  origin_.commit(std::nullopt, [this, change = std::move(change), reinstates,
                                done = std::move(done)](const Result<ingest::IngestResult>& caught_up) {
    if (!caught_up) return done(fail(caught_up.error()));
    loop_.offload(Scheduler::Lane::kDisk, [=, this, done = done, state = origin_.state(),
                                           running = cluster_]() mutable {
      return [this, judged = judge_edition(change, state, running, reinstates), done = std::move(done)] {
        judged ? commit(*judged, done) : done(fail(judged.error()));
      };
    });
  });
}

void EditionDesk::commit(timeline::PutEdition change, const Done& done) {
  origin_.commit(ingest::IngestRequest{.what = timeline::ChangeMembership{std::move(change)}},
                 [done](const Result<ingest::IngestResult>& verdict) {
                   if (!verdict) return done(fail(verdict.error()));
                   verdict->kind == ingest::IngestResult::Kind::kDone ? done("done")
                                                                      : done(fail(Error{verdict->message}));
                 });
}

}  // namespace tidewave::node
