#include "ingest/shared_files.h"

#include <algorithm>

#include "ingest/key_trial.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// A request, as far as its order goes.
struct Moment {
  UploadTime begun{};
  Stamp stamp;
};

Moment moment_of(const File& file) {
  return {file.times.latest, file.stamp};
}

Moment moment_of(const PlaylistSummary& playlist) {
  return {playlist.times.latest, playlist.stamp};
}

// Of its first playlist.
Moment moment_of(const Cell& cell) {
  return {cell.latest.value_or(cell.sent), cell.stamp};
}

// One origin knows the order of requests that its kernel's clock cannot tell apart.
bool precedes(const Moment& one, const Moment& other) {
  const bool are_counted = one.stamp.origin == other.stamp.origin && one.stamp.boot == other.stamp.boot &&
                           one.stamp.serial != 0 && other.stamp.serial != 0;
  if (are_counted && std::chrono::abs(one.begun - other.begun) <= kTick)
    return one.stamp.serial < other.stamp.serial;
  return one.begun <= other.begun;
}

// By a playlist of the file's route.
void narrow(Onset& onset, const File& file, const PlaylistSummary& playlist) {
  if (precedes(moment_of(file), moment_of(playlist))) {
    onset.latest = std::min(onset.latest, playlist.next - 1);
  } else {
    onset.earliest = std::max(onset.earliest, playlist.next);
  }
}

Onset onset_of(const Feed& feed, const File& file) {
  const auto known = std::ranges::find(feed.onsets, file.stamp, &Onset::file);
  Onset onset = known == feed.onsets.end() ? Onset{file.stamp} : *known;
  if (const PlaylistSummary* newest = find_note(feed.newest, file.route)) narrow(onset, file, *newest);
  return onset;
}

// Until when no copy can have listed the segment of this name, which ends at `end` in the run's media time.
UploadTime unlisted_until(const Feed& feed, const NameNote* name, Duration end, UploadTime listed) {
  UploadTime made = std::min(listed, feed.zero + end);
  if (name != nullptr) {
    for (const File& file : name->files) {
      if (file.times.done + kMostLag > listed) made = std::min(made, file.times.done);
    }
  }
  return made - feed.segment / 4;
}

class History {
 public:
  History(const ChannelDraft& channel, const Place& place, std::string_view path,
          std::vector<const File*> uploads, const File& segment)
      : place_(place),
        name_(channel.name(place.run.label, path)),
        in_force_(find_note(place.feed.shared, path)),
        segments_(*channel.name(place.run.label, place.cell.segment.path)),
        segment_(segment),
        listed_(moment_of(place.cell)),
        uploads_(std::move(uploads)) {
    std::ranges::stable_sort(uploads_, {}, [](const File* file) { return file->times.latest; });
  }

  const File* meant() const {
    if (uploads_.empty()) return nullptr;
    const File* last = last_before(listed_);
    const auto is_alike = [&](const File* file) { return file->checksum() == uploads_.front()->checksum(); };
    if (std::ranges::all_of(uploads_, is_alike))
      return !is_surely_meant(*uploads_.front()) ? nullptr : last == nullptr ? uploads_.front() : last;
    return has_copies() || (last != nullptr && may_begin_a_copy(*last)) ? among_copies() : in_one_line(last);
  }

 private:
  const File* last_before(const Moment& moment) const {
    const File* last = nullptr;
    for (const File* file : uploads_) last = precedes(moment_of(*file), moment) ? file : last;
    return last;
  }

  // For the run's only content. If the name has had no other, it may also be uploaded late, by hand.
  bool is_surely_meant(const File& file) const {
    const auto is_alike = [&](const File& each) { return each.checksum() == file.checksum(); };
    if (name_ == nullptr || (name_->replaced.empty() && std::ranges::all_of(name_->files, is_alike)))
      return true;
    const Duration skew = file.stamp.origin == segment_.stamp.origin ? 0s : kSlack;
    return precedes({file.times.latest - skew, file.stamp}, moment_of(segment_)) ||
           (!place_.cell.is_listed_late && precedes(moment_of(file), listed_));
  }

  // The segment's upload by that route, if there was one.
  const File* segment_by(RouteId route) const {
    const auto found = std::ranges::find_if(segments_.files, [&](const File& file) {
      return file.route == route && file.checksum() == segment_.checksum();
    });
    return found == segments_.files.end() ? nullptr : &*found;
  }

  bool is_recent(const PlaylistSummary* playlist) const {
    return playlist != nullptr && playlist->times.sent + kMostLag > listed_.begun;
  }

  bool was_replaced(const File& file) const {
    return name_ != nullptr && std::ranges::count(name_->replaced, file.checksum()) > 0;
  }

