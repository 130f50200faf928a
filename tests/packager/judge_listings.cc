// Is each entry the right bytes, in the right place, and level with the other tracks?
#include <set>

#include "packager/oracle.h"

namespace tidewave::packager {
namespace {

std::string_view bytes_of(const File* file) {
  return file == nullptr ? "" : std::string_view(file->bytes);
}

const Entry* entry_at(const Listing& listing, timeline::Number number) {
  const auto found = std::ranges::lower_bound(listing, number, {}, &Entry::number);
  return found == listing.end() || found->number != number ? nullptr : &*found;
}

bool is_same_time(const Segment& one, const Segment& other) {
  return one.run == other.run && one.start == other.start;
}

class ListingJudge {
 public:
  ListingJudge(const Trial& trial, const Evidence& evidence, Findings& findings)
      : broadcast_(trial.broadcast), plan_(broadcast_.plan), evidence_(evidence), findings_(findings) {}

  void judge(const SeenEvent& event) {
    event_ = &event;
    const Evidence::Tracks tracks = Evidence::tracks_of(event);
    for (const auto& [name, track] : tracks) {
      judge_entries(name, track->listing, false);
      judge_entries(name, track->lowered, true);
      judge_order(name, track->listing);
      judge_lowering(*track);
      if (tracks.contains("v0") && name != "v0") judge_alignment(track->listing, tracks.at("v0")->listing);
      for (const auto& [other_name, other] : tracks) {
        if (name[0] == 'v' && name < other_name) judge_variants(track->listing, other->listing, event);
      }
      if (plan_.has(kLadders) && name[0] == 'v' && tracks.contains("v0"))
        judge_stand_ins(track->listing, tracks.at("v0")->listing);
      judge_offer(event, name, *track);
    }
    judge_gaps(event);
    if (plan_.has(kHoles)) judge_holes(tracks);
  }

 private:
  void add(Harm harm, std::string_view kind, const Entry& entry, const Entry* other = nullptr) {
    const auto text = [](const Entry& each) {
      return fmt::format("{} at number {}", each.segment == nullptr ? "a gap" : each.segment->label(),
                         each.number);
    };
    findings_.add(harm, kind, std::max(entry.added, other == nullptr ? 0s : other->added), "{}{}",
                  text(entry), other == nullptr ? "" : ", and " + text(*other));
  }

  void judge_entry(const std::string& name, const Entry& entry) {
    const Segment& segment = *entry.segment;
    if (segment.kind() != name[0] || (name[0] != 'v' && segment.rendition != name))
      add(kWrong, "foreign", entry);
    if (entry.init != bytes_of(segment.init)) add(kWrong, "init", entry);
    if (entry.key != bytes_of(segment.key) ||
        (!entry.key.empty() && entry.iv != fmt::format("0x{:032X}", segment.iv)))
      add(kWrong, "key", entry);
    if (segment.run->intrudes) add(kWrong, "intruder", entry);
  }

  // `owed` is what the timestamps have skipped in short holes, and no length has had yet. It must be listed
  // as soon as the target duration allows. Gives what is left of it.
  Duration judge_length(const Entry& entry, Duration owed) {
    const Duration padding = entry.length - entry.segment->length();
    const bool is_full = (entry.length + 15ms + 500ms) / 1s > entry.target / 1s;
    const bool is_over = padding > 3ms && (entry.length + 500ms) / 1s > entry.target / 1s;
    if (padding < -3ms || padding > owed + 3ms || is_over || (owed - padding > kFrames + 3ms && !is_full))
      add(kWrong, "length", entry);
    return owed > 0s ? std::max<Duration>(owed - padding, 0s) : 0s;
  }

  // All renditions have lost the same time. So none has a gap, all are placed alike, and a period's
  // timestamps are on one clock.
  void judge_holes(const Evidence::Tracks& tracks) {
    std::map<std::uint64_t, const Entry*> first_in_period;
    for (const auto& [name, track] : tracks) {
      for (const Entry& entry : track->listing) {
        if (entry.segment == nullptr || !entry.is_own) {
          // A run may die before it has sent one rendition's last segments.
          if (std::any_of(&entry, &track->listing.back() + 1, std::mem_fn(&Entry::is_own)))
            add(kWrong, "filler", entry);
          continue;
        }
        const Entry& first = *first_in_period.try_emplace(entry.period, &entry).first->second;
        if (first.segment->skipped != entry.segment->skipped) add(kWrong, "two-clocks", entry, &first);
        if (std::chrono::abs(entry.placement.start - first.placement.start -
                             (entry.segment->start - first.segment->start)) > kFrames)
          add(kWrong, "misplaced", entry, &first);
      }
    }
  }

