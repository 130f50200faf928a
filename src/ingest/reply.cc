#include "ingest/reply.h"

#include <algorithm>

#include "ingest/derived.h"
#include "ingest/evidence.h"
#include "ingest/going_back.h"
#include "ingest/limits.h"
#include "ingest/paths.h"
#include "ingest/pools.h"
#include "ingest/shared_files.h"
#include "ingest/sources.h"

namespace tidewave::ingest {
namespace {

using Kind = Verdict::Kind;

// One playlist, as the ledger has it.
class Reading {
 public:
  Reading(const ChannelDraft& channel, const Fact& fact, const MediaPlaylist& whole, const Run& run,
          const Feed& feed, StreamClock came, StreamClock now)
      : channel_(channel),
        playlist_(std::get<MediaPlaylist>(fact.what)),
        whole_(whole),
        channel_name_(fact.channel),
        route_(route_in(channel, run.label, route_of(fact.stamp.origin, fact.sender.address))),
        times_(fact.sender.times.value_or(Times{})),
        sent_(times_.sent),
        listed_(duration_from(playlist_, last_tag(playlist_).value_or(playlist_.first))),
        began_(times_.latest - listed_),
        run_(run),
        feed_(feed),
        came_(came),
        now_(now) {}

  Verdict read() const {
    Verdict verdict;
    // The newest of the weightiest.
    const auto weigh = [&](Verdict one) {
      if (weight(one) > weight(verdict)) verdict = std::move(one);
    };
    Duration age{};
    Sequence sequence = whole_.next();
    for (; sequence > whole_.first && verdict.kind != Kind::kUndecided; age += whole_.at(sequence).duration) {
      if (sequence <= playlist_.first && (are_published(first_listed(), sequence) || age > kFileMemory))
        break;
      weigh(read(--sequence));
    }
    if (may_be_a_new_process()) weigh(unproved(playlist_.segments.back().path));
    if (sequence == first_listed() || are_published(first_listed(), sequence)) return verdict;
    if (playlist_.segments.size() == kMostAwaited && playlist_.dropped > 0) {
      weigh({Kind::kOverLimit,
             fmt::format("a playlist has at most {} new segments: those before {} are left out", kMostAwaited,
                         playlist_.at(playlist_.first).path)});
    }
    weigh({Kind::kAwaitingBytes, "some of its oldest segments cannot be shown to have been published"});
    return verdict;
  }

 private:
  static int weight(const Verdict& verdict) {
    if (verdict.kind == Kind::kDone) return 0;
    if (verdict.kind == Kind::kAwaitingBytes) return 1;
    if (verdict.kind == Kind::kStandby || verdict.kind == Kind::kUnnamedStandby) return 2;
    return verdict.kind == Kind::kUndecided ? 4 : 3;
  }

  Sequence first_listed() const { return whole_.first - whole_.dropped; }

  // A retry sends the same as a process that has begun again, and whose segment is yet to come.
  bool may_be_a_new_process() const {
    return !playlist_.segments.back().gap && named::may_be_anew(run_, playlist_, times_) &&
           !named::has_own_upload(channel_, run_, playlist_, times_);
  }

  // This outlasts the names.
  bool are_published(Sequence from, Sequence to) const {
    return feed_.published_from <= from - feed_.shift && to - feed_.shift <= feed_.published_to;
  }

