// Tiny segments with given times and codecs. Their containers and codec headers are valid, but their frames
// hold only the payload, so nothing decodes them. They share no code with the readers in src/media.
#pragma once

#include <array>
#include <bit>
#include <boost/crc.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/text.h"
#include "base/time.h"

namespace tidewave::segments {

enum class Codec : std::uint8_t { kH264, kHevc, kAac, kAc3, kAc4 };  // AC-4 is only for fMP4.

struct Clip {
  std::vector<Codec> codecs{Codec::kH264};  // A stream for each. Audio is stereo at 48 kHz.
  Duration start{};
  Duration length = 2s;
  std::string payload;  // Any text under 60 KB. It changes the bytes and their content checksum, and no more.
  std::uint16_t width = 1280;  // Both are even.
  std::uint16_t height = 720;
  Duration edit{};  // In fMP4, how much of `start` is in the init segment's edit list, and not in `tfdt`.
};

namespace detail {

inline constexpr std::uint64_t kTimestampMask = (std::uint64_t{1} << 33) - 1;

inline std::string hex(std::string_view digits) {
  return from_hex(digits).value_or("");
}

inline std::string big_endian(std::uint64_t number, int size) {
  std::string bytes;
  while (size-- > 0) bytes += static_cast<char>(number >> 8 * size);
  return bytes;
}

inline std::string zeros(std::size_t count) {
  return std::string(count, '\0');  // NOLINT(modernize-return-braced-init-list): that would be two bytes.
}

inline bool is_video(Codec codec) {
  return codec == Codec::kH264 || codec == Codec::kHevc;
}

inline std::int64_t timescale_of(Codec codec) {
  return is_video(codec) ? 90000 : 48000;
}

inline std::int64_t ticks(Duration time, std::int64_t timescale = 90000) {
  return time / 1s * timescale + (time % 1s * timescale + 500ms) / 1s;
}

class BitWriter {
 public:
  BitWriter& bits(std::uint32_t number, int count) {
    while (count-- > 0) {
      if (used_++ % 8 == 0) bytes_ += '\0';
      bytes_.back() = static_cast<char>(bytes_.back() | (number >> count & 1) << (8 - used_ % 8) % 8);
    }
    return *this;
  }
  BitWriter& golomb(std::initializer_list<int> numbers) {
    for (const std::uint32_t number : numbers)
      bits(number + 1, 2 * static_cast<int>(std::bit_width(number + 1)) - 1);
    return *this;
  }
  std::string finish() { return bits(1, 1).bytes_; }

