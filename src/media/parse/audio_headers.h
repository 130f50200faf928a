// Reads the headers of audio frames, and the configuration boxes of MP4's audio sample entries.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "media/stream.h"

namespace tidewave::media {

// Of the ID3 frame that holds packed audio's timestamp.
inline constexpr std::string_view kTimestampOwner = "com.apple.streaming.transportStreamTimestamp";

// AAC's sampling_frequency_index. None if the rate has none.
std::optional<std::uint32_t> aac_rate_code(std::uint32_t sample_rate);

// From AC-3's `acmod`, followed by the bit `lfeon`.
std::uint8_t dolby_channels(std::uint32_t code);

// One channel of AAC, or a pair.
struct AacElement {
  enum Type : std::uint8_t { kSingle = 0, kPair = 1, kLowFrequency = 3 };

  Type type = kSingle;
  std::uint32_t tag = 0;
};

// Of a channelConfiguration. Empty for a reserved one, and for 22.2.
std::vector<AacElement> aac_elements_of(std::uint32_t configuration);

// An AudioSpecificConfig (ISO 14496-3, 1.6.2.1).
struct AacConfig {
  std::uint32_t object_type = 0;
  std::uint32_t sample_rate = 0;
  std::uint32_t core_type = 0;  // These two differ from those in HE-AAC.
  std::uint32_t core_rate = 0;
  std::uint32_t channels_code = 0;
  std::uint32_t frame_samples = 0;  // These two are known if the core is AAC Main, LC, SSR or LTP.
  std::vector<AacElement> elements;
};

// From the content of an `esds` box. None if that is of another codec.
std::optional<AacConfig> aac_config_in(std::string_view box);

// The header of an ADTS, MPEG audio, AC-3 or E-AC-3 frame. SAMPLE-AES leaves it in the clear.
struct AudioFrame {
  enum class Codec : std::uint8_t { kAac, kMpeg, kAc3, kEc3 };

  Codec codec = Codec::kAac;
  // These three are as the header codes them.
  std::uint32_t profile_code = 0;
  std::uint32_t rate_code = 0;
  std::uint32_t channels_code = 0;
  std::uint32_t sample_rate = 0;  // Zero, like the size, if the header has a reserved value.
  std::uint32_t samples = 0;
  std::size_t size = 0;

  // None if no frame begins here.
  static std::optional<AudioFrame> at(std::string_view bytes);

  Stream stream() const;
  // Its part of a signature's text.
  std::string layout() const;
};

// How long the frames last that follow each other from the start of `bytes`. Zero if there is none.
std::int64_t length_of_audio(std::string_view bytes, std::uint32_t timescale);

// Each corrects what the sample entry said, from the content of the box that it is named for.
void read_esds(std::string_view box, Stream& stream);
void read_dac3(std::string_view box, Stream& stream);
void read_dec3(std::string_view box, Stream& stream);
void read_dfla(std::string_view box, Stream& stream);

}  // namespace tidewave::media
