#include "node/join/servers.h"

#include <fmt/ranges.h>

#include "base/codec.h"
#include "base/log.h"
#include "base/text.h"
#include "config/editions.h"
#include "node/join/enrolment.h"
#include "origin/publish/lease_keeper.h"

namespace tidewave::node {
namespace {

constexpr std::size_t kMostForwardedJoins = 256;
constexpr Duration kOfferPeriod = 250ms;
constexpr Duration kOfferTimeout = 3s;
// Each offer costs an origin the parsing of two files.
constexpr Duration kOfferPeriodIfRefused = 5s;
// Several fit in the shortest lease.
constexpr Duration kWaitingReportPeriod = 1s;
constexpr std::size_t kMostReportsUnderWay = 3 * ingest::kOrigins;
constexpr const char* kTooManyNames =
    "the token has expired, and this --dir is a member at two other addresses until one's lease expires";

}  // namespace

void ShieldJoins::set_folder(timeline::SharedEdition edition, std::uint64_t key_rotations) {
  edition_ = std::move(edition);
  key_rotations_ = key_rotations;
  offer_edition_after(0s);
}

void ShieldJoins::offer_edition_after(Duration pause) {
  offer_ = loop_.after(pause, [this] { offer_edition(); });
}

void ShieldJoins::offer_edition() {
  if (!edition_) return;
  const timeline::Membership& membership = *shield_.state().membership();
  // A cluster that has neither is changed by copies and reloads alone.
  const bool is_wanted = !membership.invitations.empty() || membership.editions.last;
  if (!is_wanted || !membership.editions.is_outranked_by(*edition_) || !shield_.ready())
    return offer_edition_after(kOfferPeriod);
  offer_ = transport_.send(
      cluster_.with_role(Role::kOrigin).at(working_origin_)->address(),
      {.method = http::Method::kPost,
       .target = kEditionPath,
       .body = Bytes(codec::encode(*edition_)),
       .timeout = kOfferTimeout},
      [this](const Result<http::Response>& reply) {
        if (!http::body_of(reply)) working_origin_ = (working_origin_ + 1) % ingest::kOrigins;
        const bool is_refused = reply && reply->status == 409;
        if (is_refused)
          log::warn("the origins refuse this folder's export", {{"reason", trim(reply->body.view())}});
        offer_edition_after(is_refused ? kOfferPeriodIfRefused : kOfferPeriod);
      });
}

Result<> ShieldJoins::can_supply(const timeline::Invitation& invitation, const SignedJoin& join) const {
  if (shield_.state().position() < join.position)
    return fail("this shield is behind the one that last answered");
  const timeline::SharedEdition& last = shield_.state().membership()->editions.last;
  if (!last || last->admin_key != invitation.admin_key)
    return fail("the origins have no cluster.toml to give: run `tidewave apply`");
  // One that runs has those keys already.
  if (join.position == 0 && invitation.rotations < std::max(key_rotations_, last->rotations))
    return fail("the keys for joined edges are from before a rotation: run `tidewave reload`");
  return {};
}

void ShieldJoins::note_waiting(const std::string& member) {
  if (member.empty()) return;
  if (waiting_.empty()) next_report_ = loop_.after(kWaitingReportPeriod, [this] { report_waiting(); });
  waiting_.insert(member);
}

void ShieldJoins::report_waiting() {
  const Bytes names(fmt::to_string(fmt::join(waiting_, "\n")));
  waiting_.clear();
  for (const config::NodeConfig* one : cluster_.with_role(Role::kOrigin)) {
    if (reports_.size() == kMostReportsUnderWay) reports_.pop_front();
    reports_.push_back(transport_.send(
        one->address(), {.method = http::Method::kPost, .target = origin::kWaitingEdgesPath, .body = names},
        [](const Result<http::Response>& /*reply*/) {}));
  }
}

std::optional<http::Response> ShieldJoins::screen(const http::Request& head) {
  if (head.path() == kEnrolPath) return answer_enrolment(head, cluster_, *shield_.state().membership());
  return head.path() == kJoinPath ? std::nullopt : others_.screen(head);
}

std::size_t ShieldJoins::largest_body(const http::Request& head) const {
  return head.path() == kJoinPath ? kLargestJoin : others_.largest_body(head);
}

void ShieldJoins::handle(const http::Request& request, http::Responder responder) {
  if (request.path() == kEnrolPath) return responder.send(*screen(request));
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
  const Result<> able = approval->names_left == 0U ? fail(Error{kTooManyNames})
                                                   : can_supply(approval->welcome.invitation, *join);
  if (!able) {
    note_waiting(approval->present_name);
    return responder.send(http::text_response(503, able.error().message));
  }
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

http::Response ShieldJoins::welcome(Welcome welcome, const SignedJoin& join) {
  // A reload may have come while an origin was asked.
  if (const auto able = can_supply(welcome.invitation, join); !able)
    return http::text_response(503, able.error().message);
  welcome.position = shield_.state().position();
  const timeline::SharedEdition& last = shield_.state().membership()->editions.last;
  if (std::exchange(hashed_, last) != last) revision_ = config::revision_of(last->text.view());
  if (join.revision != revision_) welcome.edition = last;
  return {.body = Bytes(codec::encode(welcome))};
}

std::optional<http::Response> OriginJoins::screen(const http::Request& head) {
  if (head.path() == kEnrolPath) return answer_enrolment(head, cluster_, *origin_.state().membership());
  return origin_.peer_handler().screen(head);
}

void OriginJoins::handle(const http::Request& request, http::Responder responder) {
  if (request.path() != kJoinPath && request.path() != kEditionPath && request.path() != kEnrolPath)
    return origin_.peer_handler().handle(request, std::move(responder));
  if (auto answer = screen(request)) return responder.send(*std::move(answer));
  if (const auto ready = origin_.ready(); !ready)
    return responder.send(http::text_response(503, ready.error().message));
  if (request.path() == kEditionPath) {
    auto edition = codec::decode<timeline::Edition>(request.body.view());
    if (!edition || !origin_.state().membership()->editions.is_outranked_by(*edition))
      return responder.send(http::text_response(409, "this is no later edition"));
    return editions_.put({*std::move(edition)}, false, [responder](const Result<std::string>& put) {
      responder.send(put ? http::text_response(200, *put) : http::text_response(409, put.error().message));
    });
  }
  const auto join = codec::decode<SignedJoin>(request.body.view());
  if (!join) return responder.send(http::text_response(400, join.error().message));
  const auto approval = review(*join, *origin_.state().membership(), cluster_, loop_.wall_time());
  if (!approval) return responder.send(approval.error());

  const auto under_way = std::make_shared<bool>();
  if (approval->names_left) {
    const timeline::JoinedEdge& edge = approval->welcome.edge;
    std::erase_if(moving_, [](const auto& one) { return one.second.expired(); });
    const std::size_t others = std::ranges::count_if(moving_, [&](const auto& one) {
      return one.first.first == edge.key && one.first.second != edge.name;
    });
    if (others >= *approval->names_left) return responder.send(http::text_response(409, kTooManyNames));
    moving_[{edge.key, edge.name}] = under_way;
  }

  const auto decided = [responder, under_way,
                        welcome = approval->welcome](const Result<ingest::IngestResult>& verdict) {
    if (!verdict) return responder.send(http::text_response(503, verdict.error().message));
    if (verdict->kind != ingest::IngestResult::Kind::kDone)
      return responder.send(http::text_response(409, verdict->message));
    log::info("an edge has joined", {{"edge", welcome.edge.name}, {"invitation", welcome.invitation.id}});
    responder.send({.body = Bytes(codec::encode(welcome))});
  };
  origin_.commit(ingest::IngestRequest{.what = timeline::ChangeMembership{approval->welcome.edge}}, decided);
}

}  // namespace tidewave::node
