#include <algorithm>

#include "base/text.h"
#include "ingest/limits.h"
#include "migration/convert_notes.h"

namespace tidewave::migration {
namespace {

using ingest::Sequence;
using ingest::UploadTime;

ingest::File file_of(const old::File& was) {
  return {.object = convert(was.object),
          .reading = {.content = was.object.digest.prefix(), .signature = was.object.signature},
          .sample = was.sample,
          .times = {.sent = was.times.latest, .done = was.times.done},
          .stamp = convert(was.stamp),
          .came = was.came,
          .kept_until = was.kept_until,
          .released = was.released};
}

ingest::NameNote name_of(const old::NameNote& was) {
  ingest::NameNote name{.due = was.due,
                        .idle_since = was.idle_since,
                        .shared = was.shared,
                        .reusable = was.reusable || was.is_filler,
                        .at_break = was.at_break,
                        .is_between_breaks = was.is_between_breaks};
  for (const old::File& file : was.files) name.files.push_back(file_of(file));
  for (const old::Use& use : was.uses) {
    const old::Site site = use.site.value_or(old::Site{});
    name.uses.push_back({.run = use.run,
                         .track = use.track,
                         .sequence = use.sequence,
                         .checksum = use.checksum,
                         .bound = use.given,
                         .date = use.date,
                         .site = {site.host, site.folder}});
    const auto bound = std::ranges::find(name.files, use.checksum, &ingest::File::checksum);
    if (bound != name.files.end()) name.uses.back().origin = bound->stamp.origin;
  }
  return name;
}

ingest::ListedSegment listed_segment_of(const old::ListedSegment& was) {
  ingest::ListedSegment segment{.path = was.path,
                                .format = static_cast<timeline::Format>(was.format),
                                .duration = was.duration,
                                .date = was.date,
                                .discontinuity = was.discontinuity,
                                .init_path = was.init_path,
                                .unreadable = was.unreadable,
                                .piece = was.piece,
                                .site = {was.site.host, was.site.folder}};
  for (const old::ListedKey& key : was.init_keys) segment.init_keys.push_back({key.attributes, key.path});
  for (const old::ListedKey& key : was.keys) segment.keys.push_back({key.attributes, key.path});
  return segment;
}

class RunConverter {
 public:
  RunConverter(ChannelTables& tables, const old::Run& run, timeline::StreamClock now)
      : tables_(tables), was_(run), now_(now), run_(tables.runs[ingest::run_key(run.id)]) {}

  void add() {
    run_ = {.id = was_.id,
            .label = convert(was_.label),
            .source = source_name(was_.source),
            .made = was_.first,
            .has_segments = was_.supplied != old::kLongAgo};
    for (const auto& [path, feed] : was_.feeds) add_feed(path, feed);
    run_.began = std::min(was_.first, was_.first_file) - run_.target;
  }

 private:
  void add_feed(const std::string& path, const old::Feed& was) {
    ingest::UploadedPlaylist& feed = tables_.feeds[ingest::feed_key(run_.id, path)];
    feed.next = was.high + was.shift + 1;
    feed.first = std::min(was_.first_sequence + was.shift, feed.next - 1);
    feed.unbroken_from = was.unbroken_from > was.floor + was.shift ? was.unbroken_from : feed.first;
    feed.tag = was.tag;
    feed.usual = std::max<Duration>(was.segment, 10ms);
    feed.listed = was.end;
    feed.newest_path = path_at(path, feed.next - 1);
    feed.end_date = was.end_date;
    feed.is_replaying = was.replay && was.replay->last == feed.next - 1;
    feed.ended = was.ended.has_value();
    feed.first_upload = was.first_file;
    for (const auto& [route, offset] : was.clock.offsets) run_.date_offsets.at(origin_of(route)) = offset;
    add_waiting(feed, was);

    run_.made = std::max(run_.made, was.made);
    run_.fed = std::max(run_.fed, was.fed);
    run_.target = std::max({run_.target, feed.usual, was.target});
  }

  void add_waiting(ingest::UploadedPlaylist& feed, const old::Feed& was) {
    for (const auto& [position, cell] : was.cells) {
      if (cell.bytes || cell.segment.gap) continue;
      const UploadTime latest = cell.latest.value_or(cell.sent);
      feed.waiting[position + was.shift] = {.segment = listed_segment_of(cell.segment),
                                            .times = {.sent = latest, .done = latest},
                                            .listed = cell.listed};
    }
    for (const auto& [path, file] : was.shared) {
      feed.shared.insert(path);
      add_shared(path, file);
    }
  }

  // The feed had its own record of the file, which outlived the name's.
  void add_shared(const std::string& path, const old::File& was) {
    ingest::NameNote& name = tables_.names[ingest::name_key(run_.label, path)];
    if (name.use_at(run_.id, 0, 0) != nullptr) return;
    name.shared = true;
    name.due = now_ + ingest::kFileMemory;
    name.idle_since.reset();
    ingest::File file = file_of(was);
    std::erase_if(name.files, [&](const ingest::File& older) { return older.came <= file.came; });
    name.uses.push_back({.run = run_.id, .checksum = file.checksum(), .bound = file.times.sent});
    const auto place = std::ranges::upper_bound(name.files, file.came, {}, &ingest::File::came);
    name.files.insert(place, std::move(file));
  }

  std::string path_at(std::string_view playlist, Sequence sequence) const {
    const std::uint32_t track = ingest::short_checksum(playlist);
    for (const auto& [key, name] : tables_.names) {
      if (name.use_at(run_.id, track, sequence) != nullptr) return key.substr(key.find('/') + 1);
    }
    return "";
  }

  ChannelTables& tables_;
  const old::Run& was_;
  const timeline::StreamClock now_;
  ingest::Run& run_;
};

}  // namespace

void add_names(ChannelTables& tables, const std::string& name, const v2::Table<old::NameNote>& names) {
  for (const auto& [key, note] : old::with_prefix(names, name)) {
    // The key had the label, the file's name, and then its folder.
    std::string_view folder = std::string_view(key).substr(name.size() + 1);
    const std::string_view label = take_until(folder, '/');
    const std::string_view file = take_until(folder, '/');
    tables.names[fmt::format("{}/{}{}", label, folder, file)] = name_of(note);
  }
}

void add_resolve_runs(ChannelTables& tables, const OldChannel& channel, timeline::StreamClock now) {
  for (const auto& [id, run] : channel.runs) RunConverter(tables, run, now).add();
}

}  // namespace tidewave::migration