  // A packager that roams sends each request once, to any origin, so time orders them. Copies have an order
  // each.
  bool has_copies() const {
    const auto shows_copies = [&](const auto& feed) {
      return comes_in_copies(feed.second, listed_.begun) || feed.second.doubled + kMostLag > listed_.begun;
    };
    const auto are_copies = [&](const File* one, const File* other) {
      return one->checksum() == other->checksum() && one->route != other->route &&
             other->times.latest <
                 std::max(one->times.latest + place_.feed.segment / 2, place_.run.first_listed) &&
             other->times.latest + kMostLag > listed_.begun;
    };
    const auto is_copy = [&](const File& each) {
      return each.checksum() == segment_.checksum() && each.route != segment_.route;
    };
    return std::ranges::any_of(place_.run.feeds, shows_copies) ||
           std::ranges::any_of(segments_.files, is_copy) ||
           std::ranges::adjacent_find(uploads_, are_copies) != uploads_.end();
  }

  // Whether the upload may be the first that is heard of a copy, which then soon lists something.
  bool may_begin_a_copy(const File& file) const {
    const auto has_listed = [&](const auto& feed) {
      return is_recent(find_note(feed.second.newest, file.route));
    };
    if (file.route == segment_.route || std::ranges::any_of(place_.run.feeds, has_listed) ||
        (in_force_ != nullptr && in_force_->stamp == file.stamp))
      return false;
    const auto is_rival = [&](const File* each) {
      return each->route != file.route && each->checksum() != file.checksum();
    };
    if ((in_force_ == nullptr && !place_.run.is_named()) || std::ranges::none_of(uploads_, is_rival))
      return false;
    const auto came_before = [&](const File* each) {
      return each->stamp != file.stamp && each->checksum() == file.checksum();
    };
    const bool roams = segment_.route != place_.cell.route || place_.run.routes.size() > 1;
    if (roams && place_.feed.copied == kLongAgo && !was_replaced(file) &&
        std::ranges::none_of(uploads_, came_before))
      return false;
    return listed_.begun < file.times.latest + 2 * place_.feed.segment;
  }

  // Packagers send a new key before its segment or just after it. So where the segment's own playlist was
  // lost, a change since the segment may be for this one or for the next.
  const File* in_one_line(const File* last) const {
    if (last == nullptr || !place_.cell.is_listed_late) return last;
    const Moment uploaded = moment_of(segment_);
    const File* before = precedes(uploaded, listed_) ? last_before(uploaded) : in_force_;
    const auto differs = [&](const File* file) { return file->checksum() != last->checksum(); };
    const bool has_changed =
        (before == nullptr ? precedes(uploaded, listed_) : differs(before)) ||
        std::ranges::any_of(uploads_, [&](const File* file) {
          return differs(file) && precedes(uploaded, moment_of(*file)) && precedes(moment_of(*file), listed_);
        });
    return has_changed ? nullptr : last;
  }

  struct Contender {
    const File* file = nullptr;
    Onset onset;
  };

  // What one copy has lost, another may have brought. So each has a say.
  const File* among_copies() const {
    const Sequence sequence = place_.sequence();
    const UploadTime unlisted = unlisted_until(place_.feed, &segments_, place_.cell.end(), listed_.begun);
    std::map<RouteId, Contender> lasts;  // Of each copy, up to this segment.
    std::vector<const File*> open;       // They may be for this segment, or for a later one.
    for (const File* file : uploads_) {
      Onset onset = onset_of(place_.feed, *file);
      const File* segment = segment_by(file->route);
      if ((segment != nullptr && precedes(moment_of(*file), moment_of(*segment))) ||
          file->times.latest < unlisted)
        onset.latest = std::min(onset.latest, sequence);
      if (onset.earliest > sequence || is_outdated(*file, onset)) continue;
      if (onset.latest > sequence) {
        open.push_back(file);
      } else {
        lasts[file->route] = {file, onset};
      }
    }
    const File* best = nullptr;
    for (const auto& [route, one] : lasts) {
      const auto is_last = [&, &one = one](const auto& each) { return !may_follow(each.second, one, lasts); };
      // Copies may have a content each.
      if (std::ranges::all_of(lasts, is_last) && (best == nullptr || route == segment_.route))
        best = one.file;
    }
    const auto differs = [&](const File* file) { return file->checksum() != best->checksum(); };
    return best == nullptr || std::ranges::any_of(open, differs) ? nullptr : best;
  }

