#include "manifest/mpd.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "manifest/mpd_elements.h"
#include "timeline/gaps.h"

namespace tidewave::manifest {
namespace {

std::string xml_duration(Duration time) {
  return fmt::format("PT{}.{:06}S", time / 1s, time % 1s / 1us);
}

std::string xml_date(WallTime time) {
  const Duration since = time.time_since_epoch();
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(static_cast<std::time_t>(since / 1s)), since % 1s / 1ms);
}

// One track within a period.
struct Rendition {
  TrackId track = 0;
  Number first = 0;
  Number last = 0;
  std::uint64_t bandwidth = 0;
  const timeline::Decoding* decoding = nullptr;
  std::optional<timeline::Alternative> named;

  const media::Stream& stream() const { return decoding->streams.front(); }
};

// Renditions between which a player switches by itself.
struct AdaptationSet {
  std::uint32_t id = 0;
  std::string_view codec_family;
  std::string language;
  std::uint8_t channels = 0;
  std::string protection;
  std::string descriptors;
  std::vector<Rendition> renditions;

  auto traits() const { return std::tie(codec_family, language, channels, protection, descriptors); }
};

AdaptationSet set_for(const Rendition& rendition) {
  const media::Stream& stream = rendition.stream();
  AdaptationSet set{.codec_family = stream.codec_family(),
                    .channels = stream.channels,
                    .protection = content_protection(rendition.decoding->keys, stream.key_id)};
  if (stream.kind == media::Kind::kAudio) set.language = stream.language;
  if (const auto& named = rendition.named; named && named->track) {
    if (!named->language.empty()) set.language = named->language;
    set.descriptors =
        fmt::format("<Label>{}</Label>\n<Role schemeIdUri=\"urn:mpeg:dash:role:2011\" value=\"{}\"/>\n",
                    xml_text(named->name), named->is_default ? "main" : "alternate");
  }
  // Players follow a set from one period to the next by its id.
  const std::string surround = set.channels > 2 ? std::to_string(set.channels) : "";
  set.id = Digest::of(fmt::format("{} {} {}{}", set.codec_family, set.language, set.descriptors, surround))
               .prefix() >>
           34;
  return set;
}

std::vector<AdaptationSet> adaptation_sets(const Event& event, const timeline::DashPeriod& period) {
  std::vector<AdaptationSet> sets;
  const timeline::Interval& oldest = period.intervals.front();
  for (std::size_t index = 0; index < oldest.members.size(); ++index) {
    const auto& [track, first, described] = oldest.members[index];
    const Rendition rendition{track,
                              first,
                              period.intervals.back().members[index].last,
                              (*oldest.end.representations)[track].bandwidth,
                              event.tracks[track]->at(described).decoding.get(),
                              (*oldest.end.representations)[track].named};
    AdaptationSet own = set_for(rendition);
    auto set = std::ranges::find(sets, own.traits(), &AdaptationSet::traits);
    if (set == sets.end()) {
      while (std::ranges::count(sets, own.id, &AdaptationSet::id) > 0) ++own.id;
      set = sets.insert(sets.end(), std::move(own));
    }
    set->renditions.push_back(rendition);
  }
  return sets;
}

// An event's tracks run out at different times, and its MPD states two ends.
struct Ending {
  // Just before the first runs out. Shaka Player never ends while a track falls short of this one.
  WallTime of_presentation;
  // Just after the last. If dash.js can play past this one, it may go back and pause there.
  WallTime of_period;
};

Ending ending_of(const Event& event, const timeline::DashPeriod& period) {
  // dash.js takes no period for the last that ends a second or more from the presentation.
  constexpr Duration kMostApart = 900ms;
  const timeline::Interval& last = period.intervals.back();
  WallTime first_out = last.end_time();
  WallTime last_out = first_out;
  for (const timeline::Interval::Member& member : last.members) {
    const Duration reached = furthest_media_time(*event.tracks[member.track], member.first, member.last);
    const WallTime out = period.start.presentation_time + (reached - period.start.media_time);
    first_out = std::min(first_out, out);
    last_out = std::max(last_out, out);
  }
  const WallTime end = std::max(first_out - 1ms, last.start + 1us);
  return {end, std::min<WallTime>(last_out + 10ms, end + kMostApart)};
}

// A timeline may have no holes or overlaps, but timestamps have both: packets are lost, and RTMP rounds to
// milliseconds. So a segment begins where those before it end.
media::Timing joined_timing(const timeline::Track& track, Number number) {
  // A segment may lie within a long one before it. The state keeps this many slots before a live window.
  constexpr Number kMostBack = timeline::kPlaylistContext / 2;
  const media::Timing& own = track.at(number).timing;
  const auto joins_last = [&](Number each) {
    if (track.at(each).breaks || !track.has(each - 1)) return false;
    const media::Timing& last = track.at(each - 1).timing;
    return last.timescale == own.timescale &&
           std::chrono::abs(own.start_time() - last.start_time()) <= 2 * timeline::kLongestTarget;
  };
  Number from = number;
  while (number - from < kMostBack && joins_last(from)) --from;
  std::int64_t start = track.at(from).timing.start;
  for (; from < number; ++from)
    start = std::max(start + 1, track.at(from).timing.start + track.at(from).timing.length);
  return {start, static_cast<std::uint32_t>(std::max<std::int64_t>(own.start + own.length - start, 1)),
          own.timescale};
}

class MpdWriter {
 public:
  MpdWriter(const Event& event, const Presentation& presentation)
      : event_(event), presentation_(presentation) {}

