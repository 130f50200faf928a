#include "sim/pool.h"

#include <fmt/core.h>

#include <algorithm>
#include <list>

#include "base/text.h"
#include "sim/packager.h"

namespace tidewave::sim {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kReload = 2s;
constexpr int kMostRedirects = 8;
// Moved viewers may use the reserve.
constexpr std::size_t kMostMoved = 8;

struct Counts {
  std::size_t admitted = 0;
  std::size_t refused = 0;
  std::size_t admitted_before_refusal = 0;
  std::size_t redirected_twice = 0;
};

// Joins, and then fetches the playlist and its newest segment every two seconds.
class Viewer {
 public:
  Viewer(Tree& tree, Judge& judge, Counts& counts, std::vector<std::string> entry_points)
      : tree_(tree),
        judge_(judge),
        counts_(counts),
        entry_points_(std::move(entry_points)),
        asks_old_url_(tree.world().chance(0.5)) {
    join();
  }

  // Where its last segment came from.
  const std::string& edge() const { return edge_; }

 private:
  struct Url {
    std::string host;
    std::string target;
  };
  using Done = std::function<void(const Url& last, int redirects, const Result<http::Response>&)>;

  Host& host() const { return tree_.host("players"); }

  void get(const Url& url, const Done& done, int redirects = 0) {
    const auto follow = [=, this](const Result<http::Response>& reply) {
      if (!reply || reply->status / 100 != 3) return done(url, redirects, reply);
      if (redirects == kMostRedirects) return judge_.violation("redirect loop", url.target);
      std::string_view location = reply->header("Location");
      take_prefix(location, "http://");
      const std::string next(take_until(location, '/'));
      get({next, fmt::format("/{}", location)}, done, redirects + 1);
    };
    pending_ =
        host().send({url.host, kViewerPort}, {.target = url.target, .timeout = kRequestTimeout}, follow);
  }

  void join() {
    const Url entry_point{entry_points_[tree_.world().below(entry_points_.size())],
                          fmt::format("/live/{}/master.m3u8", kChannel)};
    get(entry_point, [this](const Url& last, int redirects, const Result<http::Response>& reply) {
      // A name with several addresses hides a dead router.
      if (!reply) return join();
      const auto master = hls::parse_master(reply->body.view());
      if (reply->status != 200 || !master) {
        if (counts_.refused++ == 0) counts_.admitted_before_refusal = counts_.admitted;
        return;
      }
      ++counts_.admitted;
      counts_.redirected_twice += redirects > 1 ? 1 : 0;
      playlist_ = {last.host, fmt::format("/live/{}/{}", kChannel, master->variants.front().uri)};
      reload();
    });
  }

  void reload() {
    timer_ = host().after(kReload, [this] { reload(); });
    get(playlist_, [this](const Url& last, int, const Result<http::Response>& reply) {
      const auto playlist =
          http::body_of(reply).and_then([](const Bytes& text) { return hls::parse_media(text.view()); });
      if (!playlist) return judge_.violation("viewer refused", last.host + ": " + playlist.error().message);
      if (playlist->next_number() < std::exchange(next_, playlist->next_number()))
        return judge_.violation("playlist went backwards", last.host);
      if (!asks_old_url_) playlist_ = last;
      const std::string_view folder = std::string_view(last.target).substr(0, last.target.rfind('/') + 1);
      fetch({last.host, fmt::format("{}{}", folder, playlist->segments.back().uri)});
    });
  }

  void fetch(const Url& segment) {
    get(segment, [this](const Url& last, int redirects, const Result<http::Response>& reply) {
      if (redirects > 0) return judge_.violation("segment redirected", last.target);
      if (!http::body_of(reply)) return judge_.violation("viewer refused", last.host + last.target);
      edge_ = last.host;
    });
  }

  Tree& tree_;
  Judge& judge_;
  Counts& counts_;
  std::vector<std::string> entry_points_;
  bool asks_old_url_;
  Url playlist_;
  std::uint64_t next_ = 0;
  std::string edge_;
  Handle pending_;
  Handle timer_;
};

class KickOff {
 public:
  KickOff(std::uint64_t seed, bool verbose)
      : world_(seed),
        judge_(world_, verbose),
        pool_{.sites = 1 + world_.below(3), .routers = world_.chance(0.5) ? 2U : 0U, .max_viewers = 40},
        tree_(world_, 3, pool_.sites * (3 + world_.below(3)), world_.chance(0.8), pool_) {}