  Verdict read(Sequence sequence) const {
    const ListedSegment& segment = whole_.at(sequence);
    const Position position = sequence - feed_.shift;
    const Cell* cell = find_note(feed_.cells, position);
    const NameNote* name = channel_.name(run_.label, segment.path);
    // What append_list has read back is an earlier process's.
    if (segment.gap || (run_.tagged && position < 0 && last_tag(playlist_) > sequence)) return {};
    if (name == nullptr)
      return are_published(sequence, sequence + 1) ? Verdict{} : missing(segment.path, cell);
    const auto is_in = [&](const Use& use) { return use.published && use.sequence == sequence; };
    const auto is_its = [&](const Use& use) { return is_in(use) && use.run == run_.id; };
    const bool is_proved = std::ranges::any_of(name->uses, [&](const Use& use) {
      return is_in(use) && has_sent(*name, use) && !may_be_another_copys(*name, use);
    });
    const bool is_published = std::ranges::any_of(name->uses, is_its);
    if (run_.via_proxy) return read_behind_proxy(*name, segment, cell);
    if (!has_unpublished_file(*name, sequence, is_published) &&
        (is_published || !may_repeat(*name, sequence, cell)))
      return is_proved ? Verdict{} : is_published ? unproved(segment.path) : missing(segment.path, cell);
    // A backup must hear of this before it is needed.
    if (const auto absent = never_uploaded(segment);
        absent && cell != nullptr && now_ >= std::min(cell->listed, feed_begun()) + kReplyBy)
      return incomplete(*absent);
    if (const auto refusal = refusal_of_run())
      return refusal->kind == Kind::kDiverged && !differs(*name, sequence)
                 ? in_doubt(Kind::kLate, segment.path)
                 : *refusal;
    if (cell == nullptr && position < feed_.aired_from && !is_published) {
      return {run_.label.source.empty() ? Kind::kUnnamedStandby : Kind::kStandby,
              fmt::format("standby: {} is from before this source went on air", segment.path)};
    }
    const auto is_own = [&](const File& file) {
      return run_.is_named() || (derived::is_within(file, run_.alive_from(), sent_, feed_.segment) &&
                                 derived::feeds(channel_, file.route, run_));
    };
    // If all that has come may be another process's, the run's own may be waiting behind this reply.
    const bool has_own = std::ranges::any_of(name->files, is_own);
    if (cell != nullptr && !cell->bytes && !has_own && now_ >= came_ + kDoubt && !may_join_the_run_before() &&
        !may_be_proved(*name))
      return in_doubt(Kind::kLate, segment.path);
    const bool is_overdue = now_ >= (cell == nullptr ? came_ : cell->listed) + kReplyBy;
    if (cell != nullptr && (!is_overdue || may_wait_on(*cell)))
      return {Kind::kUndecided, fmt::format("{} is not yet published", segment.path)};
    // Its cell is gone if another rendition has stood in.
    const bool is_unbound = cell != nullptr ? !cell->bytes : !run_.is_named() && feed_.shared.empty();
    for (const std::string_view key : shared_paths(segment)) {
      if (fails_to_open(channel_.name(run_.label, key), key, segment, *name))
        return {
            Kind::kIncomplete,
            fmt::format("no upload of {} opens {}: it is not its key, or the segment has no PKCS7 padding",
                        key, segment.path)};
    }
    if (is_unbound && !shared_paths(segment).empty())
      return in_doubt(Kind::kIncomplete, shared_paths(segment).back());
    if (is_listed_twice(*name, sequence))
      return {Kind::kLate, fmt::format("{} is listed twice, with no discontinuity between", segment.path)};
    // A run that was never on air, or began within another's life, may be only that one's playlist that lags.
    const bool may_lag = run_.turn == 0 || run_.contradicts || run_.ahead_of_real_time;
    const auto is_on_air = [&](const File& file) {
      return (is_own(file) || (may_lag && file.times.sent + kMostLag >= began_)) &&
             name->was_published(file.checksum());
    };
    if (is_published || std::ranges::any_of(name->files, is_on_air) || !has_own)
      return in_doubt(Kind::kLate, segment.path);
    if (awaits_its_turn(cell))
      return {Kind::kLate, fmt::format("{} is not yet published: it waits for its turn", segment.path)};
    if (may_yet_be_published(sequence))
      return {Kind::kLate, fmt::format("{} is not yet published, and may never be", segment.path)};
    return {Kind::kLate, fmt::format("{} came too late: viewers have gone on without it", segment.path)};
  }

