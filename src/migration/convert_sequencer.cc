// The sequencer's run time is what the old notes call a run's media time.
#include <algorithm>

#include "ingest/paths.h"
#include "migration/convert_notes.h"

namespace tidewave::migration {
namespace {

namespace sequencer = ingest::sequencer;
using ingest::find_note;
using ingest::Sequence;
using sequencer::Fate;

sequencer::Segment segment_of(const old::Cell& cell, v2::Object bytes) {
  const old::ListedSegment& listed = cell.segment;
  const auto shared = [&](const std::string& path, v2::Format format) -> std::optional<v2::Object> {
    const v2::Object* found = find_note(cell.shared, path);
    if (found == nullptr) return std::nullopt;
    v2::Object object = *found;
    object.format = format;
    return object;
  };
  v2::Decoding decoding{
      shared(listed.init_path, listed.format == v2::Format::kMp4 ? v2::Format::kInit : listed.format)};
  for (const old::ListedKey& key : listed.init_keys)
    decoding.init_keys.push_back({key.attributes, shared(key.path, v2::Format::kKey)});
  for (const old::ListedKey& key : listed.keys)
    decoding.keys.push_back({key.attributes, shared(key.path, v2::Format::kKey)});
  bytes.format = listed.format;
  return {.object = convert(bytes), .decoding = convert(decoding), .unreadable = listed.unreadable};
}

sequencer::Pending pending_of(const old::Cell& cell) {
  const old::ListedSegment& listed = cell.segment;
  sequencer::Pending pending{.entry = {.duration = listed.duration,
                                       .date = listed.date,
                                       .format = static_cast<timeline::Format>(listed.format),
                                       .discontinuity = listed.discontinuity,
                                       .gap = listed.gap,
                                       .discontinuity_sequence = listed.piece.value_or(0)},
                             .start = cell.start,
                             .made = cell.listed - (cell.sent - cell.made),
                             .since = cell.whole.value_or(cell.listed),
                             .last = cell.last};
  for (const v2::Marker& marker : listed.markers) pending.entry.markers.push_back(convert(marker));
  if (cell.bytes) pending.segment = std::make_shared<sequencer::Segment>(segment_of(cell, *cell.bytes));
  return pending;
}

class SequencerConverter {
 public:
  SequencerConverter(ChannelTables& tables, const OldChannel& channel, const timeline::Event* event)
      : tables_(tables),
        channel_(channel),
        event_(event),
        air_(find_note(channel.runs, channel.note.air)),
        program_(tables.programs[""]) {}

  void add() {
    for (const auto& [id, run] : channel_.runs) add_run(run);
    add_masters();
    if (air_ == nullptr) return;
    program_.air = air_->id;
    program_.air_source = source_name(air_->source);
    if (event_ == nullptr) return;
    if (channel_.note.wanted) program_.wanted = source_name(*channel_.note.wanted);
    program_.opened = channel_.note.opened;
    program_.master_stale = channel_.note.master_stale;
    add_tracks();
    add_periods();
    choose_offered();
  }

 private:
  const timeline::Track* slots_of(const old::Track* track) const {
    if (event_ == nullptr || track == nullptr || !track->id) return nullptr;
    const timeline::Track& slots = *event_->tracks.at(*track->id);
    return slots.blocks.empty() ? nullptr : &slots;
  }

  void add_run(const old::Run& was) {
    sequencer::Run& run = tables_.sequencer_runs[ingest::run_key(was.id)];
    run.start = {.id = was.id, .label = convert(was.label), .source = source_name(was.source)};
    run.rules = {.policy = convert(was.policy.value_or(channel_.note.policy)),
                 .operator_ends = channel_.note.operator_ends};
    run.heard = run.steady_since = was.heard.value_or(was.active);
    run.turn = was.turn;
    if (was.barred) run.bar = sequencer::Run::Bar::kOffAir;
    for (const auto& [path, feed] : was.feeds) {
      if (!run.first)
        run.first = {.sequence = was.first_sequence, .duration = feed.segment, .made = run.heard};
      if (event_ == nullptr && &was == air_ && feed.cells.empty())
        run.ended_at = std::max(run.ended_at.value_or(feed.end), feed.end);
      tables_.sequencer_feeds[ingest::feed_key(was.id, path)] = feed_of(was, path, feed);
    }
  }