  // `newly_owed` is by how much judge_length() has let the lengths fall behind between the two.
  void judge_step(const Entry& last, const Entry& entry, Duration newly_owed) {
    const Segment& before = *last.segment;
    const Segment& segment = *entry.segment;
    const bool goes_on =
        before.run == segment.run && before.piece == segment.piece && before.skipped == segment.skipped;
    if (entry.period == last.period) {
      if (!goes_on) return add(kWrong, "no-discontinuity", entry, &last);
      if (std::chrono::abs(entry.at - last.at + newly_owed - (segment.start - before.start)) > 2 * kFrames)
        add(kWrong, "slip", entry, &last);
      return;
    }
    // Another run may have gone on air, and this one back, before this rendition's next segment. All tracks
    // must count the same discontinuities. An operator can put a run on air that has only a declared gap.
    const auto shows_another = [&](const SeenTrack& track) {
      return shows_another_run(track.listing, *segment.run, last.period, entry.period);
    };
    const bool was_away = entry.period > last.period + 1 &&
                          (plan_.has(kSwitches) || std::ranges::any_of(event_->tracks, shows_another));
    const bool is_one_copy = (before.original == nullptr) == (segment.original == nullptr);
    if (goes_on && segment.start < before.end + kFrames && !was_away && is_one_copy)
      add(kFlaw, "needless-discontinuity", entry, &last);
    // A source that lags cannot be told from one that does not, so this goes by when it sent.
    const Request* playlist = evidence_.first_playlist(segment);
    if (before.run->source != segment.run->source && segment.kind() == 'v' && playlist != nullptr &&
        (plan_.network.fault == Network::Fault::kUplink ? segment.sent : playlist->sent) <
            before.end - std::max<Duration>({2s, before.length(), segment.length()}))
      add(kWrong, "stale-takeover", entry, &last);
  }

  void judge_entries(const std::string& name, const Listing& listing, bool is_lowered) {
    const Entry* last = nullptr;
    std::set<std::string> markers;
    Duration owed{};
    Duration was_owed{};  // At the last segment's start.
    for (const Entry& entry : listing) {
      if (&entry != listing.data() && entry_at(listing, entry.number - 1) == nullptr)
        add(kWrong, "skipped", entry);
      for (const std::string& marker : entry.markers) {
        if (!markers.insert(marker).second && !marker.starts_with("#EXT-X-DATERANGE"))
          add(kWrong, "cue-twice", entry);
      }
      if (entry.segment == nullptr) continue;
      const Segment& segment = *entry.segment;
      judge_entry(name, entry);
      if (!is_lowered && !segment.cue.empty() && std::ranges::count(entry.markers, segment.cue) == 0)
        add(kWrong, "no-cue", entry);
      if (!is_lowered && !segment.range.empty() && !markers.contains(segment.range))
        add(kWrong, "no-date-range", entry);
      if (plan_.has(kHoles) && last != nullptr && last->number + 1 == entry.number)
        owed += segment.start - last->segment->end;
      // A lowered playlist is first seen midway.
      if (!is_lowered) owed_at_[entry.number] = owed;
      if (is_lowered && last == nullptr && plan_.has(kHoles)) owed = owed_at_[entry.number];
      if (last != nullptr) judge_step(*last, entry, owed - was_owed);
      was_owed = owed;
      owed = judge_length(entry, owed);
      last = &entry;
    }
  }

  // Also from one event to the next.
  void judge_order(const std::string& name, const Listing& listing) {
    for (const Entry& entry : listing) {
      if (entry.segment == nullptr) continue;
      const Entry* last = std::exchange(last_of_[{name, entry.segment->run->source}], &entry);
      if (last != nullptr && entry.segment->start + kFrames < last->segment->end)
        add(kWrong, "order", entry, last);
    }
  }

  void judge_lowering(const SeenTrack& track) {
    for (const Entry& own : track.listing) {
      if (own.segment == nullptr || own.is_held || track.lowered.empty() ||
          own.number < track.lowered[0].number)
        continue;
      const Entry* other = entry_at(track.lowered, own.number);
      if (other == nullptr || other->segment == nullptr || !is_same_time(*own.segment, *other->segment))
        add(kWrong, "lowered-time", own, other);
    }
  }

  // Whether most of its time is a gap that its run declared in the video, and the video begins the entry's
  // period with a gap of that length.
  bool is_beside_declared_gap(const Entry& entry, const Listing& video) const {
    const Duration middle = (entry.segment->start + entry.segment->end) / 2;
    const auto first = std::ranges::find(video, entry.period, &Entry::period);
    return first != video.end() && first->bytes.empty() &&
           std::ranges::any_of(broadcast_.segments, [&](const Segment& made) {
             return made.gap && made.run == entry.segment->run && made.rendition == "v0" &&
                    Interval{made.start, made.end}.has(middle) &&
                    std::chrono::abs(first->length - made.length()) <= 3ms;
           });
  }