 private:
  std::string bytes_;
  int used_ = 0;
};

// Constrained Baseline, level 3.1: avc1.42c01f.
inline std::string h264_sps(const Clip& clip) {
  BitWriter sps;
  sps.golomb({0, 0, 2, 1}).bits(0, 1).golomb({(clip.width - 1) / 16, (clip.height - 1) / 16}).bits(7, 3);
  return hex("6742c01f") +
         sps.golomb({0, (-clip.width & 15) / 2, 0, (-clip.height & 15) / 2}).bits(0, 1).finish();
}

// Main, level 3.1: hvc1.1.6.L93.90.
inline std::string hevc_sps(const Clip& clip) {
  BitWriter sps;
  sps.golomb({0, 1, (clip.width + 7) & ~7, (clip.height + 7) & ~7}).bits(1, 1);
  sps.golomb({0, (-clip.width & 7) / 2, 0, (-clip.height & 7) / 2, 0, 0, 4}).bits(1, 1);
  sps.golomb({1, 0, 0, 0, 3, 0, 3, 0, 0}).bits(0, 4).golomb({0}).bits(0, 5);
  return hex("42010101600000030090000003000003005d") + sps.finish();
}

inline std::string video_frame(Codec codec, const Clip& clip) {
  const std::string start = hex("00000001");
  return start + (codec == Codec::kH264 ? h264_sps(clip) + start + hex("6588")
                                        : hevc_sps(clip) + start + hex("2601af"));
}

inline std::string audio_frame(Codec codec) {
  return codec == Codec::kAac ? hex("fff14c80011ffce0") : hex("0b770000004040") + zeros(121);
}

// At 90 kHz.
inline std::int64_t audio_frame_ticks(Codec codec) {
  return codec == Codec::kAac ? 1920 : 2880;
}

// The packets of one PID, for these sections or PES packets.
inline std::string packets(std::size_t pid, std::initializer_list<std::string_view> units) {
  std::string all;
  for (const std::string_view unit : units) {
    for (std::size_t at = 0; at < unit.size(); at += 184) {
      const std::string_view part = unit.substr(at, 184);
      const std::size_t stuffing = 184 - part.size();
      const std::size_t flags = (at == 0 ? 0x400000 : 0) | (stuffing > 0 ? 0x30 : 0x10);
      all += big_endian(0x47000000 | flags | pid << 8 | all.size() / 188 % 16, 4);
      all += (big_endian(stuffing - 1, 1) + zeros(1) + std::string(182, '\xFF')).substr(0, stuffing);
      all += part;
    }
  }
  return all;
}

inline std::string section(int table, const std::string& content) {
  const std::string all =
      big_endian(table, 1) + big_endian(0xB009 + content.size(), 2) + hex("0001c10000") + content;
  return zeros(1) + all +
         big_endian(boost::crc<32, 0x04C11DB7, 0xFFFFFFFF, 0, false, false>(all.data(), all.size()), 4);
}

inline std::string pes(int stream_id, std::uint64_t time, const std::string& content) {
  time &= kTimestampMask;
  const std::uint64_t pts =
      0x2100010001 | (time >> 30) << 33 | (time >> 15 & 0x7FFF) << 17 | (time & 0x7FFF) << 1;
  return big_endian(0x100 | stream_id, 4) + big_endian(8 + content.size(), 2) + hex("848005") +
         big_endian(pts, 5) + content;
}

inline std::string box(std::string_view type, const std::string& content) {
  return big_endian(8 + content.size(), 4).append(type) + content;
}

inline std::string sample_entry(Codec codec, const Clip& clip) {
  const std::string audio = big_endian(1, 8) + zeros(8) + hex("0002001000000000bb800000");
  if (codec == Codec::kAc3) return box("ac-3", audio + box("dac3", hex("101000")));
  if (codec == Codec::kAc4) return box("ac-4", audio);
  if (codec == Codec::kAac)
    return box("mp4a",
               audio + box("esds", hex("00000000031900000004114015") + zeros(11) + hex("05021190060102")));
  const std::string video = big_endian(1, 8) + zeros(16) + big_endian(clip.width, 2) +
                            big_endian(clip.height, 2) + hex("0048000000480000000000000001") + zeros(32) +
                            hex("0018ffff");
  std::string sps = codec == Codec::kH264 ? h264_sps(clip) : hevc_sps(clip);
  sps.insert(0, big_endian(sps.size(), 2));
  if (codec == Codec::kH264) return box("avc1", video + box("avcC", hex("0142c01fffe1") + sps + zeros(1)));
  return box("hvc1", video + box("hvcC", hex("0101600000009000000000005df000fcfdf8f800000f01a10001") + sps));
}

inline std::string unity_matrix() {
  return hex("00010000") + zeros(12) + hex("00010000") + zeros(12) + hex("40000000");
}

inline std::string track_box(std::size_t id, Codec codec, const Clip& clip) {
  const std::string header =
      big_endian(3, 4) + zeros(8) + big_endian(id, 4) + zeros(24) + unity_matrix() + zeros(8);
  const std::string edits = hex("0100000000000002") + big_endian(ticks(clip.edit), 8) +
                            hex("ffffffffffffffff00010000") + zeros(16) + hex("00010000");
  const std::string table = box("stsd", big_endian(1, 8) + sample_entry(codec, clip)) +
                            box("stts", zeros(8)) + box("stsc", zeros(8)) + box("stsz", zeros(12)) +
                            box("stco", zeros(8));
  const std::string media =
      box("mdhd", zeros(12) + big_endian(timescale_of(codec), 4) + hex("0000000055c40000")) +
      box("hdlr", zeros(8) + (is_video(codec) ? "vide" : "soun") + zeros(13)) +
      box("minf", box("stbl", table));
  return box("trak", box("tkhd", header) + (clip.edit > 0s ? box("edts", box("elst", edits)) : "") +
                         box("mdia", media));
}

inline std::string id3_tag(std::string_view owner, const std::string& data) {
  const auto sized = [](std::size_t size) {
    return big_endian((size >> 14) << 16 | (size >> 7 & 127) << 8 | (size & 127), 4);
  };
  const std::string content = std::string(owner) + zeros(1) + data;
  return "ID3" + hex("040000") + sized(10 + content.size()) + "PRIV" + sized(content.size()) + zeros(2) +
         content;
}

}  // namespace detail

// Each stream has two frames, which span the clip. Audio needs a length of 100 ms or more.
inline std::string ts_segment(const Clip& clip) {
  using namespace detail;
  constexpr std::array kStreamTypes{0x1B, 0x24, 0x0F, 0x81};
  constexpr std::array kStreamIds{0xE0, 0xE0, 0xC0, 0xBD};
  const std::int64_t start = ticks(clip.start);
  const std::int64_t length = ticks(clip.length);
  std::string map = hex("fffff000");
  std::string streams;
  for (std::size_t pid = 256; const Codec codec : clip.codecs) {
    const int id = kStreamIds[static_cast<int>(codec)];
    const std::string frame = is_video(codec) ? video_frame(codec, clip) : audio_frame(codec);
    const std::int64_t last = is_video(codec) ? length / 2 : length - audio_frame_ticks(codec);
    map += big_endian(kStreamTypes[static_cast<int>(codec)], 1) + big_endian(0xE000 | pid, 2) + hex("f000");
    streams += packets(pid++, {pes(id, start, frame + clip.payload), pes(id, start + last, frame)});
  }
  return packets(0, {section(0, hex("0001f000"))}) + packets(4096, {section(2, map)}) + streams;
}

// It does not depend on the clip's start and length.
inline std::string fmp4_init(const Clip& clip) {
  using namespace detail;
  std::string movie = box("mvhd", zeros(12) + big_endian(90000, 4) + hex("00000000000100000100") + zeros(10) +
                                      unity_matrix() + zeros(24) + hex("ffffffff"));
  std::string defaults;
  for (std::size_t id = 1; const Codec codec : clip.codecs) {
    movie += track_box(id, codec, clip);
    defaults += box("trex", big_endian(id++, 8) + big_endian(1, 4) + zeros(12));
  }
  return box("ftyp", "iso6" + zeros(4)) + box("moov", movie + box("mvex", defaults)) +
         box("free", clip.payload);
}

// Each stream has one sample, which is the payload.
inline std::string fmp4_segment(const Clip& clip) {
  using namespace detail;
  const std::size_t data_offset = 32 + 72 * clip.codecs.size();
  std::string fragment = box("mfhd", big_endian(1, 8));
  for (std::size_t id = 1; const Codec codec : clip.codecs) {
    const std::int64_t timescale = timescale_of(codec);
    const std::string sample =
        big_endian(ticks(clip.length, timescale), 4) + big_endian(clip.payload.size(), 4);
    fragment += box(
        "traf", box("tfhd", hex("00020000") + big_endian(id++, 4)) +
                    box("tfdt", hex("01000000") + big_endian(ticks(clip.start - clip.edit, timescale), 8)) +
                    box("trun", hex("0000030100000001") + big_endian(data_offset, 4) + sample));
  }
  return box("moof", fragment) + box("mdat", clip.payload);
}

// AAC, unless the clip's first codec is AC-3. The length is rounded to whole frames.
inline std::string packed_audio(const Clip& clip) {
  using namespace detail;
  const Codec codec = clip.codecs.front() == Codec::kAc3 ? Codec::kAc3 : Codec::kAac;
  std::string all = id3_tag("com.apple.streaming.transportStreamTimestamp",
                            big_endian(ticks(clip.start) & kTimestampMask, 8)) +
                    id3_tag("payload", clip.payload);
  const std::int64_t frame = audio_frame_ticks(codec);
  for (std::int64_t time = frame / 2; time < ticks(clip.length); time += frame) all += audio_frame(codec);
  return all;
}

}  // namespace tidewave::segments
