#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "manifest/attributes.h"
#include "manifest/low_latency.h"
#include "manifest/playlist.h"
#include "timeline/date_ranges.h"
#include "timeline/edit.h"
#include "timeline/gaps.h"
#include "timeline/live_window.h"
#include "timeline/lowering.h"
#include "timeline/names.h"
#include "timeline/parts.h"
#include "timeline/release.h"

namespace tidewave::manifest {
namespace {

using timeline::Key;
using timeline::Marker;
using timeline::ObjectName;
using timeline::Policy;
using timeline::Shown;
using timeline::Stretch;
using timeline::Track;

// The least that the HLS specification allows for CAN-SKIP-UNTIL.
Duration skip_boundary(const Policy& policy) {
  return 6 * std::chrono::seconds(policy.target_duration);
}

// As the version of the playlist that ends before `next` shows it.
Policy listed_policy(const Event& event, TrackId track, Number next) {
  Policy policy = event.policy;
  if (event.first_target_duration != 0 && next <= event.tracks[track]->raised_from) {
    policy.target_duration = event.first_target_duration;
  }
  return policy;
}

TrackId listed_source(const Event& event, const View& view, Number number) {
  return view.low_latency ? low_latency_source(event, view, number)
                          : lowered(event, view.site, view.track, number);
}

// A lowered number is listed once both tracks have it, for only then is it known whether they can be spliced.
Number next_listed(const Event& event, const View& view) {
  if (view.low_latency) return low_latency_end(event, view);
  const Track& own = *event.tracks[view.track];
  const Number released = view.ahead ? own.next : released_end(event, view.track, view.site);
  const Number own_end = listable_end(event, view.track, released);
  if (!view.site.has_ceilings()) return own_end;
  Number next = std::min(own_end, reached_by_sources(event, view.track));
  for (next = std::max(next, own.first); next < released; ++next) {
    if (next >= event.tracks[lowering_source(event, view.site, view.track, next)]->next) break;
    const bool is_lowered = lowered(event, view.site, view.track, next) != view.track;
    if (next >= own_end && (!is_lowered || own.at(next).placement.closing)) break;
  }
  return next;
}

// The highest number from which the entries below `next` last `span`, or else the track's first.
Number start_of_span(const Event& event, const View& view, Number next, Duration span) {
  const Number oldest = event.tracks[view.track]->first;
  while (next > oldest && span > Duration::zero()) span -= listed_slot(event, view, --next).span();
  return next;
}

// The first number whose parts are listed. A playlist that is held back may be far behind the track that it
// is lowered to, which must still know the parts before these, as they give these their names.
Number start_of_parts(const Event& event, const View& view, Number next) {
  const auto target = std::chrono::seconds(event.policy.target_duration);
  const Number first = start_of_span(event, view, next, 3 * target);
  for (Number number = next; number > first; --number) {
    // After the last part listed, hls.js loads no whole segment.
    if (listed_parts(event, view, number - 1).empty()) return number;
    const TrackId source = listed_source(event, view, number - 1);
    if (number <= start_of_span(event, {source}, event.tracks[source]->next,
                                (timeline::kPartsKeptForTargets - 2) * target))
      return number;
  }
  return first;
}

// A higher target duration may ask for a longer playlist, but what has slid out does not come back.
Number start_of_window(const Event& event, const View& view, Number next, Duration rewind_window) {
  const auto first_before = [&](Number end) {
    Policy policy = listed_policy(event, view.track, end);
    policy.rewind_window = rewind_window;
    return std::min(start_of_span(event, view, end, policy.listed_span(view.rewind)),
                    first_of_backlog(*event.tracks[view.track], end, policy.target_duration));
  };
  const Number raised_from = event.tracks[view.track]->raised_from;
  return std::max(first_before(next), next > raised_from ? first_before(raised_from) : 0);
}

// Gaps that were held back, or that came together, may last longer than a short window. Each is listed once,
// and so is a closing segment that was held back with them.
Number with_unlisted_gaps(const Event& event, const View& view, Number first, Number next) {
  constexpr Number kMostExtra = 8;
  const Track& own = *event.tracks[view.track];
  const auto may_be_held = [&](Number number) {
    return own.has(number) &&
           (listed_slot(event, view, number).kind == Slot::Kind::kGap || own.at(number).placement.closing);
  };
  if (first >= next || !own.has(next - 1) || !may_be_held(first - 1)) return first;
  const Number unlisted = listable_end_before(event, view.track, next - 1);
  // If they reach back to what has expired, there may have been more.
  if (unlisted >= first || first - unlisted > kMostExtra || unlisted == own.first) return first;
  for (Number number = unlisted; number < first; ++number) {
    if (!may_be_held(number)) return first;
  }
  return unlisted;
}

std::string key_lines(const std::vector<Key>& keys, TrackId source) {
  std::string lines;
  for (const Key& key : keys) {
    lines += "#EXT-X-KEY:" + attributes_of(key);
    if (key.stored) lines += fmt::format(",URI=\"{}\"", ObjectName::of(source, {}, *key.stored).text());
    lines += '\n';
  }
  return lines;
}

// A key stays in force until one of its KEYFORMAT replaces it, or METHOD=NONE ends them all.
bool replace_all(std::string_view lines, std::string_view in_force) {
  const auto formats = [](std::string_view keys) {
    std::set<std::string_view> all;
    while (!keys.empty()) {
      constexpr std::string_view kName = "KEYFORMAT=\"";
      const std::string_view key = take_until(keys, '\n');
      const std::size_t at = key.find(kName);
      std::string_view format = at == std::string_view::npos ? "identity" : key.substr(at + kName.size());
      all.insert(take_until(format, '"'));
    }
    return all;
  };
  return std::ranges::includes(formats(lines), formats(in_force));
}

class MediaWriter {
 public:
  MediaWriter(const Event& event, const View& view, const SegmentUri& segment_uri)
      : event_(event),
        view_(view),
        segment_uri_(segment_uri),
        next_(view.bounds ? view.bounds->next : next_listed(event, view)),
        policy_(listed_policy(event, view.track, next_)),
        parts_from_(view.low_latency ? start_of_parts(event, view, next_) : next_) {}