  // Against the first variant.
  void judge_alignment(const Listing& listing, const Listing& video) {
    std::optional<Duration> first_offset;
    Duration longest{};
    for (const Entry& entry : listing) {
      if (entry.segment == nullptr) continue;
      const Segment& segment = *entry.segment;
      const Entry* beside = nullptr;
      for (const Entry& other : video) {
        if (other.segment == nullptr || other.segment->run != segment.run ||
            other.segment->skipped != segment.skipped ||
            std::min(other.segment->end, segment.end) - std::max(other.segment->start, segment.start) <
                kFrames)
          continue;
        // A run that comes back on air may go on in a time that a longer segment covered before it left.
        if (entry.period < other.period && shows_another_run(video, *segment.run, entry.period, other.period))
          continue;
        // It may come back with a declared gap, which no segment stands for.
        if (shows_another_run(listing, *segment.run, other.period, entry.period) &&
            is_beside_declared_gap(entry, video))
          continue;
        if (beside == nullptr || beside->period != entry.period) beside = &other;
      }
      if (beside == nullptr) continue;
      if (beside->period != entry.period)
        add(kWrong, fmt::format("period-{}", segment.kind()), entry, beside);
      const Duration offset = (entry.at - segment.start) - (beside->at - beside->segment->start);
      if (!first_offset) {
        first_offset = offset;
        for (const Run& run : broadcast_.runs)
          longest =
              std::max({longest, usual_length(plan_, run, 'v'), usual_length(plan_, run, segment.kind())});
      }
      if (segment.kind() != 's' && std::chrono::abs(offset - *first_offset) > longest * 3 / 2)
        add(kWrong, fmt::format("drift-{}", segment.kind()), entry, beside);
    }
  }

  // Players change variants by number, and only variants that are level can stand in or be lowered.
  void judge_variants(const Listing& listing, const Listing& other, const SeenEvent& event) {
    for (const Entry& entry : listing) {
      const Entry* beside = entry_at(other, entry.number);
      if (beside == nullptr) continue;
      if (entry.segment != nullptr && beside->segment != nullptr &&
          !is_same_time(*entry.segment, *beside->segment)) {
        const bool is_level = entry.placement.is_level_with(beside->placement);
        add(is_level ? kWrong : kFlaw, "misaligned", entry, beside);
      }
      if (entry.period != beside->period || entry.placement.family != beside->placement.family)
        add(kFlaw, "out-of-step", entry, beside);
    }
    if (event.ended && listing.back().number != other.back().number)
      add(kFlaw, "uneven-end", listing.back(), &other.back());
  }

  // Players stay on a variant that a run has dropped.
  void judge_stand_ins(const Listing& listing, const Listing& video) {
    for (const Entry& entry : listing) {
      const Entry* beside = entry_at(video, entry.number);
      if (entry.bytes.empty() && beside != nullptr && !beside->bytes.empty())
        add(kWrong, "stranded", entry, beside);
    }
  }

  // A time that no track has is left out, behind a discontinuity, so that nobody waits through it.
  void judge_gaps(const SeenEvent& event) {
    if (plan_.has(kAudioCuts) || plan_.has(kSubtitles) || plan_.has(kGaps) || event.tracks.empty()) return;
    for (const Entry& entry : event.tracks.front().listing) {
      const auto has_gap = [&](const SeenTrack& track) {
        const Entry* beside = entry_at(track.listing, entry.number);
        return beside == nullptr || beside->bytes.empty();
      };
      if (std::ranges::all_of(event.tracks, has_gap)) add(kFlaw, "gap-in-all", entry);
    }
  }

  // A track is offered if its run's master came with it, or it has played for long without one.
  void judge_offer(const SeenEvent& event, const std::string& name, const SeenTrack& track) {
    if (track.is_offered) return;
    const Entry& last =
        *std::find_if(track.listing.rbegin(), track.listing.rend(), std::mem_fn(&Entry::segment));
    const bool is_dropped = std::ranges::any_of(broadcast_.runs, [&](const Run& run) {
      return run.stop > last.segment->start && !makes(broadcast_, run, name);
    });
    const auto is_its_master = [&](const Request& request) {
      return request.upload->path == "master.m3u8" && request.upload->run == last.segment->run &&
             !is_dropped && request.came < last.added + 1s;
    };
    if (std::ranges::any_of(broadcast_.requests, is_its_master) ||
        (broadcast_.renditions.size() == 1 && last.added > track.listing.front().added + 8s))
      findings_.add(kFlaw, event.has_master ? "not-offered" : "no-master", last.added, "{}", name);
  }

  const Broadcast& broadcast_;
  const Plan& plan_;
  const Evidence& evidence_;
  Findings& findings_;
  const SeenEvent* event_ = nullptr;                                     // The one that is being judged.
  std::map<timeline::Number, Duration> owed_at_;                         // In the track that is being judged.
  std::map<std::pair<std::string, std::string>, const Entry*> last_of_;  // By rendition and source.
};

}  // namespace

void judge_listings(const Trial& trial, const Evidence& evidence, Findings& findings) {
  ListingJudge judge(trial, evidence, findings);
  for (const auto& [id, event] : trial.events) judge.judge(event);
}

}  // namespace tidewave::packager
