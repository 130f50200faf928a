// Any bytes as a packet, and then as a script of what a peer and the owner do to a connection:
// no crash, no request for bytes that the owner lacks, no busy timer, and the peer's bytes read back as sent.
#include <algorithm>
#include <cassert>

#include "net/direct/tcp/ack_batch.h"
#include "net/direct/tcp/packet.h"

namespace tidewave::net::tcp {
namespace {

void parse(std::string_view input) {
  parse_too_big(input);
  if (const auto packet = parse_ip(input)) has_valid_checksum(*packet);
  const auto segment = parse_segment(input.substr(0, kMaxBurst));
  if (!segment) return;
  std::string again(headers_size({}, *segment), '\0');
  write_headers({}, *segment, segment->payload.size(), again.data());
  again += segment->payload;
  assert(parse_segment(std::string_view(again).substr(ip_header_size({}))) == segment);
}

class Script : Owner {
 public:
  explicit Script(std::string_view input)
      : input_(input),
        connection_(*this,
                    {.send_sequence = kFirst,
                     .receive_sequence = kFirst,
                     .send_window = number(),
                     .send_scale = byte(),
                     .receive_scale = byte(),
                     .mss = 36 + number() % 9000,
                     .has_timestamps = byte() % 2 == 0,
                     .rtt = Duration(number()),
                     .min_rtt = Duration(number())},
                    {}, now_) {}

  void play() {
    while (!input_.empty()) step();
    // Whatever has happened, a finished connection to a silent peer ends.
    connection_.finish();
    int runs = 0;
    for (auto next = run(now_); next; next = run(*next), ++runs) assert(runs < 100'000);
    assert(connection_.state() != State::kOpen && connection_.state() != State::kTimeWait);
  }

 private:
  static constexpr std::uint32_t kFirst = 0xffff'ff00;

  std::uint8_t byte() {
    if (input_.empty()) return 0;
    const std::uint8_t value = input_.front();
    input_.remove_prefix(1);
    return value;
  }

  // Of any magnitude up to eight million.
  std::uint32_t number() {
    const std::uint32_t digits = byte();
    return digits << byte() % 16;
  }

  std::uint32_t near(std::uint64_t offset) {
    const std::uint32_t by = number();
    return kFirst + offset + (byte() < 224 ? by : -by);
  }

  std::optional<Instant> run(Instant now) {
    batch_.give_to(connection_);
    const std::optional<Instant> next = connection_.run(now);
    batch_.begin(connection_);
    // Acknowledgements wait only for as long as some timer does.
    const AwaitedAcks awaited = connection_.awaited_acks();
    assert(next || awaited.after == awaited.last);
    return next;
  }

  void step() {
    switch (byte() % 8) {
      case 0:
        written_ += is_finished_ ? 0 : number() % 500'000;
        break;
      case 1:
        now_ = run(now_).value_or(now_);
        break;
      case 2:
        now_ += Duration(number());
        break;
      case 3:
        read();
        break;
      case 4:
        batch_.give_to(connection_);
        if (byte() < 240) return connection_.packet_too_big(near(connection_.acknowledged()), 600);
        is_finished_ = true;
        connection_.finish();
        break;
      default:
        give();
    }
    assert(connection_.acknowledged() <= connection_.sent() && connection_.sent() <= written_);
    assert(std::ssize(connection_.input()) <= Receiver::kCapacity);
  }

  void read() {
    const std::string_view bytes = connection_.input().substr(0, number());
    for (std::size_t i = 0; i < bytes.size(); ++i) assert(bytes[i] == static_cast<char>(consumed_ + i));
    consumed_ += bytes.size();
    connection_.consume(bytes.size());
  }

  void give() {
    Segment segment{.sequence = near(consumed_ + connection_.input().size()),
                    .acknowledgement = near(connection_.acknowledged()),
                    .window = static_cast<std::uint16_t>(number()),
                    .flags = byte() < 240 ? kAck : byte(),
                    .has_timestamps = byte() % 2 == 1,
                    .timestamp = number(),
                    .timestamp_echo = number(),
                    .sack_count = static_cast<std::uint8_t>(byte() % 5)};
    for (SackBlock& block : std::span(segment.sacks).first(segment.sack_count)) {
      block.from = near(connection_.acknowledged());
      block.to = block.from + number();
    }
    // Each byte is the lowest of its sequence number.
    std::string payload(number() % 20'000, '\0');
    std::ranges::generate(payload, [next = segment.sequence]() mutable { return static_cast<char>(next++); });
    segment.payload = payload;
    const Instant arrived = now_ - Duration(byte());
    if (batch_.add(segment, arrived)) return;
    batch_.give_to(connection_);
    connection_.receive(segment, arrived);
  }

  std::uint64_t unsent() override { return written_ - connection_.sent(); }

  std::size_t send(const Segment& header, std::uint64_t offset, std::size_t size) override {
    assert(headers_size({}, header) <= kMaxHeadersSize);
    if (size == 0) return 0;
    assert(header.sequence == static_cast<std::uint32_t>(kFirst + offset) && header.sack_count == 0);
    assert(size <= kMaxBurst && offset >= connection_.acknowledged());
    assert(offset + size <= (offset == connection_.sent() ? written_ : connection_.sent()));
    return byte() < 224 ? size : number() % size;
  }

  std::string_view input_;
  Instant now_{1h};
  std::uint64_t written_ = 0;
  std::uint64_t consumed_ = 0;
  bool is_finished_ = false;
  AckBatch batch_;
  Connection connection_;
};

}  // namespace
}  // namespace tidewave::net::tcp

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  tidewave::net::tcp::parse(input);
  tidewave::net::tcp::Script(input).play();
  return 0;
}