  std::string write(bool delta_update) {
    const Number first = first_listed(event_, view_);
    const bool is_closed = view_.bounds && view_.bounds->is_closed;
    const Number shown = delta_update && !event_.ended && !is_closed ? first_unskipped(first) : first;
    head(first, shown);
    if (shown > first) skip(first, shown);
    if (first < next_) {
      const Stretch listed{first, shown, next_, first_date(first)};
      for (const std::string_view range : leading_date_ranges(event_, view_.track, listed)) line("{}", range);
    }
    for (Number number = shown; number < next_; ++number) entry(number);
    if (view_.low_latency) live_edge();
    if (event_.ended && !is_closed) {
      for (const std::string_view range : trailing_date_ranges(*event_.tracks[view_.track], next_))
        line("{}", range);
    }
    if (event_.ended || is_closed) line("#EXT-X-ENDLIST");
    return std::move(text_);
  }

 private:
  template <class... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Args>(args)...);
    text_ += '\n';
  }

  // The gap that this player gets in place of a stand-in that it could not decode.
  std::optional<Slot> gap_for(const Slot& slot) const {
    return view_.keeps_its_init && slot.own_decoding ? std::optional(as_gap(slot, view_.track))
                                                     : std::nullopt;
  }

  // What this player gets in place of the source's slot, if that is not the slot itself.
  std::optional<Slot> instead_of(const Slot& slot, TrackId source) const {
    return view_.low_latency && slot.torn ? as_torn_segment(slot, source) : gap_for(slot);
  }

  // A gap after a restart may have no date.
  std::optional<WallTime> first_date(Number number) const {
    while (number + 1 < next_ && !listed_slot(event_, view_, number).date) ++number;
    return listed_slot(event_, view_, number).date;
  }

  // Shaka Player does not count the discontinuities that a delta update skips. A live playlist is short, so
  // it skips none, and is the same for all players.
  Number first_unskipped(Number first) const {
    const Number recent = std::max(first, start_of_span(event_, view_, next_, skip_boundary(policy_)));
    if (view_.rewind) return recent;
    for (Number number = first; number < recent; ++number) {
      if (breaks_before(number) != 0) return number;
    }
    return recent;
  }

  // ExoPlayer carries on the last skipped segment's keys. hls.js and Shaka Player begin with none.
  void skip(Number first, Number shown) {
    line("#EXT-X-SKIP:SKIPPED-SEGMENTS={}", shown - first);
    const Slot& listed = listed_slot(event_, view_, shown - 1);
    const Slot last = gap_for(listed).value_or(listed);
    if (last.decoding) skipped_keys_ = key_lines(last.decoding->keys, last.source);
  }

