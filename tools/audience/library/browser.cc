#include "audience/library/browser.h"

#include <algorithm>
#include <optional>
#include <random>
#include <utility>

#include "base/http.h"
#include "base/text.h"

namespace tidewave::audience::library {
namespace {

constexpr int kRedirectsFollowed = 8;
constexpr std::size_t kMostIdle = 2;

std::vector<std::size_t> edges_in(const SharedState& shared, std::string_view urls) {
  std::vector<std::size_t> edges;
  while (!urls.empty()) {
    if (const auto edge = shared.edge_at(trim(take_until(urls, ',')))) edges.push_back(*edge);
  }
  return edges;
}

}  // namespace

// One connection, and the request that it carries.
class Browser::Slot final : public net::ReplyReader {
 public:
  Slot(Browser& browser, std::size_t edge, std::unique_ptr<ViewerConnection> connection)
      : edge(edge), connection(std::move(connection)), browser_(browser) {}

  void send() {
    if (!connection) connection = browser_.ports_.dial(edge);
    const std::string range = fetch.from > 0 ? fmt::format("Range: bytes={}-\r\n", fetch.from) : "";
    connection->send({.target = fetch.target, .headers = range}, *this);
  }

  void on_head(const net::ReplyHead& head) override {
    const http::Response reply{.headers = Bytes(nullptr, head.headers)};
    const bool is_redirect = head.status == 302 || head.status == 307;
    location_ = is_redirect && fetch.redirects < kRedirectsFollowed ? reply.header("Location") : "";
    if (!browser_.shared_.edge_at(location_)) location_.clear();
    if (!location_.empty()) return;
    browser_.rules_.on_head(
        browser_.ports_.now(), fetch.id,
        {head.status, edge, head.content_length.value_or(0), !reply.header("Repr-Digest").empty(),
         reply.header("CMSD-Dynamic").find("tidewave-ceiling") != std::string_view::npos});
  }

  void on_body(std::string_view piece) override {
    if (location_.empty()) browser_.rules_.on_body(browser_.ports_.now(), fetch.id, piece);
  }

  // This slot may be gone by the end of either of these.
  void on_complete() override {
    Browser& browser = browser_;
    const Duration now = browser.ports_.now();
    is_busy = false;
    if (const std::optional<std::size_t> next = browser.shared_.edge_at(location_)) {
      ++browser.shared_.tally.at(now).requests;
      const std::size_t path = std::min(location_.find('/', location_.find("//") + 2), location_.size());
      browser.send(*next, {fetch.id, location_.substr(path), fetch.from, fetch.redirects + 1});
    } else {
      if (fetch.redirects > 0) ++browser.shared_.tally.at(now).moves;
      browser.rules_.on_complete(now, fetch.id);
    }
    std::function(browser.ports_.wake)();
  }

  void on_failure(const net::ClientFailure& failure) override {
    using Kind = net::ClientFailure::Kind;
    Browser& browser = browser_;
    const Duration now = browser.ports_.now();
    if (failure.kind == Kind::kLocal) ++browser.shared_.tally.at(now).local_failures;
    browser.last_failure_ = failure.message;
    const bool was_stale = failure.kind == Kind::kStale;
    const std::size_t to = edge;
    Fetch failed = std::move(fetch);
    browser.close(*this);
    // A browser repeats a request that met an idle connection's close, and tells nobody.
    was_stale ? browser.send(to, std::move(failed)) : browser.rules_.on_failure(now, failed.id);
    std::function(browser.ports_.wake)();
  }

  std::size_t edge;
  std::unique_ptr<ViewerConnection> connection;  // Null until `dial_at`.
  Duration dial_at{};
  bool is_busy = false;
  Fetch fetch;

 private:
  Browser& browser_;
  std::string location_;
};

Browser::Browser(SharedState& shared, Ports ports, std::size_t home, std::string_view backups,
                 std::unique_ptr<ViewerConnection> connection)
    : shared_(shared),
      ports_(std::move(ports)),
      home_(home),
      rules_(
          *this, home, edges_in(shared, backups),
          [&shared] { return std::uniform_real_distribution<>()(shared.random); }, ports_.now()) {
  if (connection) slots_.push_back(std::make_unique<Slot>(*this, home, std::move(connection)));
}

Browser::~Browser() = default;

void Browser::step(Duration now) {
  for (const auto& slot : slots_) {
    if (!slot->connection && now >= slot->dial_at) slot->send();
  }
  rules_.step(now);
}

Duration Browser::next_step() {
  Duration next = rules_.next_step();
  for (const auto& slot : slots_) {
    if (!slot->connection) next = std::min(next, slot->dial_at);
  }
  return next;
}

void Browser::fetch(FetchId id, std::size_t edge, std::string_view target, std::size_t from) {
  Figures& figures = shared_.tally.at(ports_.now());
  ++(id.is_ping ? figures.library_pings : id.number > 0 ? figures.library_retries : figures.library_requests);
  // The session has counted the first attempt.
  figures.requests += id.is_ping || id.number > 0 ? 1 : 0;
  send(edge, {id, std::string(target), from});
}

void Browser::send(std::size_t edge, Fetch fetch) {
  const auto is_idle = [](const auto& slot) { return !slot->is_busy; };
  std::erase_if(slots_, [&](const auto& slot) { return is_idle(slot) && !slot->connection->usable(); });
  const auto open = std::ranges::find_if(
      slots_.rbegin(), slots_.rend(), [&](const auto& slot) { return is_idle(slot) && slot->edge == edge; });
  if (open == slots_.rend()) {
    slots_.push_back(std::make_unique<Slot>(*this, edge, nullptr));
  } else {
    std::rotate(open.base() - 1, open.base(), slots_.end());
  }
  Slot& slot = *slots_.back();
  slot.is_busy = true;
  slot.fetch = std::move(fetch);
  if (static_cast<std::size_t>(std::ranges::count_if(slots_, is_idle)) >= kMostIdle)
    slots_.erase(std::ranges::find_if(slots_, is_idle));

  const Plan& plan = shared_.plan;
  const bool is_far = plan.time_to_backup > 0s && plan.edges[edge].site != plan.edges[home_].site;
  slot.dial_at = ports_.now() + plan.time_to_backup;
  if (slot.connection || !is_far) slot.send();
}

void Browser::abort(FetchId id) {
  std::erase_if(slots_, [&](const auto& slot) { return slot->is_busy && slot->fetch.id == id; });
}

void Browser::close(const Slot& slot) {
  std::erase_if(slots_, [&](const auto& one) { return one.get() == &slot; });
}

}  // namespace tidewave::audience::library
