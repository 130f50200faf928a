#include "ingest/sequencer/masters.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "hls/attributes.h"
#include "ingest/paths.h"
#include "ingest/playlist/attributes.h"
#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/made_master.h"
#include "ingest/sequencer/sources.h"
#include "timeline/earlier_variants.h"

namespace tidewave::ingest::sequencer {
namespace {

// ffmpeg sends its master once every playlist exists, and x264's first segment has 10 s by default.
constexpr Duration kAudioOnlyWait = 15s;

// A URL on another host may lead into the packager's folders: the longest path that it ends with is meant.
template <class Map>
std::string_view path_in(const Map& playlists, const ListedRendition& rendition) {
  const std::string_view url = rendition.url_path;
  for (std::size_t slash = url.find('/'); slash != std::string_view::npos; slash = url.find('/', slash + 1)) {
    if (playlists.contains(url.substr(slash + 1))) return url.substr(slash + 1);
  }
  return rendition.path;
}

// Whether it names one of the feeds that have been fed since then.
bool names_any(const MasterPlaylist& playlist, const Feeds& feeds, StreamClock since = kLongAgo) {
  const auto is_fed = [&](const ListedRendition& rendition) {
    const InputPlaylist* feed = find(feeds, path_in(feeds, rendition));
    return feed != nullptr && feed->fed >= since;
  };
  return std::ranges::any_of(playlist.variants, is_fed) || std::ranges::any_of(playlist.alternatives, is_fed);
}

// The run's own, else its source's newest, else the one on offer. It must name one of the run's playlists.
const Master* master_of(const State& state, const Run& run) {
  const Master* best = nullptr;
  std::tuple<bool, bool, std::optional<std::uint64_t>> best_rank;
  for (const auto& [key, master] : state.masters) {
    const bool is_its_sources = master.label.source == run.start.label.source;
    const std::tuple rank(master.label == run.start.label, is_its_sources, master.label.start);
    if ((!is_its_sources && key != state.program.offered) || (best != nullptr && rank <= best_rank) ||
        !names_any(*master.playlist, state.feeds.at(run.start.id)))
      continue;
    best = &master;
    best_rank = rank;
  }
  return best;
}

timeline::Master available_part(const Program& program, const MasterPlaylist& playlist) {
  timeline::Master part{.lines = playlist.lines};
  const auto id_of = [&](const ListedRendition& rendition) {
    const Track* track = find(program.tracks, path_in(program.tracks, rendition));
    return track == nullptr ? std::nullopt : std::optional(track->id);
  };
  std::map<std::pair<timeline::GroupType, std::string>, bool> has_member;  // By group.
  for (const ListedRendition& listed : playlist.alternatives) {
    auto alternative = with_attributes(timeline::Alternative{id_of(listed)}, listed.attributes);
    const bool is_available = alternative.track || listed.path.empty();
    has_member[{alternative.type, alternative.group}] |= is_available;
    if (is_available) part.alternatives.push_back(std::move(alternative));
  }
  const auto is_empty = [&](const auto& group) {
    return has_member.contains(group) && !has_member.at(group);
  };
  for (const ListedRendition& listed : playlist.variants) {
    const auto id = id_of(listed);
    if (!id) continue;
    const timeline::Variant variant{
        .track = *id, .bandwidth = listed.bandwidth, .family = listed.family, .ladder = listed.ladder};
    part.variants.push_back(with_attributes(variant, listed.attributes));
    std::erase_if(part.variants.back().groups, is_empty);
  }
  return part;
}

StreamClock newest_entry_at(const Feeds& feeds) {
  StreamClock newest = kLongAgo;
  for (const auto& [path, feed] : feeds) newest = std::max(newest, feed.fed);
  return newest;
}

bool is_opaque(const Feeds& feeds) {
  return std::ranges::none_of(feeds, [](const auto& each) { return each.second.kind.has_value(); });
}

bool changes_codec(const Context& context, const MasterPlaylist& playlist) {
  const timeline::Event* event = context.event();
  return event != nullptr && event->master && context.program.offered &&
         timeline::changes_codec(*event->master, available_part(context.program, playlist));
}

// As the last run's does, when a restart has given a playlist's name to another kind of media.
bool names_video_as_audio(const MasterPlaylist& playlist, const Feeds& feeds) {
  return std::ranges::any_of(playlist.alternatives, [&](const ListedRendition& alternative) {
    const InputPlaylist* feed = find(feeds, path_in(feeds, alternative));
    return feed != nullptr && feed->kind == media::Kind::kVideo && alternative.group.starts_with("AUDIO=") &&
           std::ranges::count(playlist.variants, alternative.path, &ListedRendition::path) == 0;
  });
}

// As the last run's does, when a restart has changed between H.264 and HEVC.
bool names_other_video(const Context& context, const MasterPlaylist& playlist) {
  return std::ranges::any_of(playlist.variants, [&](const ListedRendition& variant) {
    const Track* track = find(context.program.tracks, path_in(context.program.tracks, variant));
    const auto decoding = track == nullptr ? nullptr : context.slots(*track).newest().tracks_decoding();
    const auto attributes = hls::Attributes::parse(variant.attributes);
    if (!decoding || decoding->streams.empty() || !attributes) return false;
    for (std::string_view codecs = attributes->find("CODECS").value_or(""); !codecs.empty();) {
      const media::Stream named{.codec = std::string(take_until(codecs, ','))};
      if (named.codec_family() == "h264" || named.codec_family() == "hevc")
        return named.codec_family() != decoding->streams.front().codec_family();
    }
    return false;
  });
}

std::size_t rendition_count(const auto& master) {
  return master.variants.size() + master.alternatives.size();
}

// A ladder's name begins with its video codecs.
bool is_audio_variant(const auto& variant) {
  return variant.ladder.starts_with('/');
}

bool lacks_codecs(const ListedRendition& variant) {
  return variant.ladder.starts_with("unknown");
}

// Whether a variant is one of the master's audio renditions, though its CODECS are missing or new to us.
// ffmpeg 5.1 lists Opus so. `kind` is that of its media, if any has been read.
bool is_unnamed_sound(const MasterPlaylist& master, const ListedRendition& variant,
                      std::optional<media::Kind> kind) {
  const auto is_same = [&](const ListedRendition& each) {
    return each.path == variant.path && each.group.starts_with("AUDIO=");
  };
  return std::ranges::any_of(master.alternatives, is_same) &&
         (kind ? kind == media::Kind::kAudio : lacks_codecs(variant));
}

// A variant that names no codecs may hold sound.
bool lacks_sound(const timeline::Master& master) {
  return std::ranges::all_of(master.variants, [](const timeline::Variant& variant) {
    std::string_view after_video = variant.ladder;
    take_until(after_video, '/');
    return !variant.codecs.empty() && after_video.starts_with('/') &&
           !variant.groups.contains(timeline::GroupType::kAudio);
  });
}

// Shaka Packager begins each run with masters that name only the streams that it has seen so far. It has seen
// them all when a variant has gone on by two segments. Audio can do so before the first key frame, and video
// before the sound of another input.
bool may_still_grow(const Context& context, const timeline::Master& part, const Master& master) {
  const timeline::Event& event = *context.event();
  if (event.master ? rendition_count(part) >= rendition_count(*event.master) : !master.playlist->grows)
    return false;
  if (!event.master && lacks_sound(part)) return true;
  return std::ranges::none_of(part.variants, [&](const timeline::Variant& variant) {
    if (is_audio_variant(variant) && master.playlist->grows &&
        !context.reached(context.air()->heard + kAudioOnlyWait))
      return false;
    const timeline::Track& track = *event.tracks[variant.track];
    const auto is_new = [&](Number number) {
      return track.has(number) && (!event.master || (track.at(number).kind == Slot::Kind::kSegment &&
                                                     track.at(number).added > master.resized));
    };
    return is_new(track.next - 1) && is_new(track.next - 2);
  });
}

// Whether the event's first master would lack video that may be about to come. Long GOPs bring it well after
// the audio, and then one variant after the other.
bool awaits_video(const Context& context) {
  if (context.event()->master) return false;
  const Feeds& feeds = context.state.feeds.at(context.program.air);
  if (std::ranges::all_of(feeds, [](const auto& each) { return each.second.kind > media::Kind::kVideo; }))
    return !context.reached(context.air()->heard + kAudioOnlyWait);
  StreamClock first = kNever;
  for (const auto& [path, feed] : feeds) {
    const Track* track = find(context.program.tracks, path);
    if (track == nullptr || feed.kind != media::Kind::kVideo) continue;
    const timeline::Track& slots = context.slots(*track);
    first = std::min(first, slots.at(slots.first).added);
  }
  return first != kNever && !context.reached(first + kTimeout);
}

// A new one replaces the last only if the media could be read, as it would say no more.
timeline::Master made_master(const timeline::Event& event) {
  timeline::Master master = make_master(event);
  if (event.master && !master.variants.empty() && master.variants.front().codecs.empty()) return {};
  return master;
}

bool is_offered_variant(const Context& context, std::string_view path) {
  const Track* track = find(context.program.tracks, path);
  return track != nullptr &&
         std::ranges::count(context.event()->master->variants, track->id, &timeline::Variant::track) > 0;
}

// Since when the run on air has been overdue with all offered variants, and has fed only playlists that its
// master does not name. It may lie ahead.
StreamClock left_master_at(const Context& context) {
  const timeline::Event* event = context.event();
  const Run* air = context.air();
  if (event == nullptr || !event->master || air == nullptr) return kNever;
  const Feeds& feeds = context.state.feeds.at(air->start.id);
  const auto is_offered = [&](std::string_view path) { return is_offered_variant(context, path); };
  // A packager that awaits its reply pauses, and so goes on as another run.
  const Run* before = find(context.state.runs, air->start.continues);
  const Run& first = before == nullptr ? *air : *before;
  StreamClock since = first.heard;
  for (const Run* run : {&first, air}) {
    for (const auto& [path, feed] : context.state.feeds.at(run->start.id)) {
      if (is_offered(path)) since = std::max(since, next_due(feed) + kSilence);
    }
  }
  StreamClock other_fed = kLongAgo;
  for (const auto& [path, feed] : feeds) {
    const bool is_alive = first_ready(feed) || context.now() < feed.supplied + feed.promised + kSilence;
    if (is_alive && !is_offered(path)) other_fed = std::max(other_fed, feed.fed);
  }
  if (other_fed < since) return kNever;
  const Master* master = master_of(context.state, *air);
  return master != nullptr && names_any(*master->playlist, feeds, since) ? kNever : since;
}

// Whether the feed has brought entries at two separate times since then. What a bad link has held up comes at
// once.
bool has_gone_on(const Context& context, std::string_view path, const InputPlaylist& feed,
                 StreamClock since) {
  const auto is_earlier = [&](StreamClock came) { return since <= came && came + kTimeout < feed.fed; };
  if (const Track* track = find(context.program.tracks, path)) {
    const timeline::Track& slots = context.slots(*track);
    for (Number number = slots.next - 1; slots.has(number) && slots.at(number).added >= since; --number) {
      if (slots.at(number).kind == Slot::Kind::kSegment && is_earlier(slots.at(number).added)) return true;
    }
  }
  return std::ranges::any_of(feed.pending, [&](const auto& each) { return is_earlier(each.second.since); });
}

bool goes_on_elsewhere(const Context& context, StreamClock since) {
  return std::ranges::any_of(context.state.feeds.at(context.program.air), [&](const auto& each) {
    const InputPlaylist& feed = each.second;
    return has_gone_on(context, each.first, feed, since) &&
           !context.output.reached(feed.supplied + feed.promised + kSilence);
  });
}

// A file that no playlist lists shows that a playlist is still to come, which may be an offered variant's.
bool owes_a_playlist(const Context& context, StreamClock since) {
  return !context.reached(since + kMostLag) && context.output.has_unlisted_file(context.program.air);
}

// An event begins with the target duration of whichever playlist came first, which may have had only a short
// segment. Until it is offered, that can rise unseen.
std::optional<std::uint32_t> fitting_target(const Context& context) {
  const timeline::Event& event = *context.event();
  const auto feeds = context.state.feeds.find(context.program.air);
  if (event.master || event.first_target_duration != 0 || feeds == context.state.feeds.end())
    return std::nullopt;
  Duration longest{};
  for (const auto& [path, feed] : feeds->second)
    longest = std::max(longest, std::min(feed.usual, feed.target));
  const auto target = static_cast<std::uint32_t>((longest + 500ms) / 1s);
  return target > event.policy.target_duration ? std::optional(target) : std::nullopt;
}

// Before the label's master is replaced. Its runs may have segments to list yet, or go on air later.
void keep_ladders(const Context& context, const Label& label) {
  for (auto& [id, feeds] : context.state.feeds) {
    if (context.state.runs.at(id).start.label != label) continue;
    for (auto& [path, feed] : feeds) {
      const Role& role = context.role(id, path);
      std::tie(feed.ladder, feed.bandwidth) = std::tie(role.ladder, role.bandwidth);
    }
  }
}

}  // namespace

void take_master(Context& context, const Label& label, MasterPlaylist playlist, bool vouched) {
  const auto [at, is_new] = context.state.masters.try_emplace(text_of(label));
  Master& master = at->second;
  if (!is_new && playlist == *master.playlist) {
    master.is_vouched |= vouched;
    return master.next.reset();
  }
  if (!is_new && !vouched) {
    if (!master.next || *master.next != playlist)
      master.next = std::make_shared<MasterPlaylist>(std::move(playlist));
    return;
  }
  if (!is_new) keep_roles(context);
  if (!is_new && !label.start) keep_ladders(context, label);
  const bool is_resized = is_new || rendition_count(playlist) != rendition_count(*master.playlist);
  master = {.label = label,
            .playlist = std::make_shared<MasterPlaylist>(std::move(playlist)),
            .came = context.now(),
            .resized = is_resized ? context.now() : master.resized,
            .is_vouched = vouched};
  context.program.master_stale = true;
}

void adopt_master(Context& context, const Label& label) {
  for (auto& [key, master] : context.state.masters) {
    if (!master.next || master.label != label) continue;
    const auto next = std::exchange(master.next, nullptr);
    if (!changes_codec(context, *next)) take_master(context, label, *next, true);
  }
}

void forget_masters(Context& context) {
  const State& state = context.state;
  std::erase_if(context.state.masters, [&](const auto& each) {
    const Master& master = each.second;
    if (each.first == state.program.offered || context.now() < master.came + kMostLag) return false;
    const bool is_newest = std::ranges::none_of(state.masters, [&](const auto& other) {
      return other.second.label.source == master.label.source &&
             other.second.label.start > master.label.start;
    });
    const auto needs_it = [&](const auto& run) {
      const Label& label = run.second.start.label;
      const auto is_sending = [&](const auto& feed) { return context.now() < feed.second.fed + kMostLag; };
      return is_newest ? label.source == master.label.source
                       : label == master.label && std::ranges::any_of(state.feeds.at(run.first), is_sending);
    };
    return std::ranges::none_of(state.runs, needs_it) &&
           (!is_newest || master.came + kChannelMemory < context.now());
  });
}

void keep_roles(Context& context) {
  for (auto& [path, track] : context.program.tracks) {
    // At a fixed URL, the run on air has the next run's master from when that comes.
    const Role& role = context.role(context.program.air, path);
    if (!role.ladder.empty()) std::tie(track.ladder, track.bandwidth) = std::tie(role.ladder, role.bandwidth);
  }
}

Roles roles_of(const State& state, const Run& run) {
  const Feeds& feeds = state.feeds.at(run.start.id);
  Roles roles;
  if (const Master* master = master_of(state, run)) {
    const std::vector<ListedRendition>& variants = master->playlist->variants;
    const auto kind_of = [&](const ListedRendition& variant) {
      const InputPlaylist* feed = find(feeds, path_in(feeds, variant));
      return feed == nullptr ? std::nullopt : feed->kind;
    };
    const auto is_sound = [&](const ListedRendition& variant) {
      return is_audio_variant(variant) || is_unnamed_sound(*master->playlist, variant, kind_of(variant));
    };
    const bool has_video = std::ranges::any_of(variants, [&](const ListedRendition& variant) {
      return !is_sound(variant) && (!lacks_codecs(variant) || kind_of(variant) == media::Kind::kVideo);
    });
    for (const ListedRendition& variant : variants) {
      Role& role = roles[std::string(path_in(feeds, variant))] = {
          !has_video || !is_sound(variant), variant.ladder.empty() ? variant.family : variant.ladder,
          variant.bandwidth};
      // Its ladder does not tell languages apart.
      if (!role.is_main && !is_audio_variant(variant)) role.ladder.clear();
    }
    for (const auto& [path, feed] : feeds) {
      if (!roles.empty() && !feed.ladder.empty())
        roles.emplace(path, Role{false, feed.ladder, feed.bandwidth});
    }
    if (!roles.empty()) return roles;
  }
  media::Kind first = media::Kind::kSubtitles;
  for (const auto& [path, feed] : feeds) first = std::min(first, feed.kind.value_or(first));
  for (const auto& [path, feed] : feeds) {
    // The segments' signatures still tell which of these can be spliced.
    roles[path] = {feed.kind.value_or(first) == first, feed.kind == media::Kind::kVideo ? "video" : ""};
  }
  return roles;
}

bool has_dropped(const State& state, const Run& run, std::string_view path) {
  if (state.feeds.at(run.start.id).contains(path)) return false;
  const Master* master = master_of(state, run);
  const auto is_it = [&](const ListedRendition& each) { return path_in(state.program.tracks, each) == path; };
  // A master that grows also lacks one that is only late.
  return master != nullptr && master->label == run.start.label &&
         (!master->playlist->grows || newest_entry_at(state.feeds.at(run.start.id)) > run.heard + kMostLag) &&
         std::ranges::none_of(master->playlist->variants, is_it) &&
         std::ranges::none_of(master->playlist->alternatives, is_it);
}

// With no number, a master is a restart's own if the runs before it had stopped when it came.
bool names_another_codec(const Context& context, RunId run) {
  if (!context.program.master_stale || run != context.program.air) return false;
  const Master* master = master_of(context.state, *context.air());
  if (master == nullptr || !master->is_vouched || master->label != context.air()->start.label) return false;
  StreamClock stopped = kLongAgo;
  for (const auto& [id, other] : context.state.runs) {
    if (id != run && other.start.label == master->label)
      stopped = std::max(stopped, newest_entry_at(context.state.feeds.at(id)));
  }
  return (master->label.start || (stopped != kLongAgo && stopped + kDoubt < master->came)) &&
         changes_codec(context, *master->playlist);
}

bool awaits_master(const Context& context, const Run& run) {
  if (!run.start.label.start || context.now() >= run.heard + kDoubt || has_restarted(context.state, run) ||
      !is_opaque(context.state.feeds.at(run.start.id)))
    return false;
  const Master* master = master_of(context.state, run);
  const auto came_before_it = [&](const auto& each) {
    return each.second.start.label == master->label && each.second.heard <= master->came;
  };
  return master != nullptr && master->label != run.start.label &&
         std::ranges::any_of(context.state.runs, came_before_it) && !context.reached(run.heard + kDoubt);
}

bool may_lack_pictures(const Context& context, const Run& run) {
  const auto is_no_video = [](const auto& each) { return each.second.kind > media::Kind::kVideo; };
  return context.event() != nullptr && !context.event()->master && master_of(context.state, run) == nullptr &&
         std::ranges::all_of(context.state.feeds.at(run.start.id), is_no_video) &&
         !context.reached(run.heard + kLongestAwaited);
}

Admission admission_of(const Context& context, RunId run) {
  // One entry of the timeline opens one event at most.
  if (context.event() == nullptr)
    return context.output.reached(context.program.opened + 1ms) ? Admission::kNow : Admission::kNotYet;
  if (context.event()->tracks.size() >= timeline::kMaxTracks)
    return renames_all(context.state, run) && !context.is_ending ? Admission::kInNextEvent
                                                                 : Admission::kNever;
  const StreamClock since =
      run == context.program.air && !context.is_ending ? left_master_at(context) : kNever;
  if (since > context.now()) return Admission::kNow;
  if (context.reached(since + kMasterTimeout)) {
    if (!goes_on_elsewhere(context, since)) return Admission::kNow;
    if (!owes_a_playlist(context, since)) return Admission::kInNextEvent;
  }
  return has_restarted(context.state, *context.air()) ? Admission::kNow : Admission::kNotYet;
}

bool renames_all(const State& state, RunId run) {
  std::map<timeline::TrackId, bool> is_fed;
  for (const auto& [path, track] : state.program.tracks)
    is_fed[track.id] = state.feeds.at(run).contains(path);
  return !is_fed.empty() && !is_fed.begin()->second &&
         std::ranges::is_sorted(is_fed, {}, [](const auto& each) { return each.second; });
}

bool has_left_its_master(const Context& context) {
  const StreamClock since = left_master_at(context);
  return context.reached(since + kMasterTimeout) && goes_on_elsewhere(context, since) &&
         !owes_a_playlist(context, since);
}

bool strands_sessions(const Context& context, std::string_view path) {
  const Program& program = context.program;
  const Track& dropped = *find(program.tracks, path);
  const Master* master = master_of(context.state, *context.air());
  if (master == nullptr || program.master_stale || is_subtitles(context.slots(dropped))) return false;
  const timeline::Master named = available_part(program, *master->playlist);
  bool is_renamed = false;
  for (const auto& [other, track] : program.tracks) {
    const timeline::Track& slots = context.slots(track);
    const bool is_kept = context.feed(program.air, other) != nullptr ||
                         std::ranges::count(named.variants, track.id, &timeline::Variant::track) > 0 ||
                         std::ranges::count(named.alternatives, track.id, &timeline::Alternative::track) > 0;
    if (!is_kept || is_subtitles(slots)) continue;
    const bool is_alike = track.ladder.empty() == dropped.ladder.empty();
    const auto& decoding = slots.newest().tracks_decoding();
    const bool has_sound = decoding && has_kind(decoding->streams, media::Kind::kAudio);
    const bool is_older = slots.at(slots.first).placement.discontinuity_sequence < program.periods.back().id;
    if (is_older && (is_alike || (has_sound && dropped.ladder.empty()))) return false;
    is_renamed |= is_alike;
  }
  return is_renamed;
}

bool awaits_next_event(const Context& context) {
  return left_master_at(context) <= context.now();
}

void publish_master(Context& context) {
  Program& program = context.program;
  const timeline::Event* event = context.event();
  if (event == nullptr || !program.master_stale) return;
  const Feeds& feeds = context.state.feeds.at(program.air);
  const Master* master = master_of(context.state, *context.air());
  timeline::Master offer;
  const bool may_be_stale =
      master != nullptr && (master->label != context.air()->start.label ||
                            (!master->label.start && master->came < context.air()->heard));
  if (master == nullptr || (may_be_stale && (names_video_as_audio(*master->playlist, feeds) ||
                                             names_other_video(context, *master->playlist)))) {
    // Players read a master once, so one that the packager may yet send is worth the wait.
    // A run that is older than the event has had that time, and only its playlists have to come round.
    if (!context.reached(std::clamp(context.air()->heard + kMasterTimeout, program.opened + kTimeout,
                                    program.opened + kMasterTimeout)) ||
        awaits_video(context))
      return;
    if (!event->master) program.offered.reset();
    if (!program.offered) offer = made_master(*event);
    if (is_guessed(offer) && !context.reached(context.air()->heard + kAudioOnlyWait)) return;
  } else {
    // Until the run goes on, it may be the first upload of a restart.
    const bool may_be_next_runs =
        newest_entry_at(feeds) + kDoubt < master->came && changes_codec(context, *master->playlist);
    if (is_opaque(feeds) && (may_be_next_runs || names_another_codec(context, program.air))) return;
    offer = available_part(program, *master->playlist);
    const bool may_grow = !offer.variants.empty() && may_still_grow(context, offer, *master);
    if (may_grow && event->master && !context.is_ending) return;
    const bool is_whole = rendition_count(offer) == rendition_count(*master->playlist) && !may_grow;
    if (!is_whole && (!context.reached(program.opened + kMasterTimeout) || awaits_video(context))) return;
    if (!offer.variants.empty()) program.offered = text_of(master->label);
  }
  program.master_stale = false;
  if (!offer.variants.empty() && (!event->master || *event->master != offer))
    context.output.emit(timeline::SetMaster{std::move(offer), fitting_target(context)});
}

void publish_last_master(Context& context) {
  if (context.event()->master) return;
  const Master* master = master_of(context.state, context.state.runs.at(context.program.periods.front().run));
  timeline::Master offer;
  if (master != nullptr && !names_other_video(context, *master->playlist))
    offer = available_part(context.program, *master->playlist);
  if (offer.variants.empty()) offer = make_master(*context.event());
  if (!offer.variants.empty())
    context.output.emit(timeline::SetMaster{std::move(offer), fitting_target(context)});
}

}  // namespace tidewave::ingest::sequencer