  bool keeps_its_beginning(Number first) const {
    return event_.expired_until == WallTime() ||
           event_.tracks[view_.track]->at(first).time() > event_.expired_until + 1s;
  }

  void head(Number first, Number shown) {
    line("#EXTM3U\n#EXT-X-VERSION:{}\n#EXT-X-TARGETDURATION:{}", shown > first ? 9 : 6,
         policy_.target_duration);
    line("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,CAN-SKIP-UNTIL={:.1f},HOLD-BACK={:.1f}{}",
         to_seconds(skip_boundary(policy_)), to_seconds(policy_.effective_hold_back()),
         view_.low_latency ? fmt::format(",PART-HOLD-BACK={:.3f}", to_seconds(part_hold_back(policy_))) : "");
    if (view_.low_latency) line("#EXT-X-PART-INF:PART-TARGET={:.3f}", to_seconds(policy_.part_target));
    if (view_.i_frames_only) line("#EXT-X-I-FRAMES-ONLY");
    // Shaka Player would take it for a sliding window, and keep 5 s from its beginning.
    if (view_.bounds && view_.misses_skipped_breaks && keeps_its_beginning(first))
      line("#EXT-X-PLAYLIST-TYPE:EVENT");
    if (view_.bounds) line("{}", kStartAtFirstSegment);
    line("#EXT-X-MEDIA-SEQUENCE:{}", first);
    line("#EXT-X-DISCONTINUITY-SEQUENCE:{}",
         discontinuities_before(view_.misses_skipped_breaks ? shown : first));
  }

  // A discontinuity cannot be put before parts that are listed. So if only the playlist's own track has one
  // at a number that is lowered, it stands before the next.
  std::uint64_t discontinuities_before(Number number) const {
    return view_.low_latency && event_.tracks[view_.track]->has(number - 1)
               ? listed_slot(event_, view_, number - 1).placement.discontinuity_sequence
               : event_.discontinuities_before(view_.track, number);
  }

  std::uint64_t breaks_before(Number number) const {
    if (view_.low_latency) return discontinuities_before(number + 1) - discontinuities_before(number);
    return event_.breaks_before(view_.track, number) ? 1 : 0;
  }

  // The checksum is for those who check what they get. Players ignore it.
  void parts(Number number) {
    for (std::size_t index = 0; const timeline::Part& part : listed_parts(event_, view_, number)) {
      line(R"(#EXT-X-PART:DURATION={:.5f},URI="{}"{},X-CHECKSUM="{:016x}")", to_seconds(part.duration),
           name_of_part(event_, view_, number, index++).text(), part.independent ? ",INDEPENDENT=YES" : "",
           part.object.digest.prefix());
    }
  }

  // What follows the last whole segment. ExoPlayer and Shaka Player decode a hinted part with the init
  // segment that stands before its hint, and ExoPlayer ignores a hint of TYPE=MAP.
  void live_edge() {
    const std::optional<TrackId> source = parts_source(event_, view_, next_);
    const Track* track = source ? event_.tracks[*source].get() : nullptr;
    const Slot* before = track != nullptr && track->has(next_ - 1) ? &track->at(next_ - 1) : nullptr;
    if (before != nullptr && (parts_of(*track, next_ - 1) != nullptr || parts_of(*track, next_) != nullptr)) {
      const timeline::SegmentParts* open = parts_of(*track, next_);
      if (open != nullptr && before->placement.discontinuity_sequence > discontinuities_before(next_))
        line("#EXT-X-DISCONTINUITY");
      if (open != nullptr || !event_.ended)
        decoding(before->torn ? as_torn_segment(*before, *source) : *before);
      if (open != nullptr && open->date) date(listed_date_after(before, *open->date));
      parts(next_);
      const PartName hinted = name_of_part(event_, view_, next_, listed_parts(event_, view_, next_).size());
      if (!event_.ended) line("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{}\"", hinted.text());
    }
    text_ += rendition_reports(event_, view_);
  }

