#include "media/parse/audio_headers.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "media/parse/bits.h"

namespace tidewave::media {
namespace {

using Codec = AudioFrame::Codec;
template <std::size_t Size>
using Table = std::array<std::uint32_t, Size>;  // Reserved codes give zero.

constexpr Table<16> kAacRates{96000, 88200, 64000, 48000, 44100, 32000, 24000,
                              22050, 16000, 12000, 11025, 8000,  7350};
constexpr Table<16> kAacChannels{0, 1, 2, 3, 4, 5, 6, 8, 0, 0, 0, 7, 8, 24, 8};
constexpr std::uint32_t kHeAac = 5;
constexpr std::uint32_t kHeAacV2 = 29;
constexpr Table<4> kDolbyRates{48000, 44100, 32000};

// ISO 14496-3, 1.A.2.2.
AudioFrame adts_frame(std::string_view bytes) {
  BitReader header(after(bytes, 2));
  AudioFrame frame{.codec = Codec::kAac, .profile_code = header.bits(2), .rate_code = header.bits(4)};
  header.skip(1);
  frame.channels_code = header.bits(3);
  header.skip(4);
  frame.size = header.bits(13);
  header.skip(11);
  frame.samples = 1024 * (header.bits(2) + 1);
  frame.sample_rate = kAacRates[frame.rate_code];
  return frame;
}

// ISO 11172-3, 2.4.2.3, and ISO 13818-3. Layer I gets no size.
AudioFrame mpeg_frame(std::uint32_t header) {
  constexpr Table<4> kRates{44100, 48000, 32000};
  constexpr Table<16> kLayer2{0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384};
  constexpr Table<16> kLayer3{0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320};
  constexpr Table<16> kMpeg2{0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160};
  const std::uint32_t version = header >> 19 & 3;
  const std::uint32_t layer = 4 - (header >> 17 & 3);
  const bool is_mpeg1 = version == 3;
  AudioFrame frame{.codec = Codec::kMpeg,
                   .profile_code = header >> 17 & 15,
                   .rate_code = header >> 10 & 3,
                   .channels_code = (header >> 6 & 3) == 3 ? 1U : 2U,
                   .samples = is_mpeg1 || layer == 2 ? 1152U : 576U};
  frame.sample_rate = version == 1 ? 0 : kRates[frame.rate_code] / (4 - version);
  const auto& mpeg1 = layer == 2 ? kLayer2 : kLayer3;
  const std::uint32_t kilobits = (is_mpeg1 ? mpeg1 : kMpeg2)[header >> 12 & 15];
  if (frame.sample_rate != 0 && (layer == 2 || layer == 3))
    frame.size = frame.samples * kilobits * 125 / frame.sample_rate + (header >> 9 & 1);
  return frame;
}

// ETSI TS 102 366, 4.3.
AudioFrame ac3_frame(std::string_view bytes) {
  constexpr Table<32> kKilobits{32,  40,  48,  56,  64,  80,  96,  112, 128, 160,
                                192, 224, 256, 320, 384, 448, 512, 576, 640};
  BitReader header(after(bytes, 4));
  AudioFrame frame{.codec = Codec::kAc3, .rate_code = header.bits(2), .samples = 1536};
  frame.sample_rate = kDolbyRates[frame.rate_code];
  const std::size_t kilobits = kKilobits[header.bits(5)];
  const bool is_padded = header.flag() && frame.sample_rate == 44100;
  if (frame.sample_rate != 0) frame.size = 2 * (kilobits * 96000 / frame.sample_rate + int{is_padded});
  header.skip(8);
  const std::uint32_t mode = header.bits(3);
  if ((mode & 1) != 0 && mode != 1) header.skip(2);  // cmixlev
  if ((mode & 4) != 0 || mode == 2) header.skip(2);  // surmixlev or dsurmod
  frame.channels_code = mode << 1 | header.bits(1);
  return frame;
}

// ETSI TS 102 366, E.1.2. Other substreams than the first cover the same time again.
AudioFrame ec3_frame(std::string_view bytes) {
  constexpr Table<4> kBlocks{1, 2, 3, 6};
  BitReader header(after(bytes, 2));
  const bool is_dependent = header.bits(2) == 1;
  const bool is_first = header.bits(3) == 0 && !is_dependent;
  AudioFrame frame{.codec = Codec::kEc3, .size = std::size_t{2} * (header.bits(11) + 1)};
  frame.rate_code = header.bits(2);
  frame.sample_rate = kDolbyRates[frame.rate_code];
  frame.samples = kBlocks[header.bits(2)] * (is_first ? 256 : 0);
  frame.channels_code = header.bits(4);
  return frame;
}

// The content of the descriptor at the front, if it has this tag (ISO 14496-1, 8.3.3).
std::string_view descriptor(std::string_view bytes, std::uint8_t tag) {
  if (number_at(bytes, 0) != tag) return {};
  std::size_t at = 1;
  std::size_t size = number_at(bytes, at) & 0x7F;
  while (at < 4 && number_at(bytes, at) >= 0x80) size = size << 7 | (number_at(bytes, ++at) & 0x7F);
  return after(bytes, at + 1).substr(0, size);
}

// The DecoderConfigDescriptor of an `esds` box (ISO 14496-1, 7.2.6.5 and 7.2.6.6).
std::string_view decoder_in(std::string_view box) {
  std::string_view rest = descriptor(after(box, 4), 3);
  const std::uint64_t flags = number_at(rest, 2);
  rest = after(rest, (flags & 0x80) != 0 ? 5 : 3);
  if ((flags & 0x40) != 0) rest = after(rest, 1 + number_at(rest, 0));
  if ((flags & 0x20) != 0) rest = after(rest, 2);
  return descriptor(rest, 4);
}

// From a program_config_element (ISO 14496-3, 4.4.1.1).
std::vector<AacElement> elements_in(BitReader& program) {
  program.skip(10);
  std::uint32_t full_range = 0;
  for (int side = 0; side < 3; ++side) full_range += program.bits(4);
  std::uint32_t low = program.bits(2);
  program.skip(7);
  for (const std::size_t mixdown : {4, 4, 3}) program.skip(program.flag() ? mixdown : 0);
  std::vector<AacElement> elements;
  while (full_range-- > 0)
    elements.push_back({program.flag() ? AacElement::kPair : AacElement::kSingle, program.bits(4)});
  while (low-- > 0) elements.push_back({AacElement::kLowFrequency, program.bits(4)});
  return program.ran_out() ? std::vector<AacElement>() : elements;
}

}  // namespace

// ISO 14496-3, table 1.19.
std::vector<AacElement> aac_elements_of(std::uint32_t configuration) {
  constexpr std::array<std::string_view, 16> kLayouts{"", "S", "P", "SP",    "SPS",   "SPP", "SPPL", "SPPPL",
                                                      "", "",  "",  "SPPSL", "SPPPL", "",    "SPPLP"};
  std::vector<AacElement> elements;
  std::array<std::uint32_t, 4> counts{};
  for (const char letter : kLayouts.at(configuration)) {
    const auto type = static_cast<AacElement::Type>(std::string_view("SP L").find(letter));
    elements.push_back({type, counts.at(type)++});
  }
  return elements;
}

std::uint8_t dolby_channels(std::uint32_t code) {
  constexpr Table<8> kFullRange{2, 1, 2, 3, 3, 4, 4, 5};
  return kFullRange[code >> 1 & 7] + (code & 1);
}

std::optional<AacConfig> aac_config_in(std::string_view box) {
  const std::string_view decoder = decoder_in(box);
  const std::string_view bytes = descriptor(after(decoder, 13), 5);
  const std::uint64_t type = number_at(decoder, 0);
  if ((type != 0x40 && (type < 0x66 || type > 0x68)) || bytes.size() < 2) return std::nullopt;
  AacConfig config;
  BitReader rest(bytes);
  const auto object_type = [&] {
    const std::uint32_t code = rest.bits(5);
    return code == 31 ? 32 + rest.bits(6) : code;
  };
  const auto rate = [&] {
    const std::uint32_t code = rest.bits(4);
    return code == 15 ? rest.bits(24) : kAacRates[code];
  };
  config.core_type = config.object_type = object_type();
  config.core_rate = config.sample_rate = rate();
  config.channels_code = rest.bits(4);
  if (config.object_type == kHeAac || config.object_type == kHeAacV2) {
    config.sample_rate = rate();
    config.core_type = object_type();
  }
  if (config.core_type < 1 || config.core_type > 4) return config;
  config.frame_samples = rest.flag() ? 960 : 1024;
  rest.skip(rest.flag() ? 15 : 1);  // coreCoderDelay and extensionFlag
  config.elements = config.channels_code == 0 ? elements_in(rest) : aac_elements_of(config.channels_code);
  return config;
}

std::optional<std::uint32_t> aac_rate_code(std::uint32_t sample_rate) {
  const auto* found = std::ranges::find(kAacRates, sample_rate);
  if (sample_rate == 0 || found == kAacRates.end()) return std::nullopt;
  return found - kAacRates.begin();
}

std::optional<AudioFrame> AudioFrame::at(std::string_view bytes) {
  const std::uint32_t header = number_at(bytes, 0, 4);
  if (header >> 16 == 0x0B77) return number_at(bytes, 5) >> 3 > 10 ? ec3_frame(bytes) : ac3_frame(bytes);
  if ((header >> 16 & 0xFFF6) == 0xFFF0) return adts_frame(bytes);
  if (header >> 21 == 0x7FF) return mpeg_frame(header);
  return std::nullopt;
}

Stream AudioFrame::stream() const {
  Stream stream{.kind = Kind::kAudio, .sample_rate = sample_rate};
  if (codec == Codec::kAac) {
    stream.codec = fmt::format("mp4a.40.{}", profile_code + 1);
    stream.channels = kAacChannels[channels_code];
  } else if (codec == Codec::kMpeg) {
    stream.codec = (profile_code & 3) == 2 ? "mp4a.40.33" : "mp4a.40.34";
    stream.channels = channels_code;
  } else {
    stream.codec = codec == Codec::kAc3 ? "ac-3" : "ec-3";
    stream.channels = dolby_channels(channels_code);
  }
  return stream;
}

std::string AudioFrame::layout() const {
  const std::string format = fmt::format("rate {} channels {}", rate_code, channels_code);
  if (codec == Codec::kAac) return fmt::format("aac profile {} {}", profile_code, format);
  if (codec == Codec::kMpeg) return fmt::format("mpeg audio {} {}", profile_code, format);
  return fmt::format("{} {}", stream().codec, format);
}

std::int64_t length_of_audio(std::string_view bytes, std::uint32_t timescale) {
  constexpr std::size_t kShortestFrame = 7;
  std::optional<AudioFrame> frame = AudioFrame::at(bytes);
  const std::uint32_t sample_rate = frame ? frame->sample_rate : 0;
  std::int64_t samples = 0;
  for (; frame && frame->size >= kShortestFrame; frame = AudioFrame::at(bytes)) {
    samples += frame->samples;
    bytes = after(bytes, frame->size);
  }
  return rescale(samples, sample_rate, timescale);
}

void read_esds(std::string_view box, Stream& stream) {
  const std::uint64_t type = number_at(decoder_in(box), 0);
  if (type == 0x69 || type == 0x6B) stream.codec = "mp4a.40.34";
  const std::optional<AacConfig> config = aac_config_in(box);
  if (!config) return;
  stream.codec = fmt::format("mp4a.40.{}", config->object_type);
  stream.sample_rate = config->sample_rate;
  // Without a configuration, a program has the layout. The sample entry may then say 2 for any.
  const auto pairs = std::ranges::count(config->elements, AacElement::kPair, &AacElement::type);
  const std::size_t channels =
      config->channels_code == 0 ? config->elements.size() + pairs : kAacChannels[config->channels_code];
  if (channels != 0) stream.channels = config->object_type == kHeAacV2 ? 2 : channels;
}

// ETSI TS 102 366, F.4.
void read_dac3(std::string_view box, Stream& stream) {
  stream.channels = dolby_channels(number_at(box, 1) >> 2);
}

// ETSI TS 102 366, F.6. As with frames, only the first substream's channels count.
void read_dec3(std::string_view box, Stream& stream) {
  stream.channels = dolby_channels(number_at(box, 3));
}

// It begins with STREAMINFO (RFC 9639, 8.2). A sample entry cannot hold a rate above 65,535.
void read_dfla(std::string_view box, Stream& stream) {
  BitReader info(after(box, 18));
  stream.sample_rate = info.bits(20);
  stream.channels = info.bits(3) + 1;
}

}  // namespace tidewave::media
