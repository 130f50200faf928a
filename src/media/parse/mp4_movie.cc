// The tracks of an init segment (ISO 14496-12, 8.2 to 8.6).
#include <fmt/format.h>

#include <map>
#include <set>

#include "base/text.h"
#include "media/parse/audio_headers.h"
#include "media/parse/boxes.h"
#include "media/parse/containers.h"
#include "media/parse/video_headers.h"
#include "media/silent_frames.h"

namespace tidewave::media {
namespace {

// What follows the two creation times: the timescale of `mvhd` and `mdhd`, and the track_ID of `tkhd`.
std::uint32_t field_after_times(std::string_view header) {
  return number_at(header, 4 + 2 * time_size(header), 4);
}

std::string language_in(std::string_view media_header) {
  BitReader packed(after(media_header, 8 + 3 * time_size(media_header)));
  packed.skip(1);
  std::string code;
  while (code.size() < 3) code += static_cast<char>(0x60 + packed.bits(5));
  return language_of(code);
}

// Empty edits delay the track, and the first other edit names the media time that is shown first (8.6.6).
std::int64_t edit_offset(std::string_view list, std::uint32_t movie_timescale, std::uint32_t timescale) {
  const std::size_t size = time_size(list);
  std::uint64_t offset = 0;
  for (list = after(list, 8); list.size() >= 2 * size; list = after(list, 2 * size + 4)) {
    const bool is_empty = number_at(list, size) == 0xFF;
    if (!is_empty) return static_cast<std::int64_t>(offset - number_at(list, size, size));
    offset += rescale(static_cast<std::int64_t>(number_at(list, 0, size)), movie_timescale, timescale);
  }
  return static_cast<std::int64_t>(offset);
}

std::string_view boxes_of_entry(Kind kind, const Box& entry) {
  return after(entry.content, kind == Kind::kVideo ? 78 : 28);
}

std::optional<std::string> scheme_of(Kind kind, const Box& entry) {
  if (!entry.type.starts_with("enc")) return std::nullopt;
  return std::string(after(box_at(boxes_of_entry(kind, entry), {"sinf", "schm"}), 4).substr(0, 4));
}

// None if the codec's name is not fit to stand in a manifest.
std::optional<Stream> read_sample_entry(Kind kind, const Box& entry) {
  static const std::map<std::string_view, void (*)(std::string_view, Stream&)> readers = {
      {"avcC", read_avcc}, {"hvcC", read_hvcc}, {"av1C", read_av1c}, {"vpcC", read_vpcc},
      {"esds", read_esds}, {"dac3", read_dac3}, {"dec3", read_dec3}, {"dfLa", read_dfla}};
  const std::string_view boxes = boxes_of_entry(kind, entry);
  // Encryption renames the entry, and keeps its first name within (8.12).
  Stream stream{kind,
                std::string(entry.type.starts_with("enc") ? box_at(boxes, {"sinf", "frma"}) : entry.type)};
  const auto is_plain = [](unsigned char each) { return std::isalnum(each) != 0 || each == '-'; };
  if (stream.codec.size() != 4 || !std::ranges::all_of(stream.codec, is_plain)) return std::nullopt;
  if (kind == Kind::kSubtitles) return stream;
  // With rotating keys it may be all zeros (ISO/IEC 23001-7, 8.2).
  const std::string_view key_id = after(box_at(boxes, {"sinf", "schi", "tenc"}), 8).substr(0, 16);
  if (key_id.size() == 16 && key_id.find_first_not_of('\0') != std::string_view::npos)
    stream.key_id = to_hex(key_id);
  if (kind == Kind::kVideo) {
    stream.width = number_at(entry.content, 24, 2);
    stream.height = number_at(entry.content, 26, 2);
  } else {
    stream.channels = number_at(entry.content, 17);
    stream.sample_rate = number_at(entry.content, 24, 2);
  }
  for (const auto& [type, read] : readers) {
    if (const std::string_view box = box_at(boxes, {type}); !box.empty()) read(box, stream);
  }
  return stream;
}

}  // namespace

void read_movie(std::string_view movie, Reading& reading) {
  static const std::map<std::string_view, Kind> kinds = {
      {"vide", Kind::kVideo}, {"soun", Kind::kAudio}, {"text", Kind::kSubtitles}, {"subt", Kind::kSubtitles}};
  const std::uint32_t movie_timescale = field_after_times(box_at(movie, {"mvhd"}));
  std::string_view defaults = box_at(movie, {"mvex"});
  std::set<std::string> layout;
  std::size_t count = 0;
  while (const auto box = take_box(movie)) {
    if (box->type != "trak" || ++count > kMostTracks) continue;
    const std::string_view media = box_at(box->content, {"mdia"});
    const auto kind = kinds.find(after(box_at(media, {"hdlr"}), 8).substr(0, 4));
    std::string_view entries = after(box_at(media, {"minf", "stbl", "stsd"}), 8);
    const Box entry = take_box(entries).value_or(Box{});
    if (kind == kinds.end()) continue;
    if (kind->second == Kind::kVideo) layout.emplace(entry.type);
    if (kind->second == Kind::kAudio) {
      layout.insert(fmt::format("{} rate {} channels {}", entry.type, number_at(entry.content, 24, 2),
                                number_at(entry.content, 16, 2)));
    }
    std::optional<Stream> stream = read_sample_entry(kind->second, entry);
    if (!stream) continue;
    const std::string_view header = box_at(media, {"mdhd"});
    const std::uint32_t timescale = field_after_times(header);
    stream->language = language_in(header);
    std::optional<SilentFrame> silent_frame;
    if (stream->kind == Kind::kAudio) silent_frame = silent_frame_in(boxes_of_entry(Kind::kAudio, entry));
    if (silent_frame == usual_silent_frame(*stream)) silent_frame.reset();
    reading.tracks.push_back(
        {.id = field_after_times(box_at(box->content, {"tkhd"})),
         .stream = std::move(*stream),
         .timescale = timescale,
         .edit_offset = edit_offset(box_at(box->content, {"edts", "elst"}), movie_timescale, timescale),
         .scheme = scheme_of(kind->second, entry),
         .silent_frame = std::move(silent_frame)});
  }
  if (reading.tracks.size() > 1) {
    for (Track& track : reading.tracks) track.silent_frame.reset();
  }
  while (const auto box = take_box(defaults)) {
    const auto track = std::ranges::find(reading.tracks, number_at(box->content, 4, 4), &Track::id);
    if (box->type == "trex" && track != reading.tracks.end())
      track->default_duration = number_at(box->content, 12, 4);
  }
  reading.signature = signature_of(fmt::format("{}", fmt::join(layout, ", ")));
}

}  // namespace tidewave::media