  void entry(Number number) {
    const Slot& listed = listed_slot(event_, view_, number);
    const TrackId source = listed_source(event_, view_, number);
    const std::optional<Slot> other = instead_of(listed, source);
    const Slot& slot = other ? *other : listed;
    for (std::uint64_t left = breaks_before(number); left > 0; --left) line("#EXT-X-DISCONTINUITY");
    decoding(slot);
    if (slot.date) date(slot.listed_date());
    if (number >= parts_from_) parts(number);
    const Slot& marked = event_.tracks[view_.track]->at(number);
    if (marked.markers) {
      for (const Marker& marker : *marked.markers) line("{}", marker.line);
    }
    const Shown shown = !other                          ? shown_at(event_, source, number, view_.repeats())
                        : slot.kind == Slot::Kind::kGap ? shown_as_gap(slot)
                                                        : Shown{slot.object};
    ObjectName name = ObjectName::of(slot.source, number, shown.object);
    const auto repeated =
        shown.marked && view_.skips_gaps ? repeated_for(*event_.tracks[source], number) : std::nullopt;
    if (view_.i_frames_only) {
      const std::uint32_t size = shown.marked ? 0 : shown.object.key_frame_end;
      size == 0 ? line("#EXT-X-GAP") : line("#EXT-X-BYTERANGE:{}@0", size);
    } else if (repeated) {
      const Slot& earlier = event_.tracks[source]->at(*repeated);
      name = ObjectName::of(earlier.source, repeated, earlier.object);
    } else if (shown.marked) {
      line("#EXT-X-GAP");
    }
    const bool is_elsewhere = segment_uri_ && slot.kind == Slot::Kind::kSegment;
    line("#EXTINF:{:.3f},\n{}", to_seconds(slot.listed_duration() + slot.padding),
         is_elsewhere ? segment_uri_(slot, name) : name.text());
  }

  void date(WallTime when) {
    constexpr WallTime kLastWritable = std::chrono::sys_days(std::chrono::year(9999) / 12 / 31);
    const auto millis =
        std::chrono::floor<std::chrono::milliseconds>(std::clamp(when, WallTime(), kLastWritable));
    const auto count = millis.time_since_epoch().count();
    line("#EXT-X-PROGRAM-DATE-TIME:{:%FT%T}.{:03}Z", fmt::gmtime(static_cast<std::time_t>(count / 1000)),
         count % 1000);
  }

  void decoding(const Slot& slot) {
    if (!slot.decoding) return use_keys("");
    if (slot.decoding->init) {
      std::string name = ObjectName::of(slot.source, {}, *slot.decoding->init).text();
      if (name != init_in_force_) {
        use_keys(key_lines(slot.decoding->init_keys, slot.source));
        line("#EXT-X-MAP:URI=\"{}\"", name);
        init_in_force_ = std::move(name);
      }
    }
    use_keys(key_lines(slot.decoding->keys, slot.source));
  }

  void use_keys(std::string lines) {
    const std::string skipped = std::exchange(skipped_keys_, {});
    if (lines == keys_in_force_ && skipped.empty()) return;
    if (lines.empty() || !replace_all(lines, keys_in_force_ + skipped)) {
      line("#EXT-X-KEY:METHOD=NONE");
    }
    text_ += lines;
    keys_in_force_ = std::move(lines);
  }

  const Event& event_;
  const View& view_;
  const SegmentUri& segment_uri_;
  const Number next_;
  const Policy policy_;
  const Number parts_from_;
  std::string text_;
  std::string skipped_keys_;  // Until the first entry has stated its own.
  std::string init_in_force_;
  std::string keys_in_force_;
};

}  // namespace

std::optional<PlaylistVersion> playlist_version(const Event& event, const View& view) {
  if (view.track >= event.tracks.size()) return std::nullopt;
  const Number next = next_listed(event, view);
  return PlaylistVersion{next, view.low_latency ? listed_parts(event, view, next).size() : 0,
                         event.ended.has_value(), view.rewind ? event.oldest_number(view.track) : 0};
}

Number first_listed(const Event& event, const View& view) {
  if (view.bounds) return view.bounds->first;
  const Number next = next_listed(event, view);
  Number first = start_of_window(event, view, next, event.policy.rewind_window);
  for (const auto& [window, until] : event.earlier_windows) {
    if (view.rewind && view.track < until.size())
      first = std::max(first, start_of_window(event, view, std::min(next, until[view.track]), window));
  }
  return with_unlisted_gaps(event, view, first, next);
}

const Slot& listed_slot(const Event& event, const View& view, Number number) {
  return event.tracks[listed_source(event, view, number)]->at(number);
}

std::string write_media_playlist(const Event& event, const View& view, bool delta_update,
                                 const SegmentUri& segment_uri) {
  return MediaWriter(event, view, segment_uri).write(delta_update);
}

}  // namespace tidewave::manifest
