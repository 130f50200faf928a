#include "node/join/client.h"

#include "base/codec.h"
#include "base/text.h"

namespace tidewave::node {
namespace {

// One shield may lag behind a new token, or have a wrong clock.
constexpr int kRefusalsThatCount = 3;
// A shield that has been shut out, or stolen, goes on offering the file from before its revocation.
constexpr std::size_t kMostSecondOpinions = 2;
constexpr Duration kLongestJoinPause = 1s;
// A shield may have to pass over two origins that hang.
constexpr Duration kJoinTimeout = 12s;
// Several such steps fit in the 2 s after which players give up.
constexpr Duration kJoinRaceStep = 200ms;

}  // namespace

void JoinClient::ask(std::vector<Address> shields, const SignedJoin& join, Duration limit, Done done,
                     std::string wanted) {
  own_revision_ = join.revision;
  wanted_ = std::move(wanted);
  second_opinions_ = wanted_.empty() ? 0 : std::min(shields.size() - 1, kMostSecondOpinions);
  last_welcome_.reset();
  shields_ = std::move(shields);
  body_ = Bytes(codec::encode(join));
  deadline_ = loop_.now() + limit;
  timeout_ = limit / 3;
  untried_ = shields_.size();
  refusals_ = 0;
  waiting_.push_back(std::move(done));
  send();
}

void JoinClient::hurry() {
  race_.unasked = shields_;
  race_.step = loop_.after(kJoinRaceStep, [this] { race_another(); });
}

// In a random order, as shields that fail together are often listed together. Only a welcome counts, so that
// refusals are weighed as in any other join.
void JoinClient::race_another() {
  if (race_.unasked.empty()) return;
  std::swap(race_.unasked[loop_.random() % race_.unasked.size()], race_.unasked.back());
  const Address shield = race_.unasked.back();
  race_.unasked.pop_back();
  race_.calls.push_back(
      transport_.send(shield, join_call(), [this, shield](const Result<http::Response>& reply) {
        http::body_of(reply) ? on_reply(shield, reply) : race_another();
      }));
  race_.step = loop_.after(kJoinRaceStep, [this] { race_another(); });
}

Call JoinClient::join_call() const {
  return {.method = http::Method::kPost, .target = kJoinPath, .body = body_, .timeout = kJoinTimeout};
}

void JoinClient::send() {
  const Address& shield = shields_[turn_ % shields_.size()];
  Call call = join_call();
  call.on_progress = [this](std::size_t /*received*/) { silence_ = {}; };
  next_ = transport_.send(shield, std::move(call), std::bind_front(&JoinClient::on_reply, this, shield));
  // One that hangs must not use up the time of those that have not been asked.
  if (untried_ <= 1 || loop_.now() + timeout_ >= deadline_) return;
  --untried_;
  silence_ = loop_.after(timeout_, [this] {
    ++turn_;
    send();
  });
}

void JoinClient::on_reply(const Address& shield, const Result<http::Response>& reply) {
  silence_ = {};
  const auto welcome =
      http::body_of(reply).and_then([](const Bytes& body) { return codec::decode<Welcome>(body.view()); });
  if (welcome) last_welcome_ = *welcome;
  if (last_welcome_) {
    was_welcomed_ = true;
    const timeline::SharedEdition& edition = last_welcome_->edition;
    if (second_opinions_ == 0 ||
        (edition ? config::revision_of(edition->text.view()) : own_revision_) == wanted_)
      return finish(*std::exchange(last_welcome_, {}));
    --second_opinions_;
    ++turn_;
    return send();
  }
  JoinFailure failure{welcome.error().message};
  const auto says = [&](std::string_view words) { return failure.message.find(words) != std::string::npos; };
  if (reply && (reply->status == 403 || reply->status == 409)) {
    failure = {std::string(trim(reply->body.view().substr(0, 300))), true};
  } else if (reply && reply->status / 100 == 4) {
    failure = {fmt::format("this is not the `port` of a shield ({})", failure.message), !was_welcomed_};
  } else if (!reply && says("alert certificate revoked")) {
    failure = {"the token has been revoked, or has expired", true};
  } else if (!reply && says("certificate")) {
    failure = {fmt::format("the token's authority does not vouch for this shield ({})", failure.message),
               !was_welcomed_};
  }
  failure.message = fmt::format("{}: {}", config::to_string(shield), failure.message);
  refusals_ += failure.is_refusal ? 1 : 0;
  failure.is_refusal = refusals_ >= kRefusalsThatCount;
  ++turn_;
  if (failure.is_refusal || loop_.now() >= deadline_) return finish(tl::unexpected(failure));
  if (!was_welcomed_ && refusals_ == 0) on_wait(failure.message);
  const Duration pause = kLongestJoinPause / 2 + Duration(loop_.random() % (kLongestJoinPause / 2).count());
  next_ = loop_.after(pause, [this] { send(); });
}

void JoinClient::finish(const tl::expected<Welcome, JoinFailure>& outcome) {
  next_ = {};
  race_ = {};
  for (const Done& done : std::exchange(waiting_, {})) done(outcome);
}

}  // namespace tidewave::node
