#include "bench/source.h"

#include <deque>
#include <map>
#include <thread>

#include "net/client/transport.h"
#include "net/http/server.h"
#include "rehearse/packager.h"

namespace tidewave::bench {
namespace {

// Serves what was put. A peer may keep a playlist for a whole segment's length, which flatters it a little.
class PlainOrigin final : public http::Handler {
 public:
  void handle(const http::Request& request, http::Responder responder) override {
    const std::string path(request.path());
    if (request.method == http::Method::kPut) {
      store(path, request.body);
      return responder.send({.status = 204});
    }
    const auto file = files_.find(path);
    responder.send(file == files_.end() ? http::text_response(404, "not here", "Cache-Control: no-store\r\n")
                                        : file->second);
  }

 private:
  static constexpr std::size_t kSegmentsKept = 300;

  void store(const std::string& path, Bytes body) {
    if (path.ends_with(".m3u8")) {
      files_[path] = {200,
                      Bytes("Content-Type: application/vnd.apple.mpegurl\r\nCache-Control: max-age=2\r\n"),
                      std::move(body)};
      return;
    }
    files_[path] = {200, Bytes("Content-Type: video/mp2t\r\nCache-Control: max-age=600\r\n"),
                    std::move(body)};
    segments_.push_back(path);
    if (segments_.size() > kSegmentsKept) {
      files_.erase(segments_.front());
      segments_.pop_front();
    }
  }

  std::map<std::string, http::Response> files_;
  std::deque<std::string> segments_;
};

class RunningSource final : public Source {
 public:
  explicit RunningSource(const std::string& token) : transport_(loop_, token) {}
  ~RunningSource() override { loop_.stop(); }

  Result<> listen(const Address& address) {
    auto server =
        net::Server::listen(loop_, origin_, {.address = address, .limits = {.body_size = 64 << 20}});
    if (!server) return fail(server.error());
    server_ = std::move(*server);
    return {};
  }

  void publish(std::vector<Address> origins, std::string path, const Stream& stream) {
    packager_ = std::make_unique<rehearse::Packager>(
        loop_, transport_,
        rehearse::Packager::Options{.programme = {.start = loop_.wall_time(),
                                                  .channels = {kChannel},
                                                  .ladder = stream.ladder,
                                                  .byte_scale = stream.byte_scale},
                                    .origins = std::move(origins),
                                    .path = std::move(path)});
    thread_ = std::jthread([this] { loop_.run(); });
  }

 private:
  net::Loop loop_;
  PlainOrigin origin_;
  std::unique_ptr<net::Server> server_;
  net::PooledTransport transport_;
  std::unique_ptr<rehearse::Packager> packager_;
  std::jthread thread_;  // Last, so that it ends before the rest goes.
};

}  // namespace

std::unique_ptr<Source> Source::push_to(std::vector<Address> origins, const std::string& token,
                                        const Stream& stream) {
  auto source = std::make_unique<RunningSource>(token);
  source->publish(std::move(origins), rehearse::Packager::Options{}.path, stream);
  return source;
}

Result<std::unique_ptr<Source>> Source::serve_on(std::uint16_t port, const Stream& stream) {
  const Address address{"127.0.0.1", port};
  auto source = std::make_unique<RunningSource>("");
  if (const Result<> listening = source->listen(address); !listening) return fail(listening.error());
  source->publish({address}, "/live/{}/", stream);
  return source;
}

}  // namespace tidewave::bench