  // It lacks nothing, and waits for its place, for what its rendition must list first, or for the run before.
  bool awaits_its_turn(const Cell* cell) const {
    const Run* air = channel_.air();
    if (cell == nullptr || !cell->bytes) return false;
    if (air == &run_) return !channel_.note.periods.empty();
    return run_.is_named() && (air == nullptr || follows(run_, *air));
  }

  // What its cell waits for may yet come. After an outage, one unnamed process may be two runs.
  bool may_yet_be_published(Sequence sequence) const {
    return std::ranges::any_of(channel_.runs, [&](const auto& each) {
      const Run& run = each.second;
      const Feed* feed = run.label == run_.label ? find_note(run.feeds, playlist_.path) : nullptr;
      if (feed == nullptr || !feed->cells.contains(sequence - feed->shift)) return false;
      const auto has_its_row = [&](const auto& family) {
        return std::ranges::any_of(family.second.rows, [&](const Row& row) {
          return row.run == run.id && row.position == sequence - feed->shift;
        });
      };
      // A named run with a lower number goes on air if it outlives the other by a minute.
      return run.is_named() || !is_superseded(channel_, run) ||
             std::ranges::any_of(channel_.families, has_its_row);
    });
  }

  // Only while the run goes on sending. Otherwise what the cell waits for may be waiting behind this reply.
  bool may_wait_on(const Cell& cell) const {
    return awaits_its_turn(&cell) && !channel_.note.is_behind && !is_barred(channel_, run_) &&
           now_ < std::min(cell.listed + kLongestAwaited, run_.active) + kReplyBy;
  }

  // Any recent upload under the name may be this sender's, and none is proved to be.
  Verdict read_behind_proxy(const NameNote& name, const ListedSegment& segment, const Cell* cell) const {
    const auto is_waiting = [&](const File& file) {
      return file.came <= came_ && file.times.done + kMostLag > began_ &&
             !name.was_published(file.checksum());
    };
    if (std::ranges::none_of(name.files, is_waiting))
      return {Kind::kAwaitingBytes,
              "what has come is published, but behind a proxy only a named run can be sure"};
    if (const auto absent = never_uploaded(segment);
        absent && cell != nullptr && now_ >= cell->listed + kReplyBy)
      return incomplete(*absent);
    if (const auto refusal = refusal_of_run(); refusal && refusal->kind != Kind::kDiverged) return *refusal;
    if (cell != nullptr && now_ < cell->listed + kReplyBy &&
        cell->sent >= derived::in_doubt_until(channel_, run_))
      return {Kind::kUndecided, fmt::format("{} is not yet published", segment.path)};
    return in_doubt(Kind::kLate, segment.path);
  }

  Verdict in_doubt(Kind kind, std::string_view path) const {
    if (run_.is_named())
      return {kind, fmt::format("{} has had other bytes too, and nothing shows which are meant", path)};
    return {kind,
            fmt::format("nothing shows which upload of {} is this run's, if any: name the runs, as in {}",
                        path, named_url(channel_name_, run_.label.source))};
  }

  // Whether the published bytes came while this playlist's sender is known to have been alive. Another run
  // may have published them, if this is a copy that lags or a packager that sends its window again.
  bool has_sent(const NameNote& name, const Use& use) const {
    const bool is_own = use.run == run_.id;
    if (run_.is_named()) return is_own || name.was_given_to(run_.parent, use.checksum);
    if (is_own && (run_.ahead_of_real_time || name.reusable)) return true;
    const UploadTime from =
        run_.ahead_of_real_time ? run_.born : std::min(run_.born, began_ + feed_.segment / 2);
    return std::ranges::any_of(name.files, [&](const File& file) {
      if (file.checksum() != use.checksum || !derived::feeds(channel_, file.route, run_)) return false;
      if (!is_own) return derived::is_within(file, from, sent_, feed_.segment);
      return file.times.sent + feed_.segment / 2 + kSlack >= from &&
             derived::is_within(file, kLongAgo, sent_, feed_.segment) && !has_restarted_since(file);
    });
  }

