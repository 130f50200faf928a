// MPEG-TS: ISO 13818-1, and Apple's MPEG-2 Stream Encryption Format for the stream types of SAMPLE-AES.
#include <fmt/format.h>

#include <map>
#include <set>

#include "media/parse/audio_headers.h"
#include "media/parse/bits.h"
#include "media/parse/containers.h"
#include "media/parse/video_headers.h"

namespace tidewave::media {
namespace {

constexpr std::size_t kLongestSection = 1280;       // With its pointer field.
constexpr std::size_t kLongestPes = 65541;          // Only video's can be longer.
constexpr std::size_t kLongestVideoHeaders = 8192;  // An encoder's SEI messages may come first.
constexpr std::uint8_t kProgramMap = 2;             // A table_id.

// These three are for the packet at the front.
std::uint32_t pid_of(std::string_view packets) {
  return number_at(packets, 1, 2) & 0x1FFF;
}

bool begins_unit(std::string_view packets) {
  return (number_at(packets, 1, 3) & 0x400010) == 0x400010;
}

std::string_view payload_of(std::string_view packets) {
  const std::uint64_t flags = number_at(packets, 3);
  if ((flags & 0x10) == 0) return {};
  return after(packets.substr(0, kTsPacketSize), (flags & 0x20) == 0 ? 4 : 5 + number_at(packets, 4));
}

// Gives the beginning of each PSI section or PES packet of one PID (2.4.3).
class UnitReader {
 public:
  UnitReader(std::string_view packets, std::uint32_t pid) : rest_(packets), pid_(pid) {}

  // Moves to the next unit. If there is none, it stays at the last.
  bool next() {
    for (; rest_.starts_with(kTsSyncByte); rest_ = after(rest_, kTsPacketSize)) {
      if (!begins_unit(rest_) || pid_of(rest_) != pid_) continue;
      unit_ = rest_;
      rest_ = after(rest_, kTsPacketSize);
      return true;
    }
    return false;
  }

  // At least so many bytes of the unit, if it has them.
  std::string head(std::size_t size) const {
    std::string bytes(payload_of(unit_));
    for (auto rest = after(unit_, kTsPacketSize); bytes.size() < size && rest.starts_with(kTsSyncByte);
         rest = after(rest, kTsPacketSize)) {
      if (pid_of(rest) != pid_) continue;
      if (begins_unit(rest)) break;
      bytes += payload_of(rest);
    }
    return bytes;
  }

 private:
  std::string_view unit_;
  std::string_view rest_;
  std::uint32_t pid_;
};

// 2.4.3.6.
std::optional<std::int64_t> presentation_time(std::string_view pes) {
  if (pes.size() < 14 || number_at(pes, 0, 3) != 1 || (number_at(pes, 6, 2) & 0xC080) != 0x8080)
    return std::nullopt;
  const std::uint64_t field = number_at(pes, 9, 5);
  return (field >> 33 & 7) << 30 | (field >> 17 & 0x7FFF) << 15 | (field >> 1 & 0x7FFF);
}

std::string_view data_of(std::string_view pes) {
  return after(pes, 9 + number_at(pes, 8));
}

std::string_view section_in(std::string_view unit) {
  return after(unit, 1 + number_at(unit, 0));
}

// HLS allows one program, so the first PMT is its own, and no PAT is needed. Zero if there is none.
std::uint32_t find_map_pid(std::string_view packets) {
  for (; packets.starts_with(kTsSyncByte); packets = after(packets, kTsPacketSize)) {
    if (begins_unit(packets) && number_at(section_in(payload_of(packets)), 0) == kProgramMap)
      return pid_of(packets);
  }
  return 0;
}

struct MapEntry {
  std::uint8_t type = 0;
  std::string descriptors;

