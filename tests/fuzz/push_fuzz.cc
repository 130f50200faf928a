// Any uploads may reach `tidewave push`. Whatever they are, it sends no two contents under one file's name.
#include <cassert>

#include "base/text.h"
#include "push/receiver.h"
#include "sim/world/world.h"

namespace {

using namespace tidewave;

class Origin final : public http::Handler {
 public:
  void handle(const http::Request& request, http::Responder responder) override {
    const Bytes& first = files_.try_emplace(std::string(request.target), request.body).first->second;
    assert(first.view() == request.body.view() || ingest::extension_of(request.target).starts_with(".m3u"));
    responder.send({});
  }

 private:
  std::map<std::string, Bytes> files_;
};

// Follows the input, to tell whether its encoder can be blamed for a loss.
class Conduct {
 public:
  void note(std::string_view path, std::string_view body) {
    // Any other path may be refused, or be another spelling of a name.
    if (path.empty() || path.size() > 100 || path.starts_with('.') ||
        path.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-.") != std::string_view::npos)
      is_blameless = false;
    if (!ingest::extension_of(path).starts_with(".m3u")) {
      is_blameless &= !body.empty();
      uploaded_.insert(path);
    } else if (const auto playlist = hls::parse_media(body)) {
      // Variables, and numbers that wrap, can put it out of order too.
      is_blameless &= body.find('$') == std::string_view::npos && playlist->media_sequence <= UINT32_MAX;
      is_blameless &= std::exchange(first_[path], playlist->media_sequence) <= playlist->media_sequence;
      for (const hls::Segment& segment : playlist->segments)
        is_blameless &= segment.gap || uploaded_.contains(segment.uri);
    } else {
      is_blameless &= hls::is_master(body);
    }
  }

  bool is_blameless = true;  // Each file came before its playlist, and the playlists in order.

 private:
  std::set<std::string_view> uploaded_;
  std::map<std::string_view, std::uint64_t> first_;
};

}  // namespace

// Uploads are separated by '|'. Each one's first line is its path.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  sim::World world;
  sim::Host& host = world.add_host("host");
  Origin origin;
  push::Spool spool(host, {{{"host", 1}, &host}}, "match@main", [](std::string_view /*line*/) {});
  push::Receiver receiver(host, spool, "main", "secret");
  host.serve(1, origin);
  host.serve(2, receiver);
  Conduct conduct;
  for (std::string_view rest(reinterpret_cast<const char*>(data), size); !rest.empty();) {
    std::string_view body = take_until(rest, '|');
    const std::string_view path = take_until(body, '\n');
    conduct.note(path, body);
    const std::string target = fmt::format("{}/{}", receiver.base_path(), path);
    const Handle call = host.send({"host", 2}, {http::Method::kPut, target, "", Bytes(std::string(body))},
                                  [](const auto& /*reply*/) {});
    world.run_for(300ms);
  }
  receiver.finish(push::Exit::kFinished);
  const bool is_drained = world.run_until([&] { return spool.is_drained(); }, 1min);
  // This origin takes everything, so only the encoder can have lost something.
  const Result<> outcome = spool.outcome();
  assert(is_drained && (outcome || outcome.error().message.find("no origin") == std::string::npos));
  assert(outcome || !conduct.is_blameless ||
         outcome.error().message.find("did not deliver") == std::string::npos);
  return 0;
}