  // Copies may diverge. Bytes that only one other has brought need not be those that this one means.
  bool may_be_another_copys(const NameNote& name, const Use& use) const {
    std::set<RouteId> routes;
    for (const File& file : name.files) {
      if (file.checksum() == use.checksum) routes.insert(file.route);
    }
    const auto has_copies = [&](const auto& each) { return comes_in_copies(each.second, sent_); };
    return !name.reusable && routes.size() == 1 && !routes.contains(route_) &&
           std::ranges::any_of(run_.feeds, has_copies) && !has_failed_over(*routes.begin(), use.sequence);
  }

  // A retry at another origin brings one upload twice, as copies do. But then the first route falls silent,
  // and the two have agreed since that segment.
  bool has_failed_over(RouteId from, Sequence sequence) const {
    const auto is_live = [&](const auto& each) {
      const PlaylistSummary* last = find_note(each.second.newest, from);
      return last != nullptr && last->times.latest + each.second.segment + kSilence > sent_;
    };
    if (!run_.is_named() || std::ranges::any_of(run_.feeds, is_live)) return false;
    while (++sequence < whole_.next()) {
      if (has_brought(route_, sequence) && (has_brought(from, sequence) || feed_.copied == kLongAgo))
        return true;
    }
    return false;
  }

  // What was taken for a pause of one run may prove to have been a restart.
  bool has_restarted_since(const File& file) const {
    if (file.times.done + feed_.segment >= began_) return false;
    return derived::is_fenced(channel_, run_, run_.first_file, file.times.sent, [&](const Fence& fence) {
      return fence.earlier.route == fence.later.route && fence.earlier.sent <= file.times.sent &&
             fence.later.sent <= sent_;
    });
  }

  // Once this route has brought the published bytes, only its own others are left in doubt.
  bool has_unpublished_file(const NameNote& name, Sequence sequence, bool is_published) const {
    const bool has_brought_them = std::ranges::any_of(name.files, [&](const File& file) {
      return file.route == route_ && file.came <= came_ && name.was_given_to(run_.id, file.checksum()) &&
             (run_.is_named() || file.times.latest >= began_);
    });
    // The file of an earlier process, or of an earlier turn in a ring of names, may have come too late for
    // that.
    const auto is_replaced = [&](const File& file) {
      return is_published && std::ranges::any_of(name.files, [&](const File& later) {
               const bool is_between =
                   run_.is_named() ? later.times.latest > file.times.done
                                   : later.times.sent > file.times.done && later.times.latest <= sent_;
               return later.route == route_ && is_between && later.came <= came_ &&
                      name.was_published(later.checksum());
             });
    };
    return std::ranges::any_of(name.files, [&](const File& file) {
      if (file.came > came_ || name.was_published(file.checksum()) || is_replaced(file)) return false;
      if (!is_published) return !is_earlier_process(name, file, sequence);
      if (is_on_dead_connection(name, file) || is_of_earlier_life(file, run_)) return false;
      const bool is_own = file.route == route_ || may_be_from_its_pool(name, file, sequence);
      return (is_own || !has_brought_them) && (run_.is_named() || may_be_from_its_life(file));
    });
  }

  // The dash muxer opens an upload just as its media begin, which seems sooner if this playlist is late.
  bool may_be_from_its_life(const File& file) const {
    if (run_.ahead_of_real_time) return file.times.latest >= run_.born;
    const bool is_late_enough = file.times.done >= run_.born;
    return file.times.latest >= std::min(run_.born, began_) ||
           (is_late_enough && file.times.latest >= run_.alive_from() - kSlack);
  }

  // Whether the bytes that the run has at that number came by the route.
  bool has_brought(RouteId route, Sequence sequence) const {
    const NameNote* name = channel_.name(run_.label, whole_.at(sequence).path);
    return name != nullptr && std::ranges::any_of(name->files, [&](const File& file) {
             const auto has_it = [&](const Use& use) {
               return use.run == run_.id && use.sequence == sequence && use.checksum == file.checksum();
             };
             return file.route == route && std::ranges::any_of(name->uses, has_it);
           });
  }

