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

  const File* in_force_at(const Moment& moment) const {
    const File* best = nullptr;
    for (const File* file : uploads_) {
      if (file->route == moment.route && precedes(moment_of(*file), moment)) best = file;
    }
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

 private:
  // Another copy has gone on past this segment.
  bool is_for_a_later_one(const File& file) const {
    const File* theirs = segment_by(file.route);
    return theirs != nullptr && segment_by(place_.cell.route) != nullptr &&
           precedes(moment_of(*theirs), moment_of(file));
  }

  // A packager that roams sends each content once, so the later upload wins. A copy that lags brings contents
  // that were replaced long ago, so among copies the content that is newer wins.
  bool replaces(const File& file, const File& best, const Moment& moment) const {
    const PlaylistSummary* listed = find_note(place_.feed.newest, file.route);
    const bool roams = listed != nullptr && listed->times.sent + kMostLag > moment.begun &&
                       !comes_in_copies(place_.feed, moment.begun);
    if (roams || file.route == best.route) return file.times.latest >= best.times.latest;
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
  const File* before =
      precedes(uploaded, listed) ? history.in_force_at(uploaded) : find_note(place.feed.shared, path);
  return before == nullptr || before->checksum() == meant->checksum() ? meant : nullptr;
}

}  // namespace tidewave::ingest
