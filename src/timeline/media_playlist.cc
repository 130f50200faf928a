#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "timeline/gaps.h"
#include "timeline/names.h"
#include "timeline/playlist.h"

namespace tidewave::timeline {
namespace {

// The least that the HLS specification allows for CAN-SKIP-UNTIL.
Duration skip_boundary(const Policy& policy) {
  return 6 * std::chrono::seconds(policy.target_duration);
}

// One past the last number up to which every number's source has a slot to list.
Number next_listed(const Event& event, const View& view) {
  Number from = event.tracks[view.track]->first;
  const auto reach = [&] {
    return std::max(from, listable_end(event, event.lowered(view.site, view.track, from)));
  };
  if (const auto steps = event.lowering.find(view.site); steps != event.lowering.end()) {
    for (const LoweringStep& step : steps->second) {
      if (step.from <= from) continue;
      if (reach() < step.from) break;
      from = step.from;
    }
  }
  return reach();
}

// The highest number from which the entries below `next` last `span`, or else the track's first.
Number start_of_span(const Event& event, const View& view, Number next, Duration span) {
  const Number oldest = event.tracks[view.track]->first;
  while (next > oldest && span > Duration::zero()) span -= listed_slot(event, view, --next).span();
  return next;
}

std::string key_lines(const std::vector<Key>& keys, TrackId source) {
  std::string lines;
  for (const Key& key : keys) {
    lines += "#EXT-X-KEY:" + key.attributes;
    if (key.stored) lines += fmt::format(",URI=\"{}\"", ObjectName::of(source, {}, *key.stored).text());
    lines += '\n';
  }
  return lines;
}

class MediaWriter {
 public:
  MediaWriter(const Event& event, const View& view) : event_(event), view_(view) {}

  std::string write(bool delta_update) {
    const Number next = next_listed(event_, view_);
    const Number first = first_listed(event_, view_);
    Number shown = first;
    if (delta_update && !event_.ended) {
      shown = std::max(first, start_of_span(event_, view_, next, skip_boundary(event_.policy)));
    }
    head(first, shown > first);
    if (shown > first) line("#EXT-X-SKIP:SKIPPED-SEGMENTS={}", shown - first);
    if (first < next) earlier_date_ranges(first, shown, next);
    for (Number number = shown; number < next; ++number) entry(number);
    if (event_.ended) line("#EXT-X-ENDLIST");
    return std::move(text_);
  }

 private:
  template <class... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Args>(args)...);
    text_ += '\n';
  }

  void head(Number first, bool skips) {
    const Policy& policy = event_.policy;
    const auto slid_out =
        std::ranges::lower_bound(event_.discontinuities, first) - event_.discontinuities.begin();
    line("#EXTM3U\n#EXT-X-VERSION:{}\n#EXT-X-TARGETDURATION:{}", skips ? 9 : 6, policy.target_duration);
    line("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,CAN-SKIP-UNTIL={:.1f},HOLD-BACK={:.1f}",
         to_seconds(skip_boundary(policy)), to_seconds(policy.effective_hold_back()));
    line("#EXT-X-MEDIA-SEQUENCE:{}", first);
    line("#EXT-X-DISCONTINUITY-SEQUENCE:{}", event_.forgotten_discontinuities + slid_out);
  }

  // Those that began before the first entry and still apply, and those of the entries that a delta skips.
  void earlier_date_ranges(Number first, Number shown, Number next) {
    if (!event_.date_ranges) return;
    const Slot& oldest = listed_slot(event_, view_, first);
    for (const DateRange& range : *event_.date_ranges) {
      if (range.number < first ? event_.in_force(range, oldest, next) : range.number < shown) {
        line("{}", range.marker.line);
      }
    }
  }

  void entry(Number number) {
    const Slot& slot = listed_slot(event_, view_, number);
    if (std::ranges::binary_search(event_.discontinuities, number)) line("#EXT-X-DISCONTINUITY");
    decoding(slot);
    if (slot.date) date(slot.listed_date());
    if (slot.markers) {
      for (const Marker& marker : *slot.markers) line("{}", marker.line);
    }
    const Shown shown = shown_at(event_, event_.lowered(view_.site, view_.track, number), number);
    if (shown.marked) line("#EXT-X-GAP");
    line("#EXTINF:{:.3f},\n{}", to_seconds(slot.listed_duration()),
         ObjectName::of(slot.source, number, shown.object).text());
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
    if (lines == keys_in_force_) return;
    text_ += lines.empty() ? "#EXT-X-KEY:METHOD=NONE\n" : lines;
    keys_in_force_ = std::move(lines);
  }

  const Event& event_;
  const View& view_;
  std::string text_;
  std::string init_in_force_;
  std::string keys_in_force_;
};

}  // namespace

std::optional<PlaylistVersion> playlist_version(const Event& event, const View& view) {
  if (view.track >= event.tracks.size()) return std::nullopt;
  return PlaylistVersion{next_listed(event, view), event.ended.has_value()};
}

Number first_listed(const Event& event, const View& view) {
  return start_of_span(event, view, next_listed(event, view), event.policy.listed_span(view.rewind));
}

const Slot& listed_slot(const Event& event, const View& view, Number number) {
  return event.tracks[event.lowered(view.site, view.track, number)]->at(number);
}

std::string write_media_playlist(const Event& event, const View& view, bool delta_update) {
  return MediaWriter(event, view).write(delta_update);
}

}  // namespace tidewave::timeline
