#include "manifest/clip_master.h"

#include <set>

#include "timeline/earlier_masters.h"
#include "timeline/earlier_variants.h"

namespace tidewave::manifest {
namespace {

using timeline::Alternative;
using timeline::Clip;
using timeline::Variant;
using GroupId = std::pair<const timeline::GroupType, std::string>;

GroupId group_of(const Alternative& alternative) {
  return {alternative.type, alternative.group};
}

bool has_group(const Master& master, const GroupId& group) {
  return std::ranges::count(master.alternatives, group, group_of) > 0;
}

// A group's members need different names, so a later one with a name that is taken keeps a group of its own.
void keep_groups_apart(const Master& earlier, Master& later) {
  for (const Alternative& each : later.alternatives) {
    const GroupId group = group_of(each);
    const auto takes_its_name = [&](const Alternative& other) {
      return group_of(other) == group && other.name == each.name && other.track != each.track;
    };
    if (std::ranges::none_of(earlier.alternatives, takes_its_name)) continue;
    const std::string name = group.second + "-" + (each.track ? std::to_string(*each.track) : "muxed");
    for (Alternative& member : later.alternatives) {
      if (group_of(member) == group) member.group = name;
    }
    for (Variant& variant : later.variants) {
      if (std::ranges::count(variant.groups, group) > 0) variant.groups[group.first] = name;
    }
  }
}

void add_renditions(Master& all, Master later) {
  keep_groups_apart(all, later);
  const Master earlier = all;
  for (Alternative& each : later.alternatives) {
    const auto is_same = [&](const Alternative& other) {
      return group_of(other) == group_of(each) &&
             (other.name == each.name || (each.track && other.track == each.track));
    };
    if (std::ranges::any_of(earlier.alternatives, is_same)) continue;
    each.is_default &= !has_group(earlier, group_of(each));
    all.alternatives.push_back(each);
  }
  for (const Variant& variant : later.variants) {
    if (!cover(all, variant)) all.variants.push_back(variant);
    for (Variant& same : all.variants) {
      if (is_same_variant(same, variant)) same.groups.insert(variant.groups.begin(), variant.groups.end());
    }
  }
}

// Unless no variant would be left. Groups go with their last member, or their last variant.
void remove_renditions(Master& master, const std::function<bool(const Variant&)>& is_unwanted,
                       const std::function<bool(TrackId)>& is_absent) {
  const Master before = master;
  if (!std::ranges::all_of(master.variants, is_unwanted)) std::erase_if(master.variants, is_unwanted);
  std::erase_if(master.alternatives, [&](const Alternative& each) {
    const auto plays_it = [&](const Variant& variant) {
      return std::ranges::count(variant.groups, group_of(each)) > 0;
    };
    return (each.track && is_absent(*each.track)) || (std::ranges::any_of(before.variants, plays_it) &&
                                                      std::ranges::none_of(master.variants, plays_it));
  });
  for (Variant& variant : master.variants) {
    std::erase_if(variant.groups, [&](const GroupId& group) {
      return has_group(before, group) && !has_group(master, group);
    });
  }
}

// The tracks in which the variant's sound may be. With no audio group, that is its own.
std::set<TrackId> sounds_of(const Variant& variant, const Master& master) {
  std::set<TrackId> sounds;
  for (const Alternative& each : master.alternatives) {
    if (each.type == timeline::GroupType::kAudio && std::ranges::count(variant.groups, group_of(each)) > 0)
      sounds.insert(each.track.value_or(variant.track));
  }
  if (sounds.empty()) sounds.insert(variant.track);
  return sounds;
}

// Whether that master has the variant's pictures, and one of its sounds.
bool carries_on(const Master& master, const Variant& variant, const Master& own) {
  const auto has_own_sound = [&](const Variant& other) {
    return other.track == variant.track && sounds_of(other, master).contains(other.track);
  };
  const auto goes_on = [&](TrackId sound) {
    return sound == variant.track
               ? master.offers_as_sound(sound) || std::ranges::any_of(master.variants, has_own_sound)
               : master.names(sound);
  };
  return master.names(variant.track) && std::ranges::any_of(sounds_of(variant, own), goes_on);
}

}  // namespace

Master whole_clip_master(const Event& event, const Clip& clip) {
  std::optional<Master> all;
  for (const auto& [each, ended] : masters_between(event, clip.from, clip.until)) {
    Master master = each == event.master.get() ? *offered_master(event, true) : *each;
    if (all) {
      add_renditions(*all, std::move(master));
    } else {
      all = std::move(master);
    }
  }
  Master master = std::move(all).value_or(Master());
  const auto is_absent = [&](TrackId track) { return clip.tracks[track].stays_empty(event); };
  remove_renditions(
      master, [&](const Variant& variant) { return is_absent(variant.track); }, is_absent);
  std::erase_if(master.lines, [](const std::string& line) { return line.starts_with("#EXT-X-START:"); });
  master.lines.emplace_back(kStartAtFirstSegment);
  return master;
}

Master clip_master(const Event& event, const Clip& clip) {
  const Master whole = whole_clip_master(event, clip);
  const std::vector<timeline::MasterOnAir> masters = masters_between(event, clip.from, clip.until);
  const auto is_partial = [&](const Variant& variant) {
    const auto has_it = [&](const timeline::MasterOnAir& each) {
      return carries_on(*each.master, variant, whole);
    };
    return clip.tracks[variant.track].joins_late || !std::ranges::all_of(masters, has_it);
  };
  const auto time_on_air = [&](const Variant& variant) {
    Duration sum{};
    WallTime from = clip.times.start;
    for (const auto& [each, ended] : masters) {
      const WallTime until = std::max(from, std::min(ended, clip.times.end));
      if (carries_on(*each, variant, whole)) sum += until - from;
      from = until;
    }
    return sum;
  };
  const auto has_other_sound_for_longer = [&](const Variant& variant) {
    return std::ranges::any_of(whole.variants, [&](const Variant& other) {
      return other.track == variant.track && other != variant && time_on_air(other) > time_on_air(variant);
    });
  };
  const auto has_all_pictures = [&](const Variant& variant) {
    return !is_partial(variant) && whole.leads_with(variant);
  };
  Master master = whole;
  const auto none = [](TrackId) { return false; };
  if (std::ranges::any_of(whole.variants, has_all_pictures)) {
    remove_renditions(master, is_partial, none);
  } else {
    remove_renditions(master, has_other_sound_for_longer, none);
  }
  return master;
}

}  // namespace tidewave::manifest
