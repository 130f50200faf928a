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

bool overlap(const Onset& one, const Onset& other) {
  return std::max(one.earliest, other.earliest) <= std::min(one.latest, other.latest);
}

// Until when no copy can have listed the segment of this name, which ends at `end` in the run's media time.
UploadTime unlisted_until(const Feed& feed, const NameNote* name, const ListedSegment& segment, Duration end,
                          UploadTime listed) {
  UploadTime made = std::min(listed, feed.zero + end);
  if (name != nullptr) {
    for (const File& file : name->files) {
      if (file.times.done + kMostLag > listed) made = std::min(made, file.times.done);
    }
  }
  return made - std::max(feed.segment, segment.duration) / 4;
}

bool has_had_another(const NameNote& name, const File& file) {
  const auto is_alike = [&](const File& each) { return each.checksum() == file.checksum(); };
  return !name.replaced.empty() || !std::ranges::all_of(name.files, is_alike);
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
    if (std::ranges::all_of(uploads_, is_alike)) {
      const File* only = last == nullptr ? uploads_.front() : last;
      // A name's only content may also be uploaded late, by hand.
      if (name_ == nullptr || !has_had_another(*name_, *only)) return only;
      if (!came_in_time(*uploads_.front())) return nullptr;
      // A copy that is ahead may have sent it for its next segment.
      const File* own = only->route == place_.cell.route ? nullptr : segment_by(only->route);
      const bool is_behind_it = own != nullptr && precedes(moment_of(*own), moment_of(*only));
      return in_force_ == nullptr && is_behind_it && has_copies() ? among_copies() : only;
    }
    // One line goes by the last upload, and by the last before a segment whose own playlist was lost.
    const File* before = place_.cell.is_listed_late ? last_before(moment_of(segment_)) : nullptr;
    const auto is_in_doubt = [&](const File* file) { return file != nullptr && may_begin_a_copy(*file); };
    return has_copies() || is_in_doubt(last) || is_in_doubt(before) ? among_copies() : in_one_line(last);
  }

 private:
  const File* last_before(const Moment& moment) const {
    const File* last = nullptr;
    for (const File* file : uploads_) last = precedes(moment_of(*file), moment) ? file : last;
    return last;
  }

  bool came_in_time(const File& file) const {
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
    // An unnamed run's uploads leave out those of a copy that it does not know yet.
    const auto has_a_copy = [&](const File* upload) {
      return name_ != nullptr && std::ranges::any_of(name_->files, [&](const File& each) {
               const bool is_earlier = each.times.latest < upload->times.latest;
               return std::chrono::abs(each.times.latest - upload->times.latest) < 2 * place_.feed.segment &&
                      (is_earlier ? are_copies(&each, upload) : are_copies(upload, &each));
             });
    };
    return std::ranges::any_of(place_.run.feeds, shows_copies) || std::ranges::any_of(uploads_, has_a_copy) ||
           std::ranges::adjacent_find(uploads_, are_copies) != uploads_.end();
  }

  // Whether the upload may be the first that is heard of a copy, which then soon lists something.
  bool may_begin_a_copy(const File& file) const {
    const auto has_listed = [&](const auto& feed) {
      return is_recent(find_note(feed.second.newest, file.route));
    };
    // One packager does not replace a content that no segment has had.
    const auto may_be_its_own = [&](const File* each) {
      return each->checksum() != file.checksum() &&
             each->times.latest + place_.feed.segment + kPatience > place_.cell.made;
    };
    if ((in_force_ == nullptr || place_.sequence() <= place_.run.first_sequence) &&
        file.route != place_.cell.route && std::ranges::any_of(uploads_, may_be_its_own) &&
        (place_.run.is_named() || precedes(moment_of(segment_), moment_of(file))))
      return true;
    if (file.route == segment_.route || std::ranges::any_of(place_.run.feeds, has_listed) ||
        (in_force_ != nullptr && in_force_->stamp == file.stamp))
      return false;
    // What an unnamed run found as it began may be a dead process's.
    const auto is_rival = [&](const File* each) {
      return each->route != file.route && each->checksum() != file.checksum() &&
             (in_force_ != nullptr || place_.run.is_named() || each->times.sent > place_.run.first);
    };
    if (std::ranges::none_of(uploads_, is_rival)) return false;
    const auto came_before = [&](const File* each) {
      return each->stamp != file.stamp && each->checksum() == file.checksum();
    };
    if (was_replaced(file) || std::ranges::any_of(uploads_, came_before))
      return listed_.begun < file.times.latest + kMostLag;
    const bool roams = segment_.route != place_.cell.route || place_.run.routes.size() > 1;
    const bool may_be_its_first = file.times.latest < place_.run.first_listed + kMostLag;
    return !(roams && place_.feed.copied == kLongAgo) &&
           listed_.begun < file.times.latest + (may_be_its_first ? kMostLag : 2 * place_.feed.segment);
  }

  // Packagers send a new key before its segment or just after it. So where the segment's own playlist was
  // lost, a change since the segment may be for this one or for the next.
  const File* in_one_line(const File* last) const {
    if (last == nullptr || !place_.cell.is_listed_late) return last;
    // An upload that came later still says nothing of when the segment was made.
    const Moment uploaded = precedes(moment_of(segment_), listed_)
                                ? moment_of(segment_)
                                : Moment{place_.cell.made - place_.feed.segment / 4};
    const File* before = last_before(uploaded);
    const auto differs = [&](const File* file) { return file->checksum() != last->checksum(); };
    const bool has_changed =
        before == nullptr || differs(before) || std::ranges::any_of(uploads_, [&](const File* file) {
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
    const UploadTime unlisted =
        unlisted_until(place_.feed, &segments_, place_.cell.segment, place_.cell.end(), listed_.begun);
    std::map<RouteId, Contender> lasts;  // Of each copy, up to this segment.
    std::vector<const File*> open;       // They may be for this segment, or for a later one.
    for (const File* file : uploads_) {
      Onset onset = onset_of(place_.feed, *file);
      const File* segment = segment_by(file->route);
      if ((segment != nullptr && precedes(moment_of(*file), moment_of(*segment))) ||
          file->times.latest < unlisted)
        onset.latest = std::min(onset.latest, sequence);
      if (may_be_ahead(*file)) onset = {};
      if (onset.earliest > sequence || is_outdated(*file, onset)) continue;
      if (onset.latest > sequence) {
        open.push_back(file);
      } else {
        std::erase_if(open, [&](const File* each) { return is_left_behind(*each, *file); });
        std::erase_if(lasts, [&](const auto& each) { return is_left_behind(*each.second.file, *file); });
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

  // An unnamed run began with the later of two contents, if no copy was far enough ahead to have sent the
  // earlier for a second segment. That one is a dead process's, by whichever route it came.
  bool is_left_behind(const File& earlier, const File& later) const {
    const Feed& feed = place_.feed;
    return !place_.run.is_named() && earlier.checksum() != later.checksum() && feed.zero != kNever &&
           earlier.times.opened < later.times.opened &&
           earlier.times.latest + kSlack < feed.zero + feed.segment &&
           later.times.latest <= place_.run.first_listed + kSlack;
  }

  // A copy that has listed nothing, but has already replaced a content, may be beyond the run's first
  // segments.
  bool may_be_ahead(const File& file) const {
    return in_force_ == nullptr && !place_.feed.newest.contains(file.route) &&
           std::ranges::any_of(uploads_, [&](const File* each) {
             return each->route == file.route && each->checksum() != file.checksum() &&
                    each->times.latest + kMostLag > listed_.begun;
           });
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
    // A copy that lags, and has lost no playlist since its last, is at a change that the others have brought.
    const PlaylistSummary* newest = find_note(place_.feed.newest, file.route);
    const auto is_same_change = [&](const File* each) {
      const PlaylistSummary* theirs = find_note(place_.feed.newest, each->route);
      return (each->checksum() == file.checksum() || was_replaced(file)) && theirs != nullptr &&
             precedes(moment_of(*each), moment_of(*theirs)) && each->route != file.route &&
             overlap(onset_of(place_.feed, *each), onset);
    };
    const auto came_since = [&](const File* each) {
      return each->route == file.route && each->stamp != file.stamp &&
             precedes(moment_of(*newest), moment_of(*each));
    };
    if (newest != nullptr && newest->lags && std::ranges::none_of(uploads_, came_since) &&
        file.times.latest < newest->times.latest + place_.feed.segment * 3 / 2 &&
        newest->next == onset.earliest && onset.earliest < place_.sequence() &&
        std::ranges::any_of(uploads_, is_same_change))
      return true;
    // Earlier releases noted no onsets. A run's first uploads have none either.
    if (in_force_ == nullptr ||
        in_force_->times.latest <= std::max(file.times.latest, place_.run.first_listed + kMostLag))
      return false;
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

// A packager that roams sends a file once, and before the playlist that needs it.
void note_copies(const Place& place, const NameNote& name, const File& file) {
  const auto is_copy = [&](const File& each) {
    return each.checksum() == file.checksum() && each.route != file.route;
  };
  const UploadTime listed = moment_of(place.cell).begun;
  if ((file.route != place.cell.route && file.times.latest > listed + kDoubt) ||
      (!name.shared && std::ranges::any_of(name.files, is_copy)))
    place.feed.doubled = std::max({place.feed.doubled, file.times.latest, listed});
}

}  // namespace

void note_onsets(const ChannelDraft& channel, const Label& label, Feed& feed, const MediaPlaylist& playlist,
                 RouteId route, const PlaylistSummary& summary, Duration end) {
  const ListedSegment& last = playlist.segments.back();
  const UploadTime unlisted =
      unlisted_until(feed, channel.name(label, last.path), last, end, summary.times.sent);
  std::vector<Onset> onsets;
  const auto note = [&](const File& file) {
    if (std::ranges::count(onsets, file.stamp, &Onset::file) > 0) return;
    // A copy that is heard for the first time may be ahead of those by which its files were timed.
    const bool is_new_copy = file.route == route && !feed.newest.contains(route);
    Onset& onset = onsets.emplace_back(is_new_copy ? Onset{file.stamp} : onset_of(feed, file));
    if (file.route == route) narrow(onset, file, summary);
    if (!is_new_copy && file.times.latest < unlisted) onset.latest = std::min(onset.latest, summary.next - 1);
  };
  std::vector<std::string_view> paths = shared_paths(last);
  for (const auto& [path, file] : feed.shared) {
    paths.emplace_back(path);
    note(file);
  }
  for (const std::string_view path : paths) {
    if (const NameNote* name = channel.name(label, path)) std::ranges::for_each(name->files, note);
  }
  feed.onsets = std::move(onsets);
}

bool fails_to_open(const NameNote* key, std::string_view path, const ListedSegment& listed,
                   const NameNote& segment) {
  const auto fails = [&](const File& one) {
    return std::ranges::all_of(segment.files, [&](const File& each) {
      return try_key(listed, path, each.sample, one.sample) == Trial::kFails;
    });
  };
  return key != nullptr && !key->files.empty() && !segment.files.empty() &&
         std::ranges::all_of(key->files, fails);
}

const File* shared_file_of(ChannelDraft& channel, const Place& place, std::string_view path,
                           std::vector<const File*> uploads, const File& segment,
                           std::span<const File* const> strays) {
  note_copies(place, *channel.name(place.run.label, place.cell.segment.path), segment);
  const auto trial = [&](const File& key) {
    return try_key(place.cell.segment, path, segment.sample, key.sample);
  };
  const auto opens = [&](const File* key) { return trial(*key) == Trial::kOpens; };
  std::vector<const File*> all = uploads;
  const NameNote* name = channel.name(place.run.label, path);
  if (name != nullptr) {
    for (const File& file : name->files) all.push_back(&file);
  }
  if (const auto key = std::ranges::find_if(all, opens); key != all.end()) return *key;
  const File* meant = History(channel, place, path, std::move(uploads), segment).meant();
  if (meant == nullptr || trial(*meant) == Trial::kFails) return nullptr;
  if (name != nullptr && has_had_another(*name, *meant)) note_copies(place, *name, *meant);
  // If it is a copy's for the next segment, the playlist's own copy is about to bring it too.
  const File* in_force = find_note(place.feed.shared, path);
  if (in_force != nullptr && in_force->checksum() != meant->checksum() && meant->route != place.cell.route &&
      precedes(moment_of(segment), moment_of(*meant)) && !channel.reached(place.cell.listed + kDoubt))
    return nullptr;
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
