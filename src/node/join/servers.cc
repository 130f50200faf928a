#include "node/join/servers.h"

#include "base/codec.h"
#include "base/log.h"

namespace tidewave::node {
namespace {

constexpr std::size_t kMostForwardedJoins = 256;
constexpr Duration kFileReportPeriod = 250ms;
constexpr Duration kFileReportTimeout = 1500ms;

bool is_abandoned(const timeline::NewestFile& newest, const config::Cluster& cluster) {
  return !newest.shields.empty() && std::ranges::none_of(newest.shields, [&](const std::string& shield) {
    return cluster.find(shield).has_value();
  });
}

}  // namespace

void ShieldJoins::set_file(std::string text, std::uint64_t key_rotations, std::uint64_t edition) {
  file_ = Bytes(std::move(text));
  key_rotations_ = key_rotations;
  edition_ = edition;
  report_file_after(0s);
}

bool ShieldJoins::is_outdated(const timeline::NewestFile& newest) const {
  return edition_ != 0 ? edition_ <= newest.edition
                       : std::ranges::count(newest.outdated, cluster_.revision) > 0;
}

void ShieldJoins::report_file_after(Duration pause) {
  report_ = loop_.after(pause, [this] { report_file(); });
}

void ShieldJoins::report_file() {
  revisions_run_.insert(cluster_.revision);
  const timeline::Membership& membership = *shield_.state().membership();
  const timeline::NewestFile& newest = membership.file;
  if (!newest.revision.empty() && newest.revision != cluster_.revision) look_at_folder();
  timeline::FileReport report{name_, cluster_.revision, newest.revision, edition_};
  // A file that was found at the start may be that of an old disk.
  const bool has_no_holder = is_abandoned(newest, cluster_);
  const bool is_doubtful =
      (edition_ == 0 && newest.shields.size() > 1 && !has_no_holder) || is_outdated(newest);
  if (!revisions_run_.contains(newest.revision) && is_doubtful) report.revision.clear();
  if (has_no_holder) {
    report.shield.clear();
    report.edition = std::max(edition_, newest.edition);
  }
  const bool is_wanted = !membership.invitations.empty() || !membership.file.revision.empty();
  if (!is_wanted || !report.is_news_to(membership.file) || !shield_.ready())
    return report_file_after(kFileReportPeriod);
  report_ = transport_.send(cluster_.with_role(Role::kOrigin).at(working_origin_)->address(),
                            {.method = http::Method::kPost,
                             .target = kFileReportPath,
                             .body = Bytes(codec::encode(report)),
                             .timeout = kFileReportTimeout},
                            [this](const Result<http::Response>& reply) {
                              if (!http::body_of(reply))
                                working_origin_ = (working_origin_ + 1) % ingest::kOrigins;
                              report_file_after(kFileReportPeriod);
                            });
}

void ShieldJoins::look_at_folder() {
  if (std::exchange(is_reading_, true)) return;
  loop_.offload(Scheduler::Lane::kShort, [this, read = read_folder_] {
    return [this, folder = read()] {
      folder_ = folder;
      is_reading_ = false;
    };
  });
}

bool ShieldJoins::is_newest_staged() const {
  const std::string& newest = shield_.state().membership()->file.revision;
  return !newest.empty() && newest != cluster_.revision && newest == folder_.revision;
}

Result<> ShieldJoins::can_supply(const timeline::Invitation& invitation, const SignedJoin& join) const {
  if (shield_.state().position() < join.position)
    return fail("this shield is behind the one that last answered");
  const timeline::NewestFile& newest = shield_.state().membership()->file;
  if (!newest.revision.empty() && newest.revision != cluster_.revision) {
    if ((edition_ != 0 || newest.shields.contains(name_)) && !is_outdated(newest))
      return fail("the origins do not know this shield's new cluster.toml yet");
    if (newest.revision != join.revision && !is_newest_staged())
      return fail("this shield's cluster.toml is not the newest: copy that there, and run `tidewave reload`");
  }
  const std::uint64_t rotations = std::max(key_rotations_, is_newest_staged() ? folder_.key_rotations : 0);
  // One that runs has those keys already, and still needs the file.
  if (join.position == 0 && invitation.rotations < rotations)
    return fail("the keys for joined edges are from before a rotation: run `tidewave reload`");
  return {};
}

std::optional<http::Response> ShieldJoins::screen(const http::Request& head) {
  return head.path() == kJoinPath ? std::nullopt : others_.screen(head);
}

std::size_t ShieldJoins::largest_body(const http::Request& head) const {
  return head.path() == kJoinPath ? kLargestJoin : others_.largest_body(head);
}

void ShieldJoins::handle(const http::Request& request, http::Responder responder) {
  if (request.path() != kJoinPath) return others_.handle(request, std::move(responder));
  if (request.body.size() > kLargestJoin) return responder.send(http::text_response(413, "this is no join"));
  auto join = codec::decode<SignedJoin>(request.body.view());
  if (!join) return responder.send(http::text_response(400, join.error().message));
  join->source = request.client.text();
  // What it knows of tokens may be out of date.
  if (const auto ready = shield_.ready(); !ready)
    return responder.send(http::text_response(503, ready.error().message));
  auto approval = review(*join, *shield_.state().membership(), cluster_, loop_.wall_time());
  if (!approval) return responder.send(approval.error());
  if (const auto able = can_supply(approval->welcome.invitation, *join); !able)
    return responder.send(http::text_response(503, able.error().message));
  if (approval->is_member) return responder.send(welcome(std::move(approval->welcome), *join));
  if (forwarded_.size() >= kMostForwardedJoins)
    return responder.send(http::text_response(503, "many edges are joining at once"));
  ask_origin(forwarded_.insert(forwarded_.end(), {*std::move(join), std::move(responder), working_origin_}));
}

void ShieldJoins::ask_origin(std::list<Forwarded>::iterator forwarded) {
  const auto answered = [this, forwarded](const Result<http::Response>& reply) {
    // This shield has approved it, so an origin that forbids it may lag, or have a wrong clock.
    const bool is_last = forwarded->attempts + 1 == ingest::kOrigins;
    if (reply && (reply->status == 200 || reply->status == 409 || (reply->status == 403 && is_last))) {
      working_origin_ = forwarded->origin;
      auto given = http::body_of(reply).and_then(
          [](const Bytes& body) { return codec::decode<Welcome>(body.view()); });
      forwarded->responder.send(given ? welcome(*std::move(given), forwarded->join)
                                      : http::Response{.status = reply->status, .body = reply->body});
    } else if (++forwarded->attempts < ingest::kOrigins) {
      forwarded->origin = (forwarded->origin + 1) % ingest::kOrigins;
      return ask_origin(forwarded);
    } else {
      forwarded->responder.send(
          http::text_response(503, "no origin could commit it: " + http::body_of(reply).error().message));
    }
    forwarded_.erase(forwarded);
  };
  forwarded->call = transport_.send(
      cluster_.with_role(Role::kOrigin).at(forwarded->origin)->address(),
      {.method = http::Method::kPost, .target = kJoinPath, .body = Bytes(codec::encode(forwarded->join))},
      answered);
}

http::Response ShieldJoins::welcome(Welcome welcome, const SignedJoin& join) const {
  // A reload may have come while an origin was asked.
  if (const auto able = can_supply(welcome.invitation, join); !able)
    return http::text_response(503, able.error().message);
  welcome.position = shield_.state().position();
  const std::string& newest = shield_.state().membership()->file.revision;
  if (join.revision != (newest.empty() ? cluster_.revision : newest))
    welcome.cluster_toml = is_newest_staged() ? folder_.cluster_toml : file_;
  return {.body = Bytes(codec::encode(welcome))};
}

void OriginJoins::take_report(const http::Request& request, const http::Responder& responder) {
  constexpr std::size_t kLargestFileReport = 512;
  auto report = codec::decode<timeline::FileReport>(request.body.view());
  if (!report || request.body.size() > kLargestFileReport)
    return responder.send(http::text_response(400, "this is no report of a file"));
  const timeline::NewestFile& newest = origin_.state().membership()->file;
  // If both files say that its holders have been removed, any shield may name the next, as the operator does.
  if (!report->shield.empty() || !is_abandoned(newest, cluster_)) report->shield = request.caller->name;
  if (!report->is_news_to(newest)) return responder.send(http::text_response(409, "that is no news here"));
  origin_.commit(
      ingest::IngestRequest{.what =
                                timeline::ChangeMembership{timeline::ReplaceFiles{.cluster_toml = *report}}},
      [responder](const Result<ingest::IngestResult>& verdict) {
        responder.send(verdict ? http::text_response(200, "noted")
                               : http::text_response(503, verdict.error().message));
      });
}

void OriginJoins::handle(const http::Request& request, http::Responder responder) {
  if (request.path() != kJoinPath && request.path() != kFileReportPath)
    return origin_.peer_handler().handle(request, std::move(responder));
  if (auto refusal = screen(request)) return responder.send(*std::move(refusal));
  if (const auto ready = origin_.ready(); !ready)
    return responder.send(http::text_response(503, ready.error().message));
  if (request.path() == kFileReportPath) return take_report(request, responder);
  const auto join = codec::decode<SignedJoin>(request.body.view());
  if (!join) return responder.send(http::text_response(400, join.error().message));
  const auto approval = review(*join, *origin_.state().membership(), cluster_, loop_.wall_time());
  if (!approval) return responder.send(approval.error());

  const auto decided = [responder, welcome = approval->welcome](const Result<ingest::IngestResult>& verdict) {
    if (!verdict) return responder.send(http::text_response(503, verdict.error().message));
    if (verdict->kind != ingest::IngestResult::Kind::kDone)
      return responder.send(http::text_response(409, verdict->message));
    log::info("an edge has joined", {{"edge", welcome.edge.name}, {"invitation", welcome.invitation.id}});
    responder.send({.body = Bytes(codec::encode(welcome))});
  };
  origin_.commit(ingest::IngestRequest{.what = timeline::ChangeMembership{approval->welcome.edge}}, decided);
}

}  // namespace tidewave::node
