// Any bytes from a TLS client after the handshake, as they are or inside records that it has really sealed:
// no crash, no content from forged bytes, and no more content than was sent.
// The first byte chooses the cipher. Each record is then a byte for its type, one for its size, and content.
#include <cassert>

#include "net/tls/tls12_records.h"
#include "net/tls/tls13_records.h"
#include "support/tls13_record.h"

namespace tidewave::net {
namespace {

using State = TlsEngine::State;

constexpr std::uint64_t kRecordsPerKey = 3;

void give_forged(TlsEngine&& server, std::string_view input) {
  Buffer plain;
  Buffer wire;
  server.open(input, plain, wire);
  assert(plain.empty());
}

// A type of zero is padding, so the content's own last byte may be the type. 255 changes the client's key.
void give_sealed(TlsEngine&& server, TrafficKeys client, std::string_view input) {
  const std::size_t most = input.size();
  Buffer plain;
  Buffer wire;
  SendQueue replies;
  while (input.size() >= 2) {
    const char type = input[0];
    const std::string content(input.substr(2, static_cast<unsigned char>(input[1])));
    input.remove_prefix(2 + content.size());
    if (type == '\xff') {
      client.update();
      continue;
    }
    const std::string record = record_of(client, content + type);
    std::string_view rest = record;
    if (server.open(rest, plain, wire) != State::kOpen) return;
    replies.push(Bytes("a"));
    const bool replied = server.seal(replies, wire);
    assert(replied && rest.empty() && plain.size() <= most);
  }
}

void feed(Cipher cipher, std::string_view input) {
  const std::string secret(cipher == Cipher::kAes256Gcm ? 48 : 32, 's');
  const auto keys = [&] { return TrafficKeys(cipher, secret, 0); };
  give_forged(Tls12Records(cipher, {secret, "server", "client"}, kRecordsPerKey), input);
  give_forged(Tls13Records(keys(), keys(), kRecordsPerKey), input);
  give_sealed(Tls13Records(keys(), keys(), kRecordsPerKey), keys(), input);
}

}  // namespace
}  // namespace tidewave::net

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  tidewave::net::feed(static_cast<tidewave::net::Cipher>(data[0] % 3),
                      {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