  // Behind a NAT pool, a copy that has gone back may have sent the file from another address.
  bool may_be_from_its_pool(const NameNote& name, const File& file, Sequence sequence) const {
    if (!run_.is_named() || origin_of(file.route) != origin_of(route_)) return false;
    const auto came_later = [&](const File& own) {
      return own.route == route_ && own.came <= came_ && own.times.latest > file.times.done;
    };
    const bool is_behind = whole_.next() <= feed_.high + feed_.shift;
    const bool is_level = !is_behind && has_brought(route_, whole_.next() - 1);
    return (!is_level || sequence + 1 == whole_.next()) && std::ranges::none_of(name.files, came_later);
  }

  // The kernel of a process that has died delivers its last upload whenever the network lets it. That comes
  // on a connection from before the restart, unlike the run's own.
  bool is_on_dead_connection(const NameNote& name, const File& file) const {
    if (run_.is_named() || run_.parent != 0 || run_.ahead_of_real_time) return false;
    const Run* before = derived::run_before(channel_, run_);
    if (before == nullptr || file.times.sent >= run_.alive_from() - kSlack ||
        file.times.opened > before->last || !derived::has_restarted(channel_, run_, *before))
      return false;
    return std::ranges::any_of(name.files, [&](const File& own) {
      return own.times.opened > before->last && name.was_given_to(run_.id, own.checksum());
    });
  }

  // Whether one route has shown a restart, and the file came sooner than the new process could have made it.
  // Until the run has gone on air, it may as well be a copy that has diverged.
  bool is_earlier_process(const NameNote& name, const File& file, Sequence sequence) const {
    if (run_.is_named() || run_.turn == 0 || run_.parent != 0 || run_.ahead_of_real_time) return false;
    if (file.times.done >= run_.born) return false;
    if (came_before_its_forerunner(file, sequence)) return true;
    const Run* before = derived::run_before(channel_, run_);
    if (before == nullptr || !follows(run_, *before)) return false;
    // One process sends one file under a name.
    const auto is_its_own = [&](const File& other) {
      return other.checksum() != file.checksum() && other.times.sent < file.times.sent &&
             name.was_given_to(before->id, other.checksum());
    };
    if (std::ranges::any_of(name.files, is_its_own)) return false;
    const Duration making = listed_ - duration_from(whole_, sequence + 1);
    return file.times.done < before->last + making &&
           derived::is_fenced(channel_, run_, before->born, before->last, [&](const Fence& fence) {
             return fence.earlier.route == fence.later.route && fence.earlier.sent <= before->last &&
                    fence.later.sent <= sent_;
           });
  }

  // A process sends its segments in order. So a file is not its own if it came before an earlier one was sent
  // the same way, or sooner than any copy could be ahead.
  bool came_before_its_forerunner(const File& file, Sequence sequence) const {
    for (Sequence earlier = whole_.first; earlier < sequence; ++earlier) {
      const NameNote* name = channel_.name(run_.label, whole_.at(earlier).path);
      const auto came_later = [&](const File& own) {
        const Duration lead = own.route == file.route ? kSlack : kMostLag;
        return own.times.sent > file.times.done + lead && name->was_given_to(run_.id, own.checksum());
      };
      if (name != nullptr && std::ranges::any_of(name->files, came_later)) return true;
    }
    return false;
  }

  // Whether other bytes were published at this number than this route has brought while its sender lived.
  bool differs(const NameNote& name, Sequence sequence) const {
    if (run_.is_named() || run_.parent != 0) return true;
    return std::ranges::any_of(name.files, [&](const File& file) {
      const auto is_other = [&](const Use& use) {
        return use.published && use.sequence == sequence && use.checksum != file.checksum() &&
               use.given >= began_;
      };
      return file.route == route_ && file.times.latest >= began_ && !name.was_published(file.checksum()) &&
             std::ranges::any_of(name.uses, is_other);
    });
  }