  // Whether `one` may have replaced the content of `other`.
  bool may_follow(const Contender& one, const Contender& other,
                  const std::map<RouteId, Contender>& all) const {
    return std::ranges::none_of(all, [&](const auto& each) {
      const Contender& like = each.second;
      return like.file->checksum() == other.file->checksum() &&
             (one.file->checksum() == like.file->checksum() ||
              one.onset.latest <= std::max(like.onset.earliest, place_.run.first_sequence));
    });
  }

  bool is_outdated(const File& file, const Onset& onset) const {
    // A copy that lags is at a change that the others have brought.
    const PlaylistSummary* newest = find_note(place_.feed.newest, file.route);
    const auto is_same_change = [&](const File* each) {
      const PlaylistSummary* theirs = find_note(place_.feed.newest, each->route);
      return (each->checksum() == file.checksum() || was_replaced(file)) && theirs != nullptr &&
             precedes(moment_of(*each), moment_of(*theirs)) && each->route != file.route &&
             onset_of(place_.feed, *each).latest >= onset.earliest;
    };
    const auto came_since = [&](const File* each) {
      return each->route == file.route && each->stamp != file.stamp &&
             precedes(moment_of(*newest), moment_of(*each));
    };
    if (newest != nullptr && newest->lags && std::ranges::none_of(uploads_, came_since) &&
        newest->next == onset.earliest && onset.earliest < place_.sequence() &&
        std::ranges::any_of(uploads_, is_same_change))
      return true;
    // Earlier releases noted no onsets.
    if (in_force_ == nullptr || file.times.latest >= in_force_->times.latest) return false;
    const Onset settled = onset_of(place_.feed, *in_force_);
    return onset.earliest == kNoPosition && settled.earliest == kNoPosition &&
           onset.latest <= settled.latest && settled.latest <= place_.sequence();
  }

  const Place& place_;
  const NameNote* const name_;
  const File* const in_force_;
  const NameNote& segments_;
  const File& segment_;
  const Moment listed_;
  std::vector<const File*> uploads_;
};

}  // namespace

void note_onsets(const ChannelDraft& channel, const Label& label, Feed& feed, const MediaPlaylist& playlist,
                 RouteId route, const PlaylistSummary& summary, Duration end) {
  const UploadTime unlisted =
      unlisted_until(feed, channel.name(label, playlist.segments.back().path), end, summary.times.sent);
  std::vector<Onset> onsets;
  const auto note = [&](const File& file) {
    if (std::ranges::count(onsets, file.stamp, &Onset::file) > 0) return;
    // A copy that is heard for the first time may be ahead of those by which its files were timed.
    const bool is_new_copy = file.route == route && !feed.newest.contains(route);
    Onset& onset = onsets.emplace_back(is_new_copy ? Onset{file.stamp} : onset_of(feed, file));
    if (file.route == route) narrow(onset, file, summary);
    if (!is_new_copy && file.times.latest < unlisted) onset.latest = std::min(onset.latest, summary.next - 1);
  };
  std::vector<std::string_view> paths = shared_paths(playlist.segments.back());
  for (const auto& [path, file] : feed.shared) {
    paths.emplace_back(path);
    note(file);
  }
  for (const std::string_view path : paths) {
    if (const NameNote* name = channel.name(label, path)) std::ranges::for_each(name->files, note);
  }
  feed.onsets = std::move(onsets);
}

const File* shared_file_of(const ChannelDraft& channel, const Place& place, std::string_view path,
                           std::vector<const File*> uploads, const File& segment,
                           std::span<const File* const> strays) {
  const auto trial = [&](const File& key) {
    return try_key(place.cell.segment, path, segment.sample, key.sample);
  };
  const auto opens = [&](const File* key) { return trial(*key) == Trial::kOpens; };
  std::vector<const File*> all = uploads;
  if (const NameNote* name = channel.name(place.run.label, path)) {
    for (const File& file : name->files) all.push_back(&file);
  }
  if (const auto key = std::ranges::find_if(all, opens); key != all.end()) {
    place.feed.is_sealed = true;
    return *key;
  }
  const File* meant = History(channel, place, path, std::move(uploads), segment).meant();
  if (meant == nullptr || (place.feed.is_sealed && trial(*meant) == Trial::kFails)) return nullptr;
  const auto may_replace_it = [&](const File* stray) {
    const bool is_replaced = precedes(moment_of(*stray), moment_of(*meant)) &&
                             (!place.cell.is_listed_late || precedes(moment_of(*meant), moment_of(segment)));
    return stray->checksum() != meant->checksum() && !is_replaced &&
           (precedes(moment_of(*stray), moment_of(place.cell)) ||
            precedes(moment_of(*stray), moment_of(segment)));
  };
  return std::ranges::any_of(strays, may_replace_it) ? nullptr : meant;
}

}  // namespace tidewave::ingest
