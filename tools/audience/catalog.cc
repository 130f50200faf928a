#include "audience/catalog.h"

#include <algorithm>

#include "base/digest.h"
#include "base/text.h"

namespace tidewave::audience {
namespace {

// Sites whose viewers are lowered each have texts of their own.
constexpr std::size_t kPlaylistsKept = 64;
constexpr std::size_t kChecksumDigits = 8;
// Allows for the error in Entry::published.
constexpr Duration kOldestRewind = kWindow - 15s;

bool same_segment(const Entry& a, const Entry& b) {
  return &a == &b || (a.uri == b.uri && a.number == b.number && a.duration == b.duration &&
                      a.discontinuity_number == b.discontinuity_number && a.checksum == b.checksum);
}

}  // namespace

Result<> check_order(const MediaPlaylist& earlier, const MediaPlaylist& later) {
  if (later.first < earlier.first || later.next() < earlier.next()) {
    return fail("the playlist went back from {} entries at number {} to {} at number {}",
                earlier.entries.size(), earlier.first, later.entries.size(), later.first);
  }
  if (earlier.ended && (!later.ended || later.next() != earlier.next())) {
    return fail("the end marker before number {} went away", earlier.next());
  }
  for (std::uint64_t number = later.first; number < earlier.next(); ++number) {
    if (!same_segment(*earlier.at(number), *later.at(number))) {
      return fail("entry {} changed: it was {} and is {}", number, earlier.at(number)->uri,
                  later.at(number)->uri);
    }
  }
  for (const auto& [number, parts] : earlier.parts) {
    const bool has_slid_out = number < later.next() && later.parts.upper_bound(number) == later.parts.begin();
    for (std::size_t index = 0; index < parts.size() && !has_slid_out; ++index) {
      if (index >= later.parts_in(number) || !same_segment(*parts[index], *later.parts.at(number)[index]))
        return fail("part {} of entry {} changed or went away", index, number);
    }
  }
  return {};
}

Catalog::Catalog(std::string_view channel, std::size_t rendition, bool urls_hold_checksums)
    : channel_(channel_id(channel)), rendition_(rendition), urls_hold_checksums_(urls_hold_checksums) {}

Result<std::shared_ptr<const MediaPlaylist>> Catalog::read(std::string_view text, Duration now) {
  for (const auto& known : recent_) {
    if (known->text == text) return known;
  }
  const auto parsed = hls::parse_media(text);
  if (!parsed) return fail("the playlist is unreadable: {}", parsed.error().message);

  auto playlist = std::make_shared<MediaPlaylist>();
  playlist->text = text;
  playlist->first = parsed->media_sequence;
  playlist->ended = parsed->ended;
  Duration published = now;
  for (const hls::Segment& segment : parsed->segments) published -= segment.duration;
  for (const hls::Segment& segment : parsed->segments) {
    published += segment.duration;
    playlist->entries.push_back(intern(
        {std::string(segment.uri), segment.number, segment.discontinuity_number, segment.duration, published},
        playlist->entries.empty() ? nullptr : playlist->entries.back().get()));
  }
  if (const Result<> read = read_parts(*parsed, *playlist, now); !read) return fail(read.error());
  forget_before(now - kOldestRewind);
  if (recent_.size() == kPlaylistsKept) recent_.pop_back();
  return recent_.emplace_front(std::move(playlist));
}

Result<> Catalog::read_parts(const hls::MediaPlaylist& parsed, MediaPlaylist& playlist, Duration now) {
  for (const hls::Tag& tag : parsed.other_tags) {
    const bool is_part = tag.name == "EXT-X-PART";
    if (!is_part && tag.name != "EXT-X-SERVER-CONTROL") continue;
    const auto attributes = hls::Attributes::parse(tag.value);
    if (!attributes) return fail("an {} is unreadable: {}", tag.name, attributes.error().message);
    const auto text = [&](std::string_view name) { return std::string(attributes->find(name).value_or("")); };
    const auto seconds = [&](std::string_view name) {
      return from_seconds(parse_number<double>(text(name)).value_or(0));
    };
    if (!is_part) playlist.part_hold_back = seconds("PART-HOLD-BACK");
    if (!is_part || playlist.entries.empty()) continue;

    const std::uint64_t number = playlist.first + tag.before;
    const Entry& beside = *playlist.entries[std::min(tag.before, playlist.entries.size() - 1)];
    std::shared_ptr<Entry>& part = parts_[{number, std::string(tag.value)}];
    if (!part) {
      part = std::make_shared<Entry>(Entry{text("URI"),
                                           number,
                                           beside.discontinuity_number,
                                           seconds("DURATION"),
                                           now,
                                           beside.lineage,
                                           {},
                                           playlist.parts_in(number),
                                           text("X-CHECKSUM")});
    }
    playlist.parts[number].push_back(part);
  }
  parts_.erase(parts_.begin(), parts_.lower_bound({playlist.first, ""}));
  return {};
}

std::shared_ptr<Entry> Catalog::intern(Entry entry, const Entry* previous) {
  std::shared_ptr<Entry>& known = by_uri_[entry.uri];
  if (!known || !same_segment(*known, entry)) {
    entry.lineage = previous ? previous->lineage : ++lineages_;
    known = history_.emplace_back(std::make_shared<Entry>(std::move(entry)));
  }
  return known;
}

void Catalog::forget_before(Duration time) {
  while (!history_.empty() && history_.front()->published < time) {
    by_uri_.erase(history_.front()->uri);
    history_.pop_front();
  }
}

Result<> Catalog::accept(Entry& entry, const Label& label) {
  if (entry.label == label) return {};
  if (entry.label.size != 0) return fail("its bytes changed");
  if (label.channel != channel_) return fail("it is of another channel");
  if (label.first_part != entry.part.value_or(0) || (entry.part && label.parts != 1))
    return fail("it is {} parts from part {} on", label.parts, label.first_part);
  if (urls_hold_checksums_) {
    const std::string checksum = Digest::of(make_segment(label)).hex().substr(0, kChecksumDigits);
    if ((entry.part ? entry.checksum : entry.uri).find(checksum) == std::string::npos)
      return fail("its checksum begins {}", checksum);
  } else if (label.rendition != rendition_) {
    return fail("it is of rendition {}, not {}", label.rendition, rendition_);
  }
  const std::uint64_t offset =
      number_offsets_.try_emplace({entry.lineage, entry.discontinuity_number}, label.number - entry.number)
          .first->second;
  if (label.number != entry.number + offset) {
    return fail("it is the packager's number {}, not {}", label.number, entry.number + offset);
  }
  entry.label = label;
  return {};
}

std::shared_ptr<Entry> Catalog::old_entry(const MediaPlaylist& current, std::uint64_t lot,
                                          Duration now) const {
  if (history_.empty() || current.entries.empty()) return nullptr;
  const auto& entry = history_[lot % history_.size()];
  const Entry& newest = *current.entries.back();
  const bool fits = entry->lineage == newest.lineage && entry->number < newest.number &&
                    entry->published > now - kOldestRewind;
  return fits ? entry : nullptr;
}

}  // namespace tidewave::audience
