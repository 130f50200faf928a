#include "ops/copies/save.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <regex>
#include <set>
#include <sstream>

#include "base/text.h"
#include "config/files.h"
#include "edge/serve/event_choice.h"
#include "hls/date.h"
#include "hls/parse.h"
#include "net/io/loop.h"
#include "ops/copies/edge_client.h"
#include "timeline/names.h"

namespace tidewave::ops {
namespace {

using timeline::ObjectName;

constexpr std::size_t kFilesAtOnce = 8;
// An event's end, or a range's last segment, reaches an edge's playlists well within this.
constexpr Duration kEndAwaitedFor = 6s;
// A rendition that has stopped is filled with gaps after its longest lag, and those are listed a little
// later.
constexpr Duration kRenditionsAwaitedFor = 2 * timeline::kMostRenditionLag;
constexpr Duration kMasterRetryDelay = 500ms;

// The line itself, or a tag's URI attribute. Empty if it has none.
std::string_view uri_in(std::string_view line) {
  if (!line.starts_with('#')) return line;
  const std::size_t at = std::min(line.find(",URI=\""), line.find(":URI=\""));
  if (at == std::string_view::npos) return {};
  line.remove_prefix(at + 6);
  return take_until(line, '"');
}

// Whether the master's range is over.
bool is_replay(std::string_view master) {
  while (!master.empty()) {
    const std::string_view uri = uri_in(take_until(master, '\n'));
    if (uri.starts_with("s/")) return uri.find("-replay-", uri.rfind('/')) != std::string_view::npos;
  }
  return true;
}

Result<> matches(std::string_view bytes, const ObjectName& name) {
  if (Digest::of(bytes).prefix() == name.checksum_prefix) return {};
  return fail("{} does not match its checksum", name.text());
}

bool is_saved(const std::filesystem::path& file, const ObjectName& name) {
  std::ostringstream bytes;
  std::ifstream in(file, std::ios::binary);
  bytes << in.rdbuf();
  return in && matches(bytes.view(), name);
}

// One call for all segments, which also covers those of an earlier try.
Result<> sync_all_in(const std::filesystem::path& folder) {
  const int opened = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int error = opened >= 0 && syncfs(opened) == 0 ? 0 : errno;
  if (opened >= 0) close(opened);
  if (error != 0)
    return fail("{} cannot be synced: {}", folder.string(), std::generic_category().message(error));
  return {};
}

Result<> write_segment(const std::filesystem::path& file, std::string_view bytes) {
  std::ofstream out(file, std::ios::binary);
  out << bytes;
  out.close();
  if (!out) return fail("{} cannot be written: {}", file.string(), std::generic_category().message(errno));
  return {};
}

class Saver {
 public:
  Saver(net::Loop& loop, EdgeClient& edges, const SaveOptions& options)
      : loop_(loop), edges_(edges), options_(options) {}

  Result<SaveProgress> run() {
    fetch_master();
    wait();
    progress_.files = files_.size();
    fetch_files();
    wait();
    return outcome_.and_then([this] { return sync_all_in(options_.folder); })
        .and_then([this] { return config::write_file(options_.folder / "master.m3u8", master_); })
        .map([this] { return progress_; });
  }

 private:
  std::string base() const { return fmt::format("/live/{}/", options_.channel); }

  void fetch(const std::string& target, EdgeClient::Check check,
             std::function<Result<>(std::string_view)> take) {
    ++fetches_;
    edges_.get(target, std::move(check), [this, take = std::move(take)](const Result<Bytes>& body) {
      --fetches_;
      if (outcome_) outcome_ = body.and_then([&](const Bytes& bytes) { return take(bytes.view()); });
    });
  }

  void wait() {
    while (!loop_.run_until([this] { return fetches_ == 0 || !outcome_; }, 1h)) {
    }
  }

  void fetch_master() {
    const auto seconds = [](WallTime time) {
      return fmt::format("{:.3f}", to_seconds(time.time_since_epoch()));
    };
    std::string target = fmt::format("{}master.m3u8?start={}&end={}&all_variants=1", base(),
                                     seconds(options_.range.start), seconds(options_.range.end));
    if (!options_.access_token.empty()) target += "&entry=" + options_.access_token;
    fetch(
        target, [](std::string_view text) { return hls::parse_master(text).map([](const auto&) {}); },
        [this](std::string_view text) { return is_replay(text) ? take_master(text) : await_end(text); });
  }

  Result<> await_end(std::string_view master) {
    if (master.find(edge::kStillSettling) != std::string_view::npos) {
      if (loop_.now() >= end_deadline_ + kRenditionsAwaitedFor)
        return fail("a rendition has not reached --end yet: run this again later");
    } else if (loop_.now() >= end_deadline_) {
      return fail("the event is still live, and has not reached --end: wait, or give an earlier --end");
    }
    ++fetches_;
    retry_ = loop_.after(kMasterRetryDelay, [this] {
      --fetches_;
      fetch_master();
    });
    return {};
  }

  timeline::TimeRange range_in(std::string_view text) const {
    const WallTime start = hls::parse_time(take_until(text, ' ')).value_or(options_.range.start);
    return {start, hls::parse_time(text).value_or(options_.range.end)};
  }