  std::string write() {
    const WallTime end = presentation_.periods.back().intervals.back().end_time();
    head(end);
    if (!presentation_.static_location.empty())
      line("<Location>{}</Location>", presentation_.static_location);
    for (const timeline::DashPeriod& each : presentation_.periods) period(each);
    // Players take their clock from the newest segment, so no clock of an encoder, edge or viewer matters.
    if (!is_static())
      line(R"(<UTCTiming schemeIdUri="urn:mpeg:dash:utc:direct:2014" value="{}"/>)", xml_date(end));
    line("</MPD>");
    return std::move(text_);
  }

 private:
  template <class... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Args>(args)...);
    text_ += '\n';
  }

  bool is_static() const { return presentation_.is_finished && presentation_.static_location.empty(); }

  void head(WallTime end) {
    const timeline::Policy& policy = event_.policy;
    const std::string target = xml_duration(std::chrono::seconds(policy.target_duration));
    line(R"(<?xml version="1.0" encoding="UTF-8"?>)");
    line(R"(<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" xmlns:cenc="urn:mpeg:cenc:2013")");
    line(R"( xmlns:mspr="urn:microsoft:playready" xmlns:scte35="http://www.scte.org/schemas/35/2016")");
    line(R"( profiles="urn:mpeg:dash:profile:isoff-live:2011" minBufferTime="{}")", target);
    // Each MPD with the same segments, in an outage or after the end, is newer than the one before.
    const Duration later = !presentation_.is_finished ? presentation_.outage_steps * 1ms
                           : is_static()              ? 2s
                                                      : 1s;
    line(R"( availabilityStartTime="1970-01-01T00:00:00Z" publishTime="{}")", xml_date(end + later));
    if (presentation_.is_finished) {
      if (!presentation_.is_replay) end = ending_of(event_, presentation_.periods.back()).of_presentation;
      line(R"( mediaPresentationDuration="{}")", xml_duration(end.time_since_epoch()));
    }
    if (is_static()) return line(R"( type="static">)");
    line(R"( minimumUpdatePeriod="{}")", xml_duration(policy.target_duration * 500ms));
    // Players' clocks have run on through outages, and must not take what is listed for expired.
    const Duration lag = presentation_.periods.back().intervals.back().end.lag;
    const Duration step = policy.effective_hold_back();
    const Duration outage = presentation_.outage_steps == 0 ? 0s : step * (1 << presentation_.outage_steps);
    const Duration depth = policy.listed_span(false) + lag - lag % step + outage + presentation_.backlog;
    // dash.js does not start at the very beginning of a live event, until its window has left that behind.
    const Duration age = end - presentation_.periods.front().start.presentation_time;
    const Duration delay = std::clamp<Duration>(age - 100ms, 0s, policy.effective_hold_back());
    line(R"( type="dynamic" timeShiftBufferDepth="{}" suggestedPresentationDelay="{}">)", xml_duration(depth),
         xml_duration(delay));
  }

  std::optional<WallTime> stated_end(const timeline::DashPeriod& period) const {
    const WallTime end = period.intervals.back().end_time();
    const bool is_last = &period == &presentation_.periods.back();
    if (presentation_.is_replay) return is_last ? std::max(end, ending_of(event_, period).of_period) : end;
    if (!presentation_.is_finished) return is_last ? std::nullopt : std::optional(end);
    if (is_last) return ending_of(event_, period).of_period;
    // If all of several periods state a duration, dash.js takes their sum for the end, as if the first began
    // at zero.
    return &period == &presentation_.periods.front() ? std::nullopt : std::optional(end);
  }

  void period(const timeline::DashPeriod& period) {
    const WallTime start = period.start.presentation_time;
    const std::optional<WallTime> end = stated_end(period);
    line(R"(<Period id="{}" start="{}"{}>)", start.time_since_epoch() / 1ms,
         xml_duration(start.time_since_epoch()),
         end ? fmt::format(R"( duration="{}")", xml_duration(*end - start)) : "");
    text_ += event_streams(event_, period);
    for (const AdaptationSet& set : adaptation_sets(event_, period)) {
      const Rendition& any = set.renditions.front();
      const auto is_level = [&](const Rendition& each) {
        return newest(each).placement.family == newest(any).placement.family;
      };
      line(
          R"(<AdaptationSet id="{0}" contentType="{1}" mimeType="{1}/mp4"{2} segmentAlignment="{3}" startWithSAP="1">)",
          set.id, any.stream().kind == media::Kind::kVideo ? "video" : "audio",
          set.language.empty() ? "" : fmt::format(R"( lang="{}")", xml_text(set.language)),
          std::ranges::all_of(set.renditions, is_level));
      text_ += set.protection + set.descriptors;
      const Rendition& top = *std::ranges::max_element(set.renditions, {}, &Rendition::bandwidth);
      for (const Rendition& rendition : set.renditions) {
        representation(rendition, (presentation_.shares_codecs ? top : rendition).stream().codec,
                       period.start.media_time);
      }
      line("</AdaptationSet>");
    }
    line("</Period>");
  }

  const Slot& newest(const Rendition& rendition) const {
    return event_.tracks[rendition.track]->at(rendition.last);
  }

  void representation(const Rendition& rendition, std::string_view codec, Duration media_time) {
    const media::Stream& stream = rendition.stream();
    const auto stated = [](std::string_view name, std::uint32_t value) {
      return value == 0 ? "" : fmt::format(R"( {}="{}")", name, value);
    };
    line(R"(<Representation id="{}" bandwidth="{}" codecs="{}"{}{}{}>)", rendition.track, rendition.bandwidth,
         xml_text(codec), stated("width", stream.width), stated("height", stream.height),
         stated("audioSamplingRate", stream.sample_rate));
    if (stream.channels != 0) {
      line(R"(<AudioChannelConfiguration schemeIdUri="{}" value="{}"/>)",
           "urn:mpeg:dash:23003:3:audio_channel_configuration:2011", stream.channels);
    }
    const std::uint32_t timescale = newest(rendition).timing.timescale;
    const std::int64_t offset =
        media::rescale(media_time.count(), Duration::period::den, timescale) - stream.ignored_edit;
    const timeline::Object init = rendition.decoding->init.value_or(timeline::Object());
    line(R"(<SegmentTemplate timescale="{}" presentationTimeOffset="{}" startNumber="{}" initialization="{}")"
         R"( media="{}-$Number$.m4s"><SegmentTimeline>)",
         timescale, std::max<std::int64_t>(offset, 0), rendition.first,
         timeline::ObjectName::of(rendition.track, {}, init).text(), rendition.track);
    segments(rendition);
    line("</SegmentTimeline></SegmentTemplate></Representation>");
  }

  // DASH has no negative times. What an edit list puts before zero is not played.
  void segments(const Rendition& rendition) {
    const timeline::Track& track = *event_.tracks[rendition.track];
    const auto timing_at = [&](Number number) {
      media::Timing timing = joined_timing(track, number);
      timing.start -= rendition.stream().ignored_edit;
      return timing;
    };
    std::int64_t end = -1;
    for (Number number = rendition.first; number <= rendition.last;) {
      const media::Timing timing = timing_at(number++);
      const std::int64_t start = std::max<std::int64_t>(timing.start, 0);
      const std::int64_t length = std::max<std::int64_t>(timing.start + timing.length - start, 1);
      const std::string time = start == end ? "" : fmt::format(R"( t="{}")", start);
      int repeats = 0;
      for (end = start + length; number <= rendition.last; ++number, ++repeats, end += length) {
        const media::Timing next = timing_at(number);
        if (next.start != end || std::int64_t{next.length} != length) break;
      }
      line(R"(<S{} d="{}"{}/>)", time, length, repeats == 0 ? "" : fmt::format(R"( r="{}")", repeats));
    }
  }

  const Event& event_;
  const Presentation& presentation_;
  std::string text_;
};

}  // namespace

std::string write_mpd(const Event& event, const Presentation& presentation) {
  return MpdWriter(event, presentation).write();
}

std::string with_base_url(std::string_view mpd, std::string_view base) {
  const std::size_t at = mpd.find(">\n", mpd.find("<MPD")) + 2;
  return fmt::format("{}<BaseURL>{}</BaseURL>\n{}", mpd.substr(0, at), xml_text(base), mpd.substr(at));
}

}  // namespace tidewave::manifest