  sequencer::InputPlaylist feed_of(const old::Run& run, const std::string& path, const old::Feed& was) const {
    sequencer::InputPlaylist feed{.fed = was.fed, .supplied = std::min(was.fed, run.supplied)};
    feed.usual = std::max<Duration>(was.segment, 10ms);
    feed.target = was.target;
    feed.promised = std::max(was.target, was.promised);
    if (was.ended) feed.ended = was.ended->came;
    feed.doubted = was.doubted;
    for (const v2::Marker& marker : was.carried) feed.carried.push_back(convert(marker));
    feed.date_ranges = was.date_ranges;
    for (const auto& [position, cell] : was.cells) feed.pending[position + was.shift] = pending_of(cell);
    if (was.floor == old::kNoPosition) return feed;

    const sequencer::SegmentTimes done = done_of(run, path, was);
    feed.done = done;
    feed.is_done_placed = true;
    feed.fates = fates_of(run, path, done.sequence);
    return feed;
  }

  // The newest entry that was published or passed. If its track ends with it, their times must be just the
  // same.
  sequencer::SegmentTimes done_of(const old::Run& run, const std::string& path, const old::Feed& was) const {
    const old::Position position = std::min(was.floor - 1, was.high);
    sequencer::SegmentTimes next{
        .sequence = was.high + 1, .start = was.end, .date = was.end_date, .made = was.fed + was.segment};
    if (!was.cells.empty()) {
      const auto& [at, cell] = *was.cells.begin();
      next = {.sequence = at, .start = cell.start, .made = pending_of(cell).made};
      if (!cell.segment.discontinuity) next.date = cell.segment.date;
    }
    const Duration before = (next.sequence - position) * was.segment;
    sequencer::SegmentTimes done{.sequence = position + was.shift,
                                 .start = next.start - before,
                                 .duration = was.segment,
                                 .made = next.made - before};

    const old::Track* track = find_note(channel_.tracks, path);
    if (const timeline::Track* slots = slots_of(track)) {
      const old::Row* row = channel_.row(track->id.value_or(0), slots->next - 1);
      if (row != nullptr && row->run == run.id && row->position == position) {
        done.start = slots->newest().placement.start;
        done.duration = slots->newest().duration;
      }
    }
    if (next.date && next.sequence == position + 1) done.date = *next.date - done.duration;
    return done;
  }

  std::map<Sequence, Fate> fates_of(const old::Run& run, const std::string& path, Sequence done) const {
    const old::Feed& feed = run.feeds.at(path);
    const std::uint32_t track = ingest::short_checksum(path);
    std::map<Sequence, Fate> each;
    for (const old::Use& use : channel_.uses) {
      if (use.run != run.id || use.track != track || use.sequence > done) continue;
      const bool stood_by =
          (air_ != nullptr && air_->source != run.source) || use.sequence < feed.aired_from + feed.shift;
      each[use.sequence] = use.published ? Fate::kListed
                           : run.barred  ? Fate::kEnded
                           : stood_by    ? Fate::kStandingBy
                                         : Fate::kPassed;
    }
    std::map<Sequence, Fate> changes;
    for (const auto& [sequence, fate] : each) {
      if (changes.empty() || changes.rbegin()->second != fate) changes[sequence] = fate;
    }
    if (changes.empty()) changes[done] = run.turn > 0 ? Fate::kListed : Fate::kStandingBy;
    return changes;
  }

