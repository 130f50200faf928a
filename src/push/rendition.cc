#include "push/rendition.h"

#include <algorithm>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "base/text.h"
#include "ingest/parts/name_series.h"
#include "ingest/playlist/slide.h"
#include "ingest/resolve/key_trial.h"
#include "push/window.h"

namespace tidewave::push {
namespace {

// Requests on two connections can be read in either order. So a name that is listed again waits this long for
// a new upload to begin, as in a ring. After that it is a replay.
constexpr Duration kReplayWait = 500ms;
// For a name that holds nothing. Origins allow a playlist the same lead.
constexpr Duration kUploadWait = 2500ms;
// Origins tell a still picture by its sound too, so that must reach them first.
constexpr Duration kLeadOfSound = 100ms;
// Segments this soon after a discontinuity may be an ad or a slate, which will be played again.
constexpr Duration kLongestBreak = 5min;
constexpr std::size_t kMostDecodingTags = 32;  // In force at once. Origins take fewer.

constexpr std::string_view kMap = "EXT-X-MAP";
constexpr std::string_view kKey = "EXT-X-KEY";

// Some packagers list the segment that they are still making, with a length of 0.
std::size_t finished_entries(const hls::MediaPlaylist& playlist) {
  const bool is_making = !playlist.ended && !playlist.segments.empty() &&
                         playlist.segments.back().duration == 0s &&
                         !playlist.segments.back().has_bad_duration;
  return playlist.segments.size() - (is_making ? 1 : 0);
}

Bytes body_of(const VersionPtr& version) {
  return version ? version->body.value_or(Bytes()) : Bytes();
}

// A key may be replaced while a segment is made under the one before.
Bytes key_for(const File& segment, const hls::Tag& tag, const Version& key) {
  const ingest::ListedSegment listed{.path = segment.path, .keys = {{std::string(tag.value), key.path}}};
  const std::string sample = ingest::sample_of(segment.body.view());
  const auto trial = [&](const Bytes& each) {
    return ingest::try_key(listed, key.path, sample, each.view());
  };
  Bytes best = key.body.value_or(Bytes());
  for (const Bytes& earlier : key.earlier_keys) {
    if (trial(best) == ingest::Trial::kOpens) break;
    if (trial(earlier) == ingest::Trial::kFails) continue;
    if (trial(earlier) == ingest::Trial::kOpens || trial(best) == ingest::Trial::kFails) best = earlier;
  }
  return best;
}

}  // namespace

std::string escaped(std::string_view path) {
  return boost::urls::encode(path, boost::urls::unreserved_chars + '/');
}

Rendition::Rendition(Scheduler& scheduler, Folder& folder, Spool& spool, media::Mender& mender, SoundLag& lag,
                     ingest::Location where, std::size_t id, EndsAt ends_at)
    : scheduler_(scheduler),
      folder_(folder),
      spool_(spool),
      mender_(mender),
      lag_(lag),
      where_(std::move(where)),
      target_(escaped(where_.path)),
      id_(id),
      ends_at_(ends_at) {}

bool Rendition::is_new(const VersionPtr& version) const {
  return version && !version->is_cut && !version->listed_as.contains(where_.path);
}

void Rendition::correct_sequence(hls::MediaPlaylist& playlist) const {
  std::vector<ingest::Sequence> known;
  for (const hls::Segment& entry : playlist.segments) {
    const VersionPtr version = folder_.find(where_, entry.uri);
    const auto number = numbers_.find(entry.uri);
    if (version ? is_new(version) : number == numbers_.end()) break;
    // A slate's name has several numbers, and a playlist that was overtaken has names from before the window.
    if (numbers_.count(entry.uri) != 1 || number->second <= entry.number) return;
    known.push_back(static_cast<ingest::Sequence>(number->second));
  }
  if (known.empty() || next_ > INT64_MAX / 2) return;
  std::uint64_t number = playlist.media_sequence = ingest::true_first(
      static_cast<ingest::Sequence>(playlist.media_sequence), known, static_cast<ingest::Sequence>(next_));
  for (hls::Segment& entry : playlist.segments) entry.number = number++;
}

bool Rendition::begins_again(const Playlist& playlist) const {
  const std::size_t count = finished_entries(playlist.parsed);
  if (count == 0) return false;
  const hls::Segment& newest = playlist.parsed.segments[count - 1];
  const VersionPtr version = folder_.find(where_, newest.uri);
  if (newest.number >= next_ || !is_new(version)) return false;
  if (has_ended_ || newest.number + 1 < next_) return true;
  // The last segment may merely have been sent twice.
  return count == 1 && !version->is_open() && body_of(version).view() != last_segment_.view();
}

bool Rendition::goes_on(const Playlist& playlist) const {
  const auto last = std::ranges::find(playlist.parsed.segments, next_ - 1, &hls::Segment::number);
  if (last == playlist.parsed.segments.end()) return playlist.parsed.media_sequence >= next_;
  // In a ring, its next turn may have begun.
  const VersionPtr version = folder_.find(where_, last->uri);
  return numbers_.contains(last->uri) && (!is_new(version) || version->is_open());
}

void Rendition::add(Playlist playlist) {
  const hls::MediaPlaylist& parsed = playlist.parsed;
  const std::size_t count = finished_entries(parsed);
  for (const hls::Segment& entry : parsed.segments) {
    if (entry.number < skipped_.first || entry.number >= skipped_.second) continue;
    note_missing(entry);
    skipped_.first = entry.number + 1;
  }
  if (count > 0 && parsed.media_sequence > next_) skipped_ = {next_, parsed.media_sequence};
  if (parsed.media_sequence + count < next_) return;  // A newer one has overtaken it.

  std::vector<NewSegment> segments;
  std::vector<DecodingTag> in_force;
  auto tag = parsed.other_tags.begin();
  for (std::size_t index = 0; index < count; ++index) {
    for (; tag != parsed.other_tags.end() && tag->before == index; ++tag) apply(*tag, in_force);
    const hls::Segment& entry = parsed.segments[index];
    if (entry.number < next_) continue;
    segments.push_back({index, {entry.gap ? "" : entry.uri}, in_force});
    next_ = entry.number + 1;
    is_between_runs_ = false;
  }
  numbers_.clear();
  newest_text_ = playlist.text;
  for (const hls::Segment& entry : std::span(parsed.segments).first(count))
    numbers_.emplace(entry.uri, entry.number);
  has_ended_ = parsed.ended;
  held_.push_back({std::move(playlist), scheduler_.now(), std::move(segments)});
  advance();
}

std::shared_ptr<StreamedUpload> Rendition::stream(const std::string& path) {
  if (is_between_runs_ || !held_.empty() || last_streamed_ == next_ ||
      !ingest::is_of_series(last_paths_[0], last_paths_[1], path))
    return nullptr;
  auto upload = spool_.stream(target_, std::string(ingest::folder_of(target_)) + new_name("", next_, path));
  if (upload) last_streamed_ = next_;
  return upload;
}

// The order matters: keys that stand before the EXT-X-MAP apply to the init segment too.
void Rendition::apply(const hls::Tag& tag, std::vector<DecodingTag>& in_force) const {
  if (tag.name != kMap && tag.name != kKey) return;
  const hls::Attributes attributes = hls::Attributes::parse(tag.value).value_or(hls::Attributes());
  const std::string_view uri = attributes.find("URI").value_or("");
  if (tag.name == kMap) {
    std::erase_if(in_force, [](const DecodingTag& each) { return each.tag.name == kMap; });
    in_force.push_back({tag, "", {uri}});
  } else {
    const bool is_for_player = uri.starts_with("data:") || uri.starts_with("skd:") || uri.starts_with("urn:");
    const bool is_upload =
        !is_for_player && ingest::Source{where_}.find(uri).value_or(std::nullopt).has_value();
    const bool ends_all = attributes.find("METHOD") == "NONE";
    in_force.push_back(
        {tag, ends_all ? "" : attributes.find("KEYFORMAT").value_or("identity"), {is_upload ? uri : ""}});
  }
  // A key goes once a later one on its side of the EXT-X-MAP replaces it.
  for (auto key = in_force.begin(); key != in_force.end();) {
    const auto map =
        std::find_if(key, in_force.end(), [](const DecodingTag& each) { return each.tag.name == kMap; });
    const auto replaces = [&](const DecodingTag& later) {
      return later.key_format.empty() || later.key_format == key->key_format;
    };
    key = key != map && std::any_of(key + 1, map, replaces) ? in_force.erase(key) : key + 1;
  }
  if (in_force.size() > kMostDecodingTags) in_force.pop_back();
}

// Gives the time until which the playlist should wait for those that are missing.
Instant Rendition::find_files(Held& held) {
  Instant due = held.came;
  const auto look_for = [&](Wanted& file, bool is_segment) {
    if (file.uri.empty()) return;
    if (!file.version || file.version->is_cut) {
      VersionPtr found = folder_.find(where_, file.uri);
      const bool is_there = found && !found->is_cut;
      if (!is_there || (is_segment && !is_new(found) && scheduler_.now() < held.came + kReplayWait)) {
        due = std::max(due, held.came + (is_there ? kReplayWait : kUploadWait));
        return;
      }
      if (is_segment) found->listed_as[where_.path] = file.uri;
      file.version = std::move(found);
    }
    if (file.version->is_open()) due = Instant::max();
  };
  for (NewSegment& segment : held.segments) {
    look_for(segment.file, true);
    for (DecodingTag& tag : segment.decoding) look_for(tag.file, false);
  }
  return due;
}

// Gives the time until which its pictures should wait for sound that tells a still picture from a hole.
Instant Rendition::await_sound(Held& held) {
  const Instant now = scheduler_.now();
  Duration wait{};
  for (const NewSegment& segment : held.segments) {
    const std::optional<media::Reading> init = init_of(segment);
    if (!init || !segment.file.version || segment.file.version->streamed) continue;
    wait = std::max(wait, mender_.wait_for_sound(id_, body_of(segment.file.version).view(), *init,
                                                 held.playlist.parsed.segments[segment.index].duration));
  }
  if (wait > 0s) return *(held.awaits_sound_since = held.awaits_sound_since.value_or(now)) + wait;
  if (!held.awaits_sound_since) return now;
  return *(held.had_sound = held.had_sound.value_or(now)) + kLeadOfSound;
}

void Rendition::advance() {
  const Instant now = scheduler_.now();
  std::vector<Instant> due;
  due.reserve(held_.size());
  for (Held& held : held_) due.push_back(find_files(held));
  for (Instant each : due) {
    if (each == Instant::max()) return;
    if (each <= now) each = await_sound(held_.front());
    if (each > now) {
      timer_ = scheduler_.after(std::min(each - now, kReplayWait), [this] { advance(); });
      return;
    }
    release(held_.front());
    held_.pop_front();
  }
}

void Rendition::leave_run() {
  stop_waiting(false);
  // An upload that is open shows a living encoder.
  is_between_runs_ = held_.empty();
  run_begins_ = held_.empty()
                    ? next_
                    : held_.front().playlist.parsed.media_sequence + held_.front().segments.front().index;
  decoding_from_.clear();
}

void Rendition::stop_waiting(bool for_open_uploads) {
  for (; !held_.empty(); held_.pop_front()) {
    held_.front().came -= kReplayWait;
    if (find_files(held_.front()) == Instant::max() && !for_open_uploads) return;
    release(held_.front());
  }
}

void Rendition::release(const Held& held) {
  const hls::MediaPlaylist& parsed = held.playlist.parsed;
  const Duration waited = scheduler_.now() - held.awaits_sound_since.value_or(scheduler_.now());
  Duration length{};
  for (const NewSegment& segment : held.segments) {
    spool_segment(parsed.segments[segment.index], segment, waited);
    length += parsed.segments[segment.index].duration;
  }
  while (decoding_from_.size() > 1 && std::next(decoding_from_.begin())->first <= parsed.media_sequence)
    decoding_from_.erase(decoding_from_.begin());
  after_holes_.erase(after_holes_.begin(), after_holes_.lower_bound(parsed.media_sequence));
  const auto earlier = std::ranges::count_if(
      parsed.segments, [&](const hls::Segment& entry) { return entry.number < run_begins_; });
  std::string text = without_oldest(rewrite(held.playlist), parsed, earlier);
  if (text != last_playlist_.file.body.view()) {
    last_playlist_ = {.kind = Upload::Kind::kMediaPlaylist,
                      .file = {target_, Bytes(std::move(text))},
                      .first = parsed.media_sequence,
                      .end = parsed.media_sequence + finished_entries(parsed),
                      .waited = waited,
                      .length = length};
    spool_.add(target_, last_playlist_);
  }
  spool_.note_end(last_playlist_, parsed.ended, ends_at_);
}

void Rendition::note_missing(const hls::Segment& entry) {
  if (entry.gap) return;
  const std::string name = new_name("", entry.number, entry.uri);
  spool_.note_loss(Loss::kNotReceived, name);
  spool_.report_rarely("missing",
                       fmt::format("{} lists {}, which did not come whole and in its turn.", target_, name));
}

// A file that never came is listed all the same. The origins then stand in for it, or say what is missing.
void Rendition::spool_segment(const hls::Segment& entry, const NewSegment& segment, Duration waited) {
  const std::string folder(ingest::folder_of(target_));
  Upload upload{.file = {folder + new_name("", entry.number, entry.uri), body_of(segment.file.version)}};
  std::string tags;
  decltype(shared_files_) shared;
  for (const auto& [tag, key_format, wanted] : segment.decoding) {
    std::string value(tag.value);
    if (!wanted.uri.empty()) {
      File& file = shared_files_[std::string(wanted.uri)];
      const Bytes body = tag.name == kKey && wanted.version ? key_for(upload.file, tag, *wanted.version)
                                                            : body_of(wanted.version);
      if (file.path.empty() || file.body.view() != body.view())
        file = {folder + new_name("v", ++shared_count_, wanted.uri), body};
      if (wanted.version) folder_.note_use(wanted.version, Folder::Reuse::kDecoding);
      if (!body.empty()) upload.needs.push_back(file);
      shared.emplace(wanted.uri, file);
      value.replace(wanted.uri.data() - tag.value.data(), wanted.uri.size(), ingest::name_of(file.path));
    }
    tags += fmt::format("#{}:{}\n", tag.name, value);
  }
  shared_files_ = std::move(shared);
  if (decoding_from_.empty() || decoding_from_.rbegin()->second != tags) decoding_from_[entry.number] = tags;

  break_left_ = entry.discontinuity ? kLongestBreak : break_left_ - entry.duration;
  last_segment_ = upload.file.body;
  if (last_segment_.empty()) return note_missing(entry);
  upload.first = entry.number;
  upload.waited = waited;
  upload.has_no_length = entry.duration == 0s && !entry.has_bad_duration;
  last_paths_ = {last_paths_[1], segment.file.version->path};
  upload.streamed = std::move(segment.file.version->streamed);
  mend(segment, entry.duration, upload);
  const std::optional<media::Reading> init = init_of(segment);
  lag_.note(id_, media::read(upload.file.body.view()), init ? &*init : nullptr, entry.duration,
            scheduler_.now() - waited);
  folder_.note_use(segment.file.version,
                   break_left_ > 0s ? Folder::Reuse::kLikely : Folder::Reuse::kUnlikely);
  spool_.add(target_, std::move(upload));
}

std::optional<media::Reading> Rendition::init_of(const NewSegment& segment) {
  const auto map =
      std::ranges::find(segment.decoding, kMap, [](const DecodingTag& each) { return each.tag.name; });
  return map == segment.decoding.end() ? std::nullopt
                                       : std::optional(media::read(body_of(map->file.version).view()));
}

// Origins fix a segment's checksum when it reaches them, so one whose parts have gone out must stay as it is.
// Its EXTINF stays too: origins list the length of its media, and the difference tells them of the hole.
void Rendition::mend(const NewSegment& segment, Duration stated, Upload& upload) {
  const std::optional<media::Reading> init = init_of(segment);
  if (!init) return;
  std::optional<std::string> mended = mender_.mend(id_, upload.file.body.view(), *init, stated);
  if (!mended || upload.streamed) return;
  after_holes_[upload.first] = media::after_first_hole(upload.file.body.view(), *mended, *init);
  upload.file.body = Bytes(std::move(*mended));
  spool_.report_rarely(
      "mended",
      fmt::format("The encoder's input had a hole or a leap, which was taken out of {}.", upload.file.path));
}

// It ends with the encoder's own name, for the extension and for whoever reads a refusal.
std::string Rendition::new_name(std::string_view role, std::uint64_t number, std::string_view uri) const {
  constexpr std::size_t kLongest = 64;
  std::string name(ingest::name_of(ingest::Source{where_}.find_uploaded(uri).value_or("")));
  name.erase(0, name.size() - std::min(name.size(), kLongest));
  std::ranges::replace_if(
      name, [](char c) { return !boost::urls::unreserved_chars(c); }, '_');
  return fmt::format("{}-{}{}-{}", id_, role, number, name);
}

// Each entry keeps the init segment and keys that it was first listed with. Other tags pass as they are.
std::string Rendition::rewrite(const Playlist& playlist) const {
  std::string text;
  std::string_view in_force;
  std::uint64_t number = playlist.parsed.media_sequence;
  std::string_view rest = playlist.text.view();
  take_prefix(rest, "\xEF\xBB\xBF");
  while (!rest.empty()) {
    const std::string_view line = trim(take_until(rest, '\n'));
    if (line.empty()) continue;
    if (line.starts_with('#')) {
      const std::string_view name = line.substr(1, line.find(':') - 1);
      if (name != kMap && name != kKey && name != "EXT-X-ENDLIST" && name != "EXT-X-MEDIA-SEQUENCE")
        text.append(line) += '\n';
      if (name == "EXTM3U") text += fmt::format("#EXT-X-MEDIA-SEQUENCE:{}\n", number);
      continue;
    }
    if (auto tags = decoding_from_.upper_bound(number);
        tags != decoding_from_.begin() && (--tags)->second != in_force) {
      if (in_force.find(kKey) != std::string_view::npos) text += "#EXT-X-KEY:METHOD=NONE\n";
      text += in_force = tags->second;
    }
    if (after_holes_.contains(number))
      text += fmt::format("#{}:{}\n", ingest::kAfterHoleTag, after_holes_.at(number) / 1ms);
    text.append(new_name("", number++, line)) += '\n';
  }
  return text;
}

}  // namespace tidewave::push