  bool take_note(std::string_view line) {
    if (take_prefix(line, edge::kOtherEvent)) {
      progress_.left_out.push_back(range_in(line));
    } else if (take_prefix(line, edge::kExpiredUntil)) {
      progress_.expired_until = hls::parse_time(line).value_or(options_.range.start);
    } else if (line == edge::kExpiredEvent) {
      progress_.safe_range = options_.range;
    } else if (take_prefix(line, edge::kSafeRange)) {
      progress_.safe_range = range_in(line);
    } else if (take_prefix(line, edge::kFirstNumbers)) {
      for (line = trim(line); !line.empty();)
        first_numbers_.push_back(parse_number<timeline::Number>(take_until(line, ' ')).value_or(0));
    } else {
      return false;
    }
    return true;
  }

  // Without the session, and without the backups on other servers.
  Result<> take_master(std::string_view text) {
    static const std::regex pathway(",PATHWAY-ID=\"[^\"]*\"");
    std::set<std::string> playlists;
    std::string variant;
    while (!text.empty()) {
      const std::string_view line = take_until(text, '\n');
      const std::string_view uri = uri_in(line);
      if (take_note(line)) continue;
      if (line.starts_with("#EXT-X-STREAM-INF:")) {
        variant = std::string(line) + '\n';
        continue;
      }
      std::string lines = std::exchange(variant, {}).append(line);
      if (uri.starts_with("s/")) {
        playlists.emplace(uri);
        lines.erase(lines.rfind(uri), uri.rfind('/') + 1);
      } else if (line.starts_with("#EXT-X-CONTENT-STEERING:") || uri.ends_with(".m3u8")) {
        continue;
      }
      master_ += std::regex_replace(lines, pathway, "") + '\n';
    }
    for (const std::string& uri : playlists) fetch_playlist(base() + uri);
    return {};
  }

  void fetch_playlist(const std::string& path) {
    // One rendition may be a moment behind another.
    const auto is_finished = [](std::string_view text) -> Result<> {
      if (text.ends_with("#EXT-X-ENDLIST\n")) return {};
      return fail("a rendition has not reached --end yet");
    };
    fetch(path, is_finished, [this, path](std::string_view text) { return take_playlist(path, text); });
  }

  Result<> measure(const std::string& file, const hls::MediaPlaylist& playlist) {
    const std::size_t track = parse_number<std::size_t>(file.substr(0, file.find('-'))).value_or(0);
    if (!progress_.expired_until && track < first_numbers_.size() &&
        playlist.media_sequence > first_numbers_[track])
      return fail("the range's beginning has just expired: run this again to save the rest");
    Duration length{};
    for (const hls::Segment& segment : playlist.segments) {
      length += segment.duration;
      progress_.media[file] += segment.gap ? 0s : segment.duration;
    }
    progress_.length = std::max(progress_.length, length);
    return {};
  }

  Result<> take_playlist(const std::string& path, std::string_view text) {
    const std::size_t folder = path.rfind('/') + 1;
    if (!hls::has_tag(text, "EXT-X-I-FRAMES-ONLY")) {
      const auto parsed = hls::parse_media(text);
      if (!parsed) return fail(parsed.error());
      if (Result<> measured = measure(path.substr(folder), *parsed); !measured) return measured;
    }

    std::string plain;
    while (!text.empty()) {
      std::string_view line = take_until(text, '\n');
      if (line.starts_with("#EXT-X-SERVER-CONTROL:")) line = "#EXT-X-PLAYLIST-TYPE:VOD";
      if (const auto name = ObjectName::parse(uri_in(line))) {
        files_.emplace(path.substr(0, folder) + name->text(), *name);
        progress_.has_keys |= name->format == timeline::Format::kKey;
      }
      plain.append(line) += '\n';
    }
    return config::write_file(options_.folder / path.substr(folder), plain);
  }

  void fetch_files() {
    while (outcome_ && !files_.empty() && fetches_ < kFilesAtOnce) {
      const auto next = files_.extract(files_.begin());
      const ObjectName name = next.mapped();
      const std::filesystem::path file = options_.folder / name.text();
      if (is_saved(file, name)) {
        count(0);
        continue;
      }
      fetch(
          next.key(), [name](std::string_view bytes) { return matches(bytes, name); },
          [this, file](std::string_view bytes) {
            count(bytes.size());
            fetch_files();
            return write_segment(file, bytes);
          });
    }
  }

  void count(std::size_t bytes) {
    ++progress_.saved;
    progress_.bytes += bytes;
    options_.on_progress(progress_);
  }

  net::Loop& loop_;
  EdgeClient& edges_;
  const SaveOptions& options_;
  const Instant end_deadline_ = loop_.now() + kEndAwaitedFor;
  Handle retry_;
  std::string master_;
  std::vector<timeline::Number> first_numbers_;  // By track, when the master was written.
  std::map<std::string, ObjectName> files_;      // Yet to be fetched, by path.
  std::size_t fetches_ = 0;
  SaveProgress progress_;
  Result<> outcome_;
};

}  // namespace

Result<SaveProgress> save(const SaveOptions& options) {
  if (std::error_code ignored; exists(options.folder / "master.m3u8", ignored))
    return fail("{} already has a master.m3u8: choose another folder", options.folder.string());
  net::Loop loop;
  return EdgeClient::open(loop, options.servers, options.authority)
      .and_then([&](const std::unique_ptr<EdgeClient>& edges) { return Saver(loop, *edges, options).run(); });
}

}  // namespace tidewave::ops