  // Each origin had its own. One that came by an origin which the run on air uses counts first.
  void add_masters() {
    std::vector<old::MasterNote> masters = channel_.masters;
    std::ranges::stable_sort(masters, {}, [&](const old::MasterNote& master) {
      return std::pair(air_ != nullptr && air_->label == master.label &&
                           std::ranges::count(air_->routes, master.stamp.origin, origin_of) > 0,
                       master.sent);
    });
    const auto rendition_of = [](const old::ListedRendition& was) {
      return ingest::ListedRendition{.path = was.path,
                                     .attributes = was.attributes,
                                     .bandwidth = was.bandwidth,
                                     .family = was.family,
                                     .group = was.group,
                                     .ladder = was.ladder,
                                     .url_path = was.url_path};
    };
    for (const old::MasterNote& was : masters) {
      ingest::MasterPlaylist playlist{.lines = was.playlist.lines, .grows = was.playlist.grows};
      std::ranges::transform(was.playlist.alternatives, std::back_inserter(playlist.alternatives),
                             rendition_of);
      std::ranges::transform(was.playlist.variants, std::back_inserter(playlist.variants), rendition_of);
      tables_.masters[text_of(convert(was.label))] = {
          .label = convert(was.label),
          .playlist = std::make_shared<ingest::MasterPlaylist>(std::move(playlist)),
          .came = channel_.note.active,
          .resized = was.resized,
          .is_vouched = true};
    }
  }

  void choose_offered() {
    const auto best = std::ranges::max_element(tables_.masters, {}, [&](const auto& each) {
      const ingest::Label& label = each.second.label;
      return std::tuple(label == convert(air_->label), label.source == air_->label.source, label.start);
    });
    if (event_->master && best != tables_.masters.end()) program_.offered = best->first;
  }

  void add_tracks() {
    program_.last_family = channel_.note.last_family;
    for (const auto& [path, track] : channel_.tracks) {
      if (slots_of(&track) == nullptr) continue;
      const old::Family* family = find_note(channel_.families, track.family);
      program_.tracks[path] = {.id = track.id.value_or(0),
                               .shortfall = family == nullptr ? 0s : family->behind};
    }
  }

  // The slots say which periods the tracks are in. Before playlist format 3, the notes numbered them
  // otherwise.
  void add_periods() {
    std::map<std::uint64_t, old::PeriodId> in_use;
    for (const auto& [path, track] : channel_.tracks) {
      if (const timeline::Track* slots = slots_of(&track))
        in_use[slots->newest().placement.discontinuity_sequence] = track.period;
    }
    if (in_use.empty()) in_use[0] = 0;
    std::vector<old::Period> kept = channel_.note.periods;
    if (kept.empty()) kept = {{.run = air_->id}};
    const auto [newest, its_old_id] = *in_use.rbegin();
    const std::uint64_t last = newest + (std::max(kept.back().id, its_old_id) - its_old_id);
    for (std::uint64_t id = in_use.begin()->first; id <= last; ++id) {
      const old::Period& was = kept[kept.size() - 1 - std::min<std::size_t>(last - id, kept.size() - 1)];
      sequencer::Period period{.id = id,
                               .run = channel_.runs.contains(was.run) ? was.run : air_->id,
                               .start = was.from,
                               .opened = was.opened};
      period.cause = cause_of(was, channel_.runs.at(period.run));
      if (id < last) period.end = was.reach;
      if (was.tagged && !program_.periods.empty() && program_.periods.back().run == period.run)
        program_.periods.back().end = was.from;
      program_.periods.push_back(period);
    }
  }

  sequencer::Period::Cause cause_of(const old::Period& period, const old::Run& run) const {
    using Cause = sequencer::Period::Cause;
    const bool goes_on = !program_.periods.empty() && program_.periods.back().run == run.id;
    if (period.tagged && (goes_on || program_.periods.empty())) return Cause::kTag;
    if (goes_on) return Cause::kOutage;
    const auto took_over = [](const auto& each) { return each.second.aired_from != old::kNoPosition; };
    return std::ranges::any_of(run.feeds, took_over) ? Cause::kTakeover : Cause::kStart;
  }

  ChannelTables& tables_;
  const OldChannel& channel_;
  const timeline::Event* const event_;
  const old::Run* const air_;
  sequencer::Program& program_;
};

}  // namespace

void add_sequencer_state(ChannelTables& tables, const OldChannel& channel, const timeline::Event* event) {
  SequencerConverter(tables, channel, event).add();
}

}  // namespace tidewave::migration
