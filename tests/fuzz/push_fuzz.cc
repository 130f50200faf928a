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
  for (std::string_view rest(reinterpret_cast<const char*>(data), size); !rest.empty();) {
    std::string_view body = take_until(rest, '|');
    const std::string target = fmt::format("{}/{}", receiver.base_path(), take_until(body, '\n'));
    const Handle call = host.send({"host", 2}, {http::Method::kPut, target, "", Bytes(std::string(body))},
                                  [](const auto& /*reply*/) {});
    world.run_for(300ms);
  }
  receiver.finish(true);
  const bool is_drained = world.run_until([&] { return spool.is_drained(); }, 1min);
  // This origin takes everything, so only the encoder can have lost something.
  const Result<> outcome = spool.outcome();
  assert(is_drained && (outcome || outcome.error().message.find("no origin") == std::string::npos));
  return 0;
}
