// The top level of an init segment or a segment of fragments.
#include <xxhash.h>

#include "media/parse/boxes.h"
#include "media/parse/containers.h"

namespace tidewave::media {
namespace {

// A `traf` stands at the top if the header of its `moof` is lost.
void add_fragments(const Box& box, Reading& reading) {
  if (box.type == "traf") read_track_fragment(box.content, reading.samples);
  std::string_view inner = box.type == "moof" ? box.content : "";
  while (const auto each = take_box(inner)) {
    if (each->type == "traf") read_track_fragment(each->content, reading.samples);
  }
}

// From the first `moov` or `traf`, which are known by the box that each begins with.
std::string_view from_first_header(std::string_view bytes) {
  const std::string_view head = bytes.substr(0, kHeadlessProbe);
  for (const auto& [outer, inner] : {std::pair{"moov", "mvhd"}, {"traf", "tfhd"}}) {
    const std::size_t at = head.find(outer, 4);
    if (after(after(head, at), 8).starts_with(inner)) return bytes.substr(at - 4);
  }
  return {};
}

class Checksum {
 public:
  void add(std::string_view bytes) { value_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), value_); }

  // NOLINTNEXTLINE(misc-no-recursion): it goes three deep.
  void add_boxes(std::string_view boxes, int depth = 0) {
    while (const auto box = take_box(boxes)) {
      const auto [type, content] = *box;
      if (type == "prft" || type == "mehd") continue;
      add(type);
      const std::size_t size = time_size(content);
      if (depth < 3 && (type == "moov" || type == "trak" || type == "mdia" || type == "mvex")) {
        add_boxes(content, depth + 1);
      } else if (type == "mvhd" || type == "mdhd" || type == "tkhd") {
        const std::size_t before_duration = type == "tkhd" ? 8 : 4;
        add(after(content, 4 + 2 * size).substr(0, before_duration));
        add(after(content, 4 + 3 * size + before_duration));
      } else if (type == "trex") {
        add(content.substr(0, 12));
        add(after(content, 16));
      } else {
        add(content);
      }
    }
    add(boxes);
  }

  std::uint64_t value() const { return value_; }

 private:
  std::uint64_t value_ = 0;
};

}  // namespace

Reading read_mp4(std::string_view boxes) {
  Reading reading;
  if (const std::string_view movie = box_at(boxes, {"moov"}); !movie.empty()) {
    read_movie(movie, reading);
    reading.container = Container::kFmp4Init;
  }
  while (const auto box = take_box(boxes)) add_fragments(*box, reading);
  if (!reading.samples.empty()) reading.container = Container::kFmp4;
  return reading;
}

bool is_headless_mp4(std::string_view bytes) {
  return !from_first_header(bytes).empty();
}

Reading read_headless_mp4(std::string_view bytes) {
  return read_mp4(from_first_header(bytes));
}

std::uint64_t checksum_of_mp4(std::string_view boxes) {
  Checksum checksum;
  checksum.add_boxes(boxes);
  return checksum.value();
}

}  // namespace tidewave::media
