#include "ops/status/status_page.h"

#include <condition_variable>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/assets.h"
#include "net/http/local_names.h"
#include "net/http/server.h"
#include "ops/status/status_format.h"
#include "ops/status/status_history.h"

namespace tidewave::ops {
namespace {

// The length of a usual segment, so that rates do not oscillate with the stream's bursts.
constexpr Duration kSurveyPeriod = 2s;

struct File {
  std::string_view path;
  std::string_view asset;
  std::string_view type;
};
constexpr File kPageFiles[] = {{"/", "ops/status.html", "text/html"},
                               {"/status.css", "ops/status.css", "text/css"},
                               {"/status.js", "ops/status.js", "text/javascript"},
                               {"/plot.js", "ops/plot.js", "text/javascript"},
                               {"/dom.js", "ops/dom.js", "text/javascript"}};

http::Response document(std::string_view type, Bytes body) {
  return {.headers = Bytes(fmt::format("Content-Type: {}; charset=utf-8\r\nCache-Control: no-store\r\n"
                                       "Content-Security-Policy: default-src 'self'; img-src data:\r\n",
                                       type)),
          .body = std::move(body)};
}

// A cluster with its client. A file that has gone bad leaves the last good one in force.
class Surveyor {
 public:
  explicit Surveyor(std::filesystem::path file) : file_(std::move(file)) {}

  Result<> follow_file() {
    auto loaded = config::load(file_);
    if (!loaded) return fail(loaded.error());
    if (cluster_ && cluster_->revision == loaded->revision) return {};
    auto cluster = std::make_unique<config::Cluster>(std::move(*loaded));
    return AdminClient::open(*cluster).map([&](std::unique_ptr<AdminClient> client) {
      client_ = std::move(client);
      cluster_ = std::move(cluster);
    });
  }

  FleetStatus survey() {
    const auto followed = follow_file();
    FleetStatus status = ops::survey(*client_, *cluster_);
    if (!followed) status.problems.push_back({Problem::Severity::kNotice, followed.error().message});
    return status;
  }

 private:
  std::filesystem::path file_;
  std::unique_ptr<config::Cluster> cluster_;
  std::unique_ptr<AdminClient> client_;
};

class Page final : public StatusPage, public http::Handler {
 public:
  Page(net::Loop& loop, const std::filesystem::path& file) : loop_(loop), surveyor_(file) {}

  Result<> start(const Address& listen) {
    return surveyor_.follow_file()
        .and_then([&] {
          return net::Server::listen(loop_, local_names_.emplace(*this, listen.host), {.address = listen});
        })
        .map([this](std::unique_ptr<net::Server> server) {
          server_ = std::move(server);
          thread_ = std::jthread([this](const std::stop_token& stop) { keep_surveying(stop); });
        });
  }

  std::uint16_t port() const override { return server_->port(); }

  void handle(const http::Request& request, http::Responder responder) override {
    for (const File& file : kPageFiles) {
      if (request.path() == file.path)
        return responder.send(document(file.type, Bytes(nullptr, asset(file.asset))));
    }
    if (request.path() != "/live.json")
      return responder.send(http::text_response(404, "the status page is at /"));
    std::unique_lock lock(mutex_);
    const Bytes latest = latest_;
    lock.unlock();
    responder.send(latest.empty() ? http::text_response(503, "the first survey is under way")
                                  : document("application/json", latest));
  }

 private:
  void keep_surveying(const std::stop_token& stop) {
    StatusHistory history;
    std::condition_variable_any sleeper;
    for (Instant previous = loop_.now(); !stop.stop_requested();) {
      const Instant began = loop_.now();
      const FleetStatus status = surveyor_.survey();
      history.record(status, loop_.wall_time(), began - std::exchange(previous, began));
      Bytes json(fmt::format(R"({{"status":{},"history":{}}})", status_json(status),
                             nlohmann::json(history.points()).dump()));

      std::unique_lock lock(mutex_);
      latest_ = std::move(json);
      sleeper.wait_for(lock, stop, began + kSurveyPeriod - loop_.now(), [] { return false; });
    }
  }

  net::Loop& loop_;
  Surveyor surveyor_;
  std::mutex mutex_;
  Bytes latest_;  // Under mutex_.
  std::optional<net::LocalNames> local_names_;
  std::unique_ptr<net::Server> server_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<StatusPage>> StatusPage::open(net::Loop& loop,
                                                     const std::filesystem::path& config_file,
                                                     const Address& listen) {
  auto page = std::make_unique<Page>(loop, config_file);
  if (const auto started = page->start(listen); !started) return fail(started.error());
  return page;
}

}  // namespace tidewave::ops
