#include "ingest/shared_files.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// A request, as far as its order goes.
struct Moment {
  RouteId route = 0;
  UploadTime begun{};
  Stamp stamp;
};

Moment moment_of(const File& file) {
  return {file.route, file.times.latest, file.stamp};
}

// One origin knows the order of requests that its kernel's clock cannot tell apart.
bool precedes(const Moment& one, const Moment& other) {
  const bool are_counted = one.stamp.origin == other.stamp.origin && one.stamp.boot == other.stamp.boot &&
                           one.stamp.serial != 0 && other.stamp.serial != 0;
  if (are_counted && std::chrono::abs(one.begun - other.begun) <= kTick)
    return one.stamp.serial < other.stamp.serial;
  return one.begun <= other.begun;
}

class History {
 public:
  History(const ChannelDraft& channel, const Place& place, std::string_view path,
          std::vector<const File*> uploads, const File& segment)
      : place_(place),
        name_(channel.name(place.run.label, path)),
        segments_(channel.name(place.run.label, place.cell.segment.path)->files),
        segment_(segment),
        uploads_(std::move(uploads)) {
    std::ranges::stable_sort(uploads_, {}, [](const File* file) { return file->times.latest; });
  }

  const File* last_on_route(const Moment& moment) const {
    const File* last = nullptr;
    for (const File* file : uploads_) {
      if (file->route == moment.route && precedes(moment_of(*file), moment)) last = file;
    }
    return last;
  }

  const File* in_force_at(const Moment& moment) const {
    const File* best = last_on_route(moment);
    for (const File* file : uploads_) {
      if (file->route != moment.route && precedes(moment_of(*file), moment) && !is_for_a_later_one(*file) &&
          (best == nullptr || replaces(*file, *best, moment)))
        best = file;
    }
    return best == nullptr && !uploads_.empty() ? uploads_.front() : best;
  }

  // The segment's upload by that route, if there was one.
  const File* segment_by(RouteId route) const {
    const auto found = std::ranges::find_if(segments_, [&](const File& file) {
      return file.route == route && file.checksum() == segment_.checksum();
    });
    return found == segments_.end() ? nullptr : &*found;
  }

  // Whether the run comes once, and at times by this route.
  bool roams(RouteId route, const Moment& moment) const {
    const auto has_copies = [&](const auto& each) { return comes_in_copies(each.second, moment.begun); };
    return has_listed(route, moment) && std::ranges::none_of(place_.run.feeds, has_copies) &&
           lagging_playlist(route) == nullptr;
  }

  // Also if the content has changed back since.
  bool has_differed(const File& like, const Moment& from, const Moment& to) const {
    return std::ranges::any_of(uploads_, [&](const File* file) {
      return file->checksum() != like.checksum() && (file->route == to.route || roams(file->route, to)) &&
             precedes(from, moment_of(*file)) && precedes(moment_of(*file), to);
    });
  }

 private:
  bool has_listed(RouteId route, const Moment& moment) const {
    return std::ranges::any_of(place_.run.feeds, [&](const auto& each) {
      const PlaylistSummary* listed = find_note(each.second.newest, route);
      return listed != nullptr && listed->times.sent + kMostLag > moment.begun;
    });
  }

  // Its newest playlist, if another route had brought a later one before.
  const PlaylistSummary* lagging_playlist(RouteId route) const {
    const PlaylistSummary* its = find_note(place_.feed.newest, route);
    const auto is_ahead = [&](const auto& other) {
      return other.second.next > its->next && other.second.times.latest < its->times.sent;
    };
    const bool lags = its != nullptr && (comes_in_copies(place_.feed, its->times.latest) ||
                                         std::ranges::any_of(place_.feed.newest, is_ahead));
    return lags ? its : nullptr;
  }

  // A copy that has not even got to where `best` was sent has nothing newer, though it may have a content
  // that the others lost. A route that has brought no playlist is not ahead.
  bool is_from_before(const File& file, const File& best, const Moment& moment) const {
    if (!has_listed(file.route, moment)) return file.times.latest < best.times.latest;
    const PlaylistSummary* listed = lagging_playlist(file.route);
    const Duration segment = std::max<Duration>(place_.feed.segment, 10ms);
    return listed != nullptr && listed->times.sent >= best.times.latest &&
           listed->next <= place_.sequence() - (moment.begun - best.times.latest) / segment;
  }

  // Another copy has gone on past this segment.
  bool is_for_a_later_one(const File& file) const {
    const File* theirs = segment_by(file.route);
    return theirs != nullptr && segment_by(place_.cell.route) != nullptr &&
           precedes(moment_of(*theirs), moment_of(file));
  }

  // A packager that roams sends each content once, so the later upload wins. A copy that lags brings contents
  // that were replaced long ago, so among copies the content that is newer wins.
  bool replaces(const File& file, const File& best, const Moment& moment) const {
    if (file.route == best.route || roams(file.route, moment)) return file.times.latest >= best.times.latest;
    if (is_from_before(file, best, moment)) return false;
    const auto has_left_it = [&](const File* each) {
      return each->route == best.route && each->checksum() == file.checksum() &&
             each->times.latest <= best.times.latest;
    };
    return first_sent(file) > first_sent(best) && std::ranges::none_of(uploads_, has_left_it);
  }

  UploadTime first_sent(const File& like) const {
    if (name_ != nullptr) {
      const auto old = std::ranges::find(name_->replaced, like.checksum());
      if (old != name_->replaced.end()) return kLongAgo + (old - name_->replaced.begin()) * 1us;
    }
    return (*std::ranges::find(uploads_, like.checksum(), &File::checksum))->times.latest;
  }

  const Place& place_;
  const NameNote* const name_;
  const std::vector<File>& segments_;
  const File& segment_;
  std::vector<const File*> uploads_;
};

}  // namespace

const File* shared_file_of(const ChannelDraft& channel, const Place& place, std::string_view path,
                           std::vector<const File*> uploads, const File& segment) {
  const Cell& cell = place.cell;
  const History history(channel, place, path, std::move(uploads), segment);
  const Moment listed{cell.route, cell.latest.value_or(cell.sent), cell.stamp};
  const File* meant = history.in_force_at(listed);
  if (meant == nullptr || !cell.is_listed_late) return meant;
  // Packagers send a new key before its segment or just after it. So where the segment's own playlist was
  // lost, a change since the segment may be for this one or for the next.
  const File* own = history.segment_by(cell.route);
  const Moment uploaded = moment_of(own == nullptr ? segment : *own);
  if (history.has_differed(*meant, uploaded, listed)) return nullptr;
  const File* before =
      precedes(uploaded, listed) ? history.in_force_at(uploaded) : find_note(place.feed.shared, path);
  // A copy that lags has brought the segment, and knows best what came before it.
  if (own == nullptr && !history.roams(segment.route, listed) && history.last_on_route(uploaded) != nullptr)
    before = history.last_on_route(uploaded);
  return before == nullptr || before->checksum() == meant->checksum() ? meant : nullptr;
}

}  // namespace tidewave::ingest