  // The content of the first that has this tag.
  std::optional<std::string_view> descriptor(std::uint8_t tag) const {
    for (std::string_view rest = descriptors; !rest.empty(); rest = after(rest, 2 + number_at(rest, 1))) {
      if (number_at(rest, 0) == tag) return after(rest, 2).substr(0, number_at(rest, 1));
    }
    return std::nullopt;
  }
};

// The PMT's streams by PID, without timed metadata (2.4.4.8).
std::map<std::uint32_t, MapEntry> read_map(std::string_view packets, std::uint32_t pid) {
  constexpr std::uint8_t kId3 = 0x15;
  constexpr std::uint8_t kScte35 = 0x86;
  UnitReader units(packets, pid);
  units.next();
  const std::string unit = units.head(kLongestSection);
  const std::string_view section = section_in(unit);
  const std::size_t size = 3 + (number_at(section, 1, 2) & 0xFFF);
  if (number_at(section, 0) != kProgramMap || size < 12 || size > section.size()) return {};
  std::string_view rest = section.substr(8, size - 12);
  rest = after(rest, 4 + (number_at(rest, 2, 2) & 0xFFF));
  std::map<std::uint32_t, MapEntry> entries;
  while (!rest.empty() && entries.size() < kMostTracks) {
    const std::uint8_t type = number_at(rest, 0);
    const std::size_t length = number_at(rest, 3, 2) & 0xFFF;
    if (type != kId3 && type != kScte35)
      entries[number_at(rest, 1, 2) & 0x1FFF] = {type, std::string(after(rest, 5).substr(0, length))};
    rest = after(rest, 5 + length);
  }
  return entries;
}

// What the PMT alone tells. None for data, and for codecs that are not known here.
std::optional<Stream> declared_stream(const MapEntry& entry) {
  constexpr std::uint8_t kPrivate = 0x06;
  static const std::map<std::uint8_t, const char*> video = {
      {0x02, "mp4v.61"}, {0x1B, "avc1"}, {0xDB, "avc1"}, {0x24, "hvc1"}};
  static const std::map<std::uint8_t, const char*> audio = {
      {0x03, "mp4a.40.34"}, {0x04, "mp4a.40.34"}, {0x0F, "mp4a"}, {0x11, "mp4a"}, {0xCF, "mp4a"},
      {0x81, "ac-3"},       {0xC1, "ac-3"},       {0x87, "ec-3"}, {0xC2, "ec-3"}};
  if (video.contains(entry.type)) return Stream{Kind::kVideo, video.at(entry.type)};
  if (audio.contains(entry.type)) return Stream{Kind::kAudio, audio.at(entry.type)};
  if (entry.type != kPrivate) return std::nullopt;
  // ETSI EN 300 468, annex D.
  if (entry.descriptor(0x6A)) return Stream{Kind::kAudio, "ac-3"};
  if (entry.descriptor(0x7A)) return Stream{Kind::kAudio, "ec-3"};
  if (entry.descriptor(0x05) != "Opus") return std::nullopt;
  const std::uint8_t channels = number_at(entry.descriptor(0x7F).value_or(""), 1);
  return Stream{.kind = Kind::kAudio,
                .codec = "Opus",
                .sample_rate = 48000,
                .channels = channels <= 8 ? channels : std::uint8_t{0}};
}

// The first thing that `read` finds in the first bytes of a stream's PES packets. Not each begins with a
// frame.
template <class Read>
auto find_header(UnitReader units, std::size_t size, const Read& read) {
  constexpr int kMostTries = 8;
  decltype(read("")) header;
  for (int tries = 0; tries < kMostTries && !header && units.next(); ++tries)
    header = read(data_of(units.head(size)));
  return header;
}

Stream with_parameter_set(const UnitReader& units, const Stream& declared) {
  if (declared.codec == "avc1") return find_header(units, kLongestVideoHeaders, read_h264).value_or(declared);
  if (declared.codec == "hvc1") return find_header(units, kLongestVideoHeaders, read_hevc).value_or(declared);
  return declared;
}

// The longest step between the sorted times, and the time after the first hole. Several holes count as one
// step.
std::pair<std::int64_t, std::optional<std::int64_t>> holes_in(const std::vector<std::int64_t>& times) {
  if (times.size() < 2) return {};
  std::vector<std::int64_t> steps(times.size() - 1);
  std::transform(times.begin() + 1, times.end(), times.begin(), steps.begin(), std::minus());
  const auto median = steps.begin() + (std::ssize(steps) - 1) / 2;
  std::ranges::nth_element(steps, median);
  std::int64_t missing = 0;
  std::optional<std::int64_t> first_ends;
  for (std::size_t at = 1; at < times.size(); ++at) {
    const std::int64_t step = times[at] - times[at - 1];
    if (!has_swallowed_hole(step, *median, {.timescale = kMpegTimescale})) continue;
    missing += step - *median;
    first_ends = first_ends.value_or(times[at]);
  }
  return {std::max(std::ranges::max(steps), *median + missing), first_ends};
}

std::optional<Samples> samples_of(std::string_view packets, std::uint32_t pid) {
  UnitReader units(packets, pid);
  std::vector<std::int64_t> times;
  while (units.next()) {
    if (const auto time = presentation_time(units.head(14)))
      times.push_back(times.empty() ? *time : unwrap(*time, times.front()));
  }
  if (times.empty()) return std::nullopt;
  std::ranges::sort(times);
  const auto [longest, hole_ends] = holes_in(times);
  // No frame states its duration. The last of video is taken to be as long as the one before, or as the one
  // before that if a hole lies between them.
  const bool is_video = number_at(units.head(4), 3) >> 4 == 0xE;
  std::int64_t last = times.size() > 1 ? times.back() - times[times.size() - 2] : 0;
  if (last > kMpegTimescale && times.size() > 2) last = times[times.size() - 2] - times[times.size() - 3];
  if (!is_video) last = length_of_audio(data_of(units.head(kLongestPes)), kMpegTimescale);
  return Samples{.track = pid,
                 .start = unwrap(times.front(), kMpegWrap / 2),
                 .length = last == 0 ? 0 : times.back() + last - times.front(),
                 .count = static_cast<std::uint32_t>(times.size()),
                 .longest = longest,
                 .after_longest = hole_ends ? std::optional(times.back() + last - *hole_ends) : std::nullopt};
}

// Only the first video stream and the first audio stream are read through.
void add_main_samples(std::string_view packets, Reading& reading) {
  for (const Kind kind : {Kind::kVideo, Kind::kAudio}) {
    for (const Track& track : reading.tracks) {
      const auto samples = track.stream.kind == kind ? samples_of(packets, track.id) : std::nullopt;
      if (!samples) continue;
      reading.samples.push_back(*samples);
      break;
    }
  }
}

// The PMT is in an init segment, so any stream may be that one.
void add_all_samples(std::string_view packets, Reading& reading) {
  std::set<std::uint32_t> pids;
  for (; packets.starts_with(kTsSyncByte) && pids.size() < kMostTracks;
       packets = after(packets, kTsPacketSize)) {
    if (!begins_unit(packets) || !pids.insert(pid_of(packets)).second) continue;
    if (const auto samples = samples_of(packets, pid_of(packets))) reading.samples.push_back(*samples);
  }
}

}  // namespace

std::size_t key_frame_end_in_transport_stream(std::string_view packets) {
  std::optional<std::uint32_t> video;
  std::size_t end = 0;
  for (auto rest = packets; rest.size() >= kTsPacketSize && rest.starts_with(kTsSyncByte);
       rest.remove_prefix(kTsPacketSize)) {
    if (begins_unit(rest) && pid_of(rest) == video) break;
    if (!video && begins_unit(rest) && number_at(payload_of(rest), 0, 4) >> 4 == 0x1E) {
      // Shaka Packager sets no random_access_indicator.
      UnitReader units(rest, pid_of(rest));
      units.next();
      const std::string head = units.head(kLongestVideoHeaders);
      if (!begins_with_key_frame(data_of(head))) return 0;
      video = pid_of(rest);
    }
    if (pid_of(rest) == video) end = packets.size() - rest.size() + kTsPacketSize;
  }
  return end;
}

Reading read_transport_stream(std::string_view packets) {
  constexpr std::size_t kLongestHeaders = 280;  // Of a PES packet and its first audio frame.
  constexpr std::uint8_t kLanguage = 0x0A;
  const std::uint32_t map_pid = find_map_pid(packets);
  const auto map = read_map(packets, map_pid);
  Reading reading;
  std::string layout = map.empty() ? "" : fmt::format("PMT {}", map_pid);
  for (const auto& [pid, entry] : map) {
    const UnitReader units(packets, pid);
    const auto frame = find_header(units, kLongestHeaders, AudioFrame::at);
    layout += fmt::format(", PID {} type {}{}", pid, entry.type, frame ? " " + frame->layout() : "");
    const std::optional<Stream> declared = declared_stream(entry);
    if (!declared) continue;
    const bool has_frame = frame && declared->kind == Kind::kAudio;
    Stream stream = has_frame ? frame->stream() : with_parameter_set(units, *declared);
    stream.language = language_of(entry.descriptor(kLanguage).value_or("").substr(0, 3));
    reading.tracks.push_back({.id = pid, .stream = std::move(stream), .timescale = kMpegTimescale});
  }
  map.empty() ? add_all_samples(packets, reading) : add_main_samples(packets, reading);
  if (!map.empty() || !reading.samples.empty()) reading.container = Container::kTs;
  reading.signature = signature_of(layout);
  return reading;
}

}  // namespace tidewave::media