  // The dash muxer opens an upload as its segment begins. If this playlist is late, that seems to be before
  // the run's life, until the next one comes on time.
  bool may_be_proved(const NameNote& name) const {
    return std::ranges::any_of(name.files, [&](const File& file) {
      return file.times.latest < run_.born && file.times.done >= run_.born &&
             derived::feeds(channel_, file.route, run_) &&
             derived::is_within(file, run_.alive_from() - feed_.segment / 4, sent_, feed_.segment);
    });
  }

  // A rendition whose first playlist is late seems a run of its own, until the others' next playlists come.
  bool may_join_the_run_before() const {
    const Run* before = run_.turn > 0 ? nullptr : derived::run_before(channel_, run_);
    return before != nullptr && !before->feeds.contains(playlist_.path) &&
           before->last + kReplyBy + feed_.segment > sent_;
  }

  bool was_published_before(const NameNote& name, Sequence sequence) const {
    return std::ranges::any_of(name.uses, [&](const Use& use) {
      return use.run == run_.id && use.track == short_checksum(playlist_.path) && use.sequence < sequence &&
             use.published;
    });
  }

  bool is_listed_twice(const NameNote& name, Sequence sequence) const {
    if (!was_published_before(name, sequence)) return false;
    for (Sequence at = sequence; at > whole_.first && !whole_.at(at).discontinuity; --at) {
      if (whole_.at(at - 1).path == whole_.at(sequence).path) return true;
    }
    return false;
  }

  // Otherwise the name is a ring's, and its upload is awaited like any other.
  bool may_repeat(const NameNote& name, Sequence sequence, const Cell* cell) const {
    return cell != nullptr && (cell->bytes || !cell->needs_upload) ? was_published_before(name, sequence)
                                                                   : is_listed_twice(name, sequence);
  }

  static Verdict unproved(std::string_view path) {
    return {Kind::kAwaitingBytes,
            fmt::format("{} is published, but nothing shows that this sender uploaded it", path)};
  }

  Verdict missing(const std::string& path, const Cell* cell) const {
    const StreamClock limit =
        cell == nullptr ? kNever : std::max(cell->listed, run_.supplied) + 3 * (feed_.target + 1s);
    if (now_ < limit) return {Kind::kAwaitingBytes, fmt::format("waiting for {}", path)};
    return incomplete(path);
  }

  std::optional<std::string_view> never_uploaded(const ListedSegment& segment) const {
    for (const std::string_view path : shared_paths(segment)) {
      const NameNote* name = channel_.name(run_.label, path);
      if (!feed_.shared.contains(path) && (name == nullptr || name->files.empty()) && !was_in_use(path))
        return path;
    }
    return std::nullopt;
  }

  bool was_in_use(std::string_view path) const {
    const Run* before = run_.is_named() ? nullptr : derived::run_before(channel_, run_);
    const Feed* feed = before == nullptr ? nullptr : find_note(before->feeds, playlist_.path);
    return feed != nullptr && feed->shared.contains(path);
  }

  // A standby's cells are soon dropped, so one that has never had a whole cell counts from its start.
  StreamClock feed_begun() const { return run_.supplied == kLongAgo ? run_.heard.value_or(kNever) : kNever; }

  static Verdict incomplete(std::string_view path) {
    return {Kind::kIncomplete,
            fmt::format(
                "{} is listed but was never uploaded by this run: upload it to this channel under that path",
                path)};
  }

