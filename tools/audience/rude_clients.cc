#include "audience/rude_clients.h"

#include <algorithm>
#include <deque>

#include "hls/parse.h"
#include "net/client/client.h"
#include "net/io/loop.h"

namespace tidewave::audience {
namespace {

constexpr Duration kSegmentTime = 2s;
constexpr Duration kPauseAfterFailure = 100ms;
constexpr int kSegmentsBeforeStopping = 4;

std::string beside(std::string_view path, std::string_view uri) {
  return std::string(uri.starts_with('/') ? "" : path.substr(0, path.rfind('/') + 1)).append(uri);
}

struct RudeSession {
  std::string playlist;
  std::string segment;
  Instant reload_at;
};

// What the clients of one edge have in common.
struct Target {
  Address address;
  RudeSession session;
  bool was_answered = false;
};

class RudeClient final : private net::ReplyReader {
 public:
  RudeClient(net::Loop& loop, const RudePlan& plan, const net::TlsClient* tls, Target& target)
      : loop_(loop),
        plan_(plan),
        tls_(tls),
        target_(target),
        session_(plan.rudeness == Rudeness::kDownload ? target.session : own_session_) {
    ask_after(Duration(loop.random() % kSegmentTime.count()));
  }

 private:
  enum class Asked : std::uint8_t { kMaster, kPlaylist, kSegment };

  void ask_after(Duration delay) {
    timer_ = loop_.after(delay, [this] { ask(); });
  }

  void ask() {
    if (!connection_ || !connection_->usable())
      connection_.emplace(loop_, target_.address, net::ClientOptions{.tls = tls_, .reset_on_close = true});
    text_.clear();
    if (session_.playlist.empty()) {
      asked_ = Asked::kMaster;
      return connection_->send({.target = plan_.master_path}, *this);
    }
    if (session_.segment.empty() || loop_.now() >= session_.reload_at) {
      asked_ = Asked::kPlaylist;
      session_.reload_at = loop_.now() + kSegmentTime / 2;
      return connection_->send({.target = session_.playlist}, *this);
    }
    asked_ = Asked::kSegment;
    const bool stops = plan_.rudeness == Rudeness::kStopReading && ++segments_ > kSegmentsBeforeStopping;
    connection_->send(
        {.target = session_.segment, .read_bytes_per_second = stops ? 1 : plan_.bytes_per_second}, *this);
    target_.was_answered = true;
  }

  void on_head(const net::ReplyHead& head) override { status_ = head.status; }
  void on_body(std::string_view piece) override {
    if (asked_ != Asked::kSegment) text_ += piece;
  }
  void on_failure(const net::ClientFailure& /*failure*/) override { ask_after(kPauseAfterFailure); }

  void on_complete() override {
    if (plan_.rudeness == Rudeness::kRepeatMaster) {
      target_.was_answered |= status_ == 200;
      return ask();
    }
    if (status_ != 200) return ask_after(kPauseAfterFailure);
    if (asked_ == Asked::kMaster) take_master();
    if (asked_ == Asked::kPlaylist) take_playlist();
    const bool is_playing = plan_.rudeness == Rudeness::kStopReading && asked_ == Asked::kSegment;
    is_playing ? ask_after(kSegmentTime) : ask();
  }

  void take_master() {
    const auto master = hls::parse_master(text_);
    if (!master || master->variants.empty() || !session_.playlist.empty()) return;
    session_.playlist =
        beside(plan_.master_path, std::ranges::max(master->variants, {}, &hls::Variant::bandwidth).uri);
  }

  void take_playlist() {
    const auto playlist = hls::parse_media(text_);
    if (playlist && !playlist->segments.empty())
      session_.segment = beside(session_.playlist, playlist->segments.back().uri);
  }

  net::Loop& loop_;
  const RudePlan& plan_;
  const net::TlsClient* tls_;
  Target& target_;
  RudeSession own_session_;
  RudeSession& session_;
  std::optional<net::ClientConnection> connection_;
  Handle timer_;
  Asked asked_ = Asked::kMaster;
  int status_ = 0;
  int segments_ = 0;
  std::string text_;
};

}  // namespace

Result<> run_rude_clients(const RudePlan& plan, const std::function<bool()>& is_over) {
  std::shared_ptr<net::TlsClient> tls;
  if (!plan.tls_authority.empty()) {
    auto loaded = net::TlsClient::load({.authority = plan.tls_authority});
    if (!loaded) return fail(loaded.error());
    tls = std::move(*loaded);
  }
  net::Loop loop;
  std::deque<Target> targets;
  std::deque<RudeClient> clients;
  for (const Address& edge : plan.edges) {
    Target& target = targets.emplace_back(Target{edge});
    for (std::size_t index = 0; index < plan.clients; ++index)
      clients.emplace_back(loop, plan, tls.get(), target);
  }
  loop.run_until(is_over, 24h);
  if (std::ranges::all_of(targets, &Target::was_answered)) return {};
  return fail("an edge gave the rude clients no session");
}

}  // namespace tidewave::audience
