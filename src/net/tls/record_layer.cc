#include "net/tls/record_layer.h"

#include "net/tls/openssl.h"

namespace tidewave::net {
namespace {

constexpr std::size_t kLargestSealed = kRecordContentSize + 256;
// Key updates, warnings and empty records cost us work and carry no data, so their number is limited.
constexpr int kMostRecordsWithoutData = 32;

}  // namespace

Aead::Nonce nonce_for(Aead::Nonce iv, std::uint64_t sequence) {
  for (std::size_t i = 0; i < sizeof sequence; ++i) {
    iv[iv.size() - 1 - i] ^= static_cast<char>(sequence >> (8 * i));
  }
  return iv;
}

RecordLayer::Header RecordLayer::header_for(Type type, std::size_t size) {
  return {static_cast<char>(type), 3, 3, static_cast<char>(size >> 8), static_cast<char>(size)};
}

TlsEngine::State RecordLayer::open(std::string_view& input, Buffer& plain, Buffer& wire) {
  State state = State::kOpen;
  while (state == State::kOpen && input.size() >= kHeaderSize) {
    const std::size_t size = as_octets(input.data())[3] << 8 | as_octets(input.data())[4];
    if (size > kLargestSealed) return fail_with(Alert::kRecordOverflow, wire);
    if (input.size() < kHeaderSize + size) break;
    state = open_record(input.substr(0, kHeaderSize), input.substr(kHeaderSize, size), plain, wire);
    input.remove_prefix(kHeaderSize + size);
  }
  return state;
}

TlsEngine::State RecordLayer::on_content(Type type, std::string_view content, Buffer& plain, Buffer& wire) {
  records_without_data_ = type == Type::kData && !content.empty() ? 0 : records_without_data_ + 1;
  if (records_without_data_ > kMostRecordsWithoutData) return fail_with(Alert::kUnexpectedMessage, wire);
  if (type == Type::kData) {
    plain.commit(content.size());
    return State::kOpen;
  }
  if (type == Type::kHandshake && !content.empty()) return on_handshake(content, wire);
  if (type != Type::kAlert || content.empty()) return fail_with(Alert::kUnexpectedMessage, wire);
  if (content.size() != 2) return fail_with(Alert::kDecodeError, wire);
  const Alert alert{content[1]};
  if (alert == Alert::kCloseNotify) return State::kInputClosed;
  return survives(Level{content[0]}, alert) ? State::kOpen : State::kFailed;
}

bool RecordLayer::seal(SendQueue& plain, Buffer& wire) {
  if (!prepare_to_write(wire)) return false;
  std::array<std::string_view, kMostPieces> places;
  const auto pieces = plain.peek(places, kRecordContentSize);
  write_record(Type::kData, pieces, wire);
  plain.consume(size_of(pieces));
  return true;
}

std::optional<RecordLayer::Reserved> RecordLayer::reserve(Buffer& wire) {
  if (!prepare_to_write(wire)) return std::nullopt;
  return next_record();
}

void RecordLayer::write_record(Type type, std::span<const std::string_view> pieces, Buffer& wire) {
  const std::size_t size = size_of(pieces) + overhead();
  const Reserved record = next_record();
  record.sealer->seal(record.sequence, type, pieces, wire.prepare(size));
  wire.commit(size);
}

void RecordLayer::close(Buffer& wire) {
  write_alert(Level::kWarning, Alert::kCloseNotify, wire);
}

void RecordLayer::write_alert(Level level, Alert alert, Buffer& wire) {
  const std::array content{static_cast<char>(level), static_cast<char>(alert)};
  write_record(Type::kAlert, std::array{std::string_view(content.data(), content.size())}, wire);
}

TlsEngine::State RecordLayer::fail_with(Alert alert, Buffer& wire) {
  write_alert(Level::kFatal, alert, wire);
  return State::kFailed;
}

}  // namespace tidewave::net