  // Such a run is answered at once, as the segments with which it could take over wait behind the reply.
  bool ran_beside(const Run& air) const {
    // No restart gets as far as the run on air at once.
    const Feed* theirs = find_note(air.feeds, playlist_.path);
    const bool is_level = theirs != nullptr && feed_.high + feed_.shift >= theirs->high + theirs->shift &&
                          run_.first < air.last + feed_.segment / 2;
    return !is_same_source(run_, air) || (run_.is_named() && run_.parent == air.id && is_level) ||
           (run_.contradicts && is_level && !std::ranges::includes(run_.routes, air.routes)) ||
           (!follows(run_, air) && (air.last > run_.first + feed_.segment / 2 || run_.turn > 0));
  }

  std::optional<Verdict> refusal_of_run() const {
    const Run* air = channel_.air();
    if (air == nullptr || air == &run_ || is_superseded(channel_, run_) ||
        derived::may_be_joining(channel_, run_) || !ran_beside(*air))
      return std::nullopt;
    if (run_.parent != 0 || air->parent == run_.id || is_same_source(run_, *air))
      return Verdict{Kind::kDiverged, "these segments differ from those already published for this playlist"};
    // This may be that encoder at a new address, with none of its files.
    if (feed_.shared.empty() && !shared_paths(playlist_.segments.back()).empty() &&
        alive_until(channel_, *air) < came_)
      return std::nullopt;
    const auto is_here = [&](RouteId route) { return address_of(route) == address_of(route_); };
    return Verdict{
        Kind::kUnnamedStandby,
        fmt::format("another {} is on air, and this one stands by",
                    std::ranges::any_of(air->routes, is_here) ? "stream from this address" : "encoder")};
  }

  const ChannelDraft& channel_;
  const MediaPlaylist& playlist_;
  const MediaPlaylist& whole_;
  const std::string& channel_name_;
  const RouteId route_;
  const Times times_;
  const UploadTime sent_;
  const Duration listed_;   // Since its last discontinuity.
  const UploadTime began_;  // A live packager that sent this playlist has been alive since then.
  const Run& run_;
  const Feed& feed_;
  const StreamClock came_;
  const StreamClock now_;
};

// The run that the playlist's own has become a part of.
const Run* adopter(const ChannelDraft& channel, const Fact& fact) {
  const UploadTime sent = fact.sender.times.value_or(Times{}).sent;
  for (const auto& [id, run] : channel.runs) {
    if (run.label == fact.sender.label && run.born <= sent && sent <= run.last + kSlack &&
        (run.is_named() || derived::feeds(channel, route_of(fact.stamp.origin, fact.sender.address), run)))
      return &run;
  }
  return nullptr;
}

}  // namespace

Verdict reply_to(const Ledger& ledger, const Fact& fact, const MediaPlaylist& whole, const Verdict& placed,
                 Duration waited) {
  Draft draft{ledger.notes(), ledger.state().clock(), ledger.state(), ledger.clocks()};
  const ChannelDraft channel(draft, fact.channel);
  const Run* run = find_note(channel.runs, placed.run);
  if (run == nullptr) run = adopter(channel, fact);
  const Run* air = channel.air();
  const Feed* feed =
      run == nullptr ? nullptr : find_note(run->feeds, std::get<MediaPlaylist>(fact.what).path);
  if (feed == nullptr) return {Kind::kLate, "this run has been forgotten"};
  Verdict verdict = Reading(channel, fact, whole, *run, *feed, placed.clock, placed.clock + waited).read();
  if (verdict.kind == Kind::kDone) return verdict;
  if (is_barred(channel, *run) && run->parent == 0)
    return {Kind::kEnded, "an operator has ended this event: restart the encoder, or use `tidewave allow`"};
  if (verdict.kind == Kind::kIncomplete) return verdict;
  if (air != nullptr && !run->label.source.empty() && run->label.source != air->label.source)
    return {Kind::kStandby, fmt::format("standby: {} is on air", display_name(air->source))};
  if (channel.note.wanted && !run->label.source.empty() && channel.note.wanted != run->source)
    return {Kind::kStandby, fmt::format("standby: {} is going on air", display_name(*channel.note.wanted))};
  return verdict;
}

}  // namespace tidewave::ingest
