#include "ingest/segment_reader.h"

#include "hls/signature.h"
#include "ingest/key_trial.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

constexpr std::size_t kPacketSize = 188;
constexpr std::size_t kLongestTags = 2048;  // Of those before packed audio that are read past.

bool opens_transport_stream(std::string_view key, std::string_view upload) {
  const std::string start = decrypted(upload.substr(0, 4 * kPacketSize), key);
  const auto has_sync_byte = [&](std::size_t packet) {
    return packet * kPacketSize < start.size() && start[packet * kPacketSize] == 0x47;
  };
  return has_sync_byte(1) && has_sync_byte(2) && has_sync_byte(3);
}

}  // namespace

SegmentReader::Reading SegmentReader::read(const std::string& channel, std::string_view upload) {
  if (upload.size() == kCipherBlock) keep_key(channel, upload);
  const std::uint32_t signature = hls::media_signature(upload);
  const auto keys = keys_.find(channel);
  if (signature != 0 || keys == keys_.end() || upload.size() % kCipherBlock != 0) return {signature};
  for (const std::string& key : keys->second) {
    if (opens_transport_stream(key, upload))
      return {hls::media_signature(std::string_view(decrypted(upload, key)).substr(kPacketSize))};
    if (const auto audio = hls::headless_audio_signature(decrypted(upload.substr(0, kLongestTags), key)))
      return {audio};
  }
  return {.is_locked = upload.size() >= 4 * kPacketSize};
}

// Each track may have its own key, and be about to change it.
void SegmentReader::keep_key(const std::string& channel, std::string_view key) {
  if (keys_.size() >= kMostChannels && !keys_.contains(channel)) keys_.erase(keys_.begin());
  std::deque<std::string>& keys = keys_[channel];
  std::erase(keys, key);
  keys.emplace_front(key);
  if (keys.size() > 2 * timeline::kMaxTracks) keys.pop_back();
}

}  // namespace tidewave::ingest
