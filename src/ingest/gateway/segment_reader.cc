#include "ingest/gateway/segment_reader.h"

#include "ingest/limits.h"
#include "ingest/resolve/key_trial.h"
#include "media/key_frame.h"

namespace tidewave::ingest {
namespace {

// `reading` is that of the upload as it is.
media::Reading read_with_keys(std::string_view upload, media::Reading reading,
                              const std::vector<std::string>& keys) {
  for (const std::string& key : keys) {
    if (!media::is_headless_media(decrypted(upload.substr(0, media::kHeadlessProbe), key))) continue;
    media::Reading opened = media::read_headless(decrypted(upload, key));
    opened.content = reading.content;  // As at an origin that lacks the key.
    return opened;
  }
  return reading;
}

}  // namespace

Uploaded SegmentReader::describe(const std::string& path, const VerifiedBody& upload) const {
  constexpr std::size_t kFourPackets = 752;  // Less MPEG-TS than this is not recognised.
  const std::string_view bytes = upload.bytes().view();
  media::Reading reading = media::read(bytes);
  const auto may_be_encrypted = [&] {
    return reading.container == media::Container::kUnknown && keys && bytes.size() % kCipherBlock == 0;
  };
  if (may_be_encrypted()) reading = read_with_keys(bytes, std::move(reading), *keys);
  const bool is_locked = may_be_encrypted() && bytes.size() >= kFourPackets;
  const timeline::Object object{.digest = upload.digest(),
                                .size = static_cast<std::uint32_t>(bytes.size()),
                                .signature = reading.signature,
                                .key_frame_end = media::key_frame_end(bytes)};
  return {path, object, is_locked, sample_of(bytes), std::move(reading)};
}

SegmentReader UploadedKeys::reader_for(const std::string& channel, std::string_view upload) {
  if (upload.size() == kCipherBlock) keep(channel, upload);
  const auto reader = readers_.find(channel);
  return reader == readers_.end() ? SegmentReader() : reader->second;
}

// Each track may have its own key, and be about to change it.
void UploadedKeys::keep(const std::string& channel, std::string_view key) {
  if (readers_.size() >= kMostChannels && !readers_.contains(channel)) readers_.erase(readers_.begin());
  SegmentReader& reader = readers_[channel];
  auto keys = reader.keys ? *reader.keys : std::vector<std::string>();
  std::erase(keys, key);
  keys.emplace(keys.begin(), key);
  if (keys.size() > 2 * timeline::kMaxTracks) keys.pop_back();
  reader.keys = std::make_shared<const std::vector<std::string>>(std::move(keys));
}

}  // namespace tidewave::ingest