  Outcome play() {
    world_.usual_link.delay = world_.chance(0.5) ? 200us : world_.between(1ms, 20ms);
    world_.add_host("players");
    for (const std::string& node : tree_.nodes()) tree_.start(node);
    run_for(2s);
    Packager packager(tree_, judge_, Packager::Mode::kOneOrigin);
    run_for(8s);
    // Room is left for a move, and then the crowd takes the rest.
    arrive(0.5);
    shrink_an_edge();
    arrive(0.45);
    check_admissions();
    return {judge_.first_violation(), faults_, judge_.uploads().size(), to_seconds(world_.elapsed())};
  }

 private:
  void run_for(Duration span) {
    world_.run_until([this] { return judge_.failed(); }, span);
  }

  double capacity() const { return static_cast<double>(pool_.max_viewers * tree_.edges().size()); }

  std::vector<std::string> entry_points() {
    if (!tree_.routers().empty()) return tree_.routers();
    std::vector<std::string> edges = tree_.edges();
    const std::size_t sizes[] = {1, edges.size() / pool_.sites, edges.size()};
    edges.resize(sizes[world_.below(3)]);
    return edges;
  }

  // Every second, up to 8% of what the fleet holds.
  void arrive(double share) {
    const Duration within = world_.between(6s, 12s);
    for (int index = 0; index < static_cast<int>(share * capacity()); ++index) {
      world_.schedule(world_.between(0s, within),
                      [this] { viewers_.emplace_back(tree_, judge_, counts_, entry_points_); });
    }
    world_.schedule(world_.between(0s, within), [this] { inflict(); });
    run_for(within + 3s);
  }

  void inflict() {
    if (faults_++ > 0) return;
    if (tree_.routers().empty() || world_.chance(0.3)) {
      judge_.note("FAULT a shield or an origin dies");
      return tree_.kill(world_.chance(0.5) ? tree_.shields().front() : tree_.origins().back());
    }
    judge_.note("FAULT a router dies");
    tree_.kill(tree_.routers().front());
  }

  std::size_t viewers_of(const std::string& edge) const {
    return std::ranges::count(viewers_, edge, &Viewer::edge);
  }

  void shrink_an_edge() {
    const std::string& edge = tree_.edges().front();
    const std::size_t before = viewers_of(edge);
    const std::size_t left = before - std::min<std::size_t>(before / 2, kMostMoved);
    judge_.note(fmt::format("FAULT {} has {} viewers, and room for {}", edge, before, left));
    tree_.set_max_viewers(edge, left);
    run_for(5s);
    const std::size_t after = viewers_of(edge);
    if (after > left || after < left * 3 / 4)
      judge_.violation("wrong number moved",
                       fmt::format("{} of {} stayed, with room for {}", after, before, left));
    if (tree_.has_ceiling()) judge_.violation("lowered", "although the site had room");
    tree_.set_max_viewers(edge, pool_.max_viewers);
  }

  void check_admissions() {
    const auto [admitted, refused, before_refusal, twice] = counts_;
    const std::string text = fmt::format(
        "{} admitted before the first refusal and {} in all, {} by two redirects or more; capacity {}",
        before_refusal, admitted, twice, capacity());
    judge_.note(text);
    if (refused == 0 || static_cast<double>(admitted) > 0.85 * capacity() + kMostMoved)
      judge_.violation("reserve given away", text);
    if (static_cast<double>(before_refusal) < 0.8 * capacity()) judge_.violation("refused with room", text);
    // The last place of each edge may be promised twice.
    if (twice > 2 * tree_.edges().size()) judge_.violation("too many redirects", text);
  }

  World world_;
  Judge judge_;
  Pool pool_;
  Tree tree_;
  std::vector<std::string> entry_points_ = entry_points();
  Counts counts_;
  std::list<Viewer> viewers_;
  std::uint64_t faults_ = 0;
};

}  // namespace

Outcome play_pool(std::uint64_t seed, bool verbose) {
  return KickOff(seed, verbose).play();
}

}  // namespace tidewave::sim
