#include "ingest/gateway/segment_reader.h"

#include "ingest/limits.h"
#include "ingest/resolve/key_trial.h"

namespace tidewave::ingest {

media::Reading SegmentReader::read(const std::string& channel, std::string_view upload) {
  if (upload.size() == kCipherBlock) keep_key(channel, upload);
  media::Reading reading = media::read(upload);
  const auto keys = keys_.find(channel);
  if (reading.container != media::Container::kUnknown || keys == keys_.end() ||
      upload.size() % kCipherBlock != 0)
    return reading;
  for (const std::string& key : keys->second) {
    if (!media::is_headless_media(decrypted(upload.substr(0, media::kHeadlessProbe), key))) continue;
    media::Reading opened = media::read_headless(decrypted(upload, key));
    opened.content = reading.content;  // As at an origin that lacks the key.
    return opened;
  }
  return reading;
}

bool SegmentReader::is_locked(const std::string& channel, std::size_t size,
                              const media::Reading& reading) const {
  constexpr std::size_t kFourPackets = 752;  // Less MPEG-TS than this is not recognised.
  return reading.container == media::Container::kUnknown && keys_.contains(channel) &&
         size % kCipherBlock == 0 && size >= kFourPackets;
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
