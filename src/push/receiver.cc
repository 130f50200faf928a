#include "push/receiver.h"

#include <algorithm>

#include "base/digest.h"
#include "hls/variables.h"
#include "ingest/gateway/webdav.h"
#include "ingest/limits.h"
#include "media/chunks.h"

namespace tidewave::push {
namespace {

constexpr Duration kFirstReportOfLack = 15s;
constexpr Duration kRarestReportOfLack = 1h;
using http::Method;

constexpr std::size_t kMostPlaylists = 256;  // Origins take fewer.
// ffmpeg sends its master once. An outage or a take-down must not cost the run that.
constexpr Duration kMasterPeriod = 10s;

bool is_upload(const http::Request& request) {
  return request.method == Method::kPut || request.method == Method::kPost;
}

bool is_playlist(std::string_view path) {
  const std::string extension = ingest::extension_of(path);
  return extension == ".m3u8" || extension == ".m3u";
}

}  // namespace

// Passes a segment on while it arrives. It begins with the first whole CMAF chunk, by when the playlist that
// lists the segment before has come.
class Receiver::Forwarder final : public http::BodyWatcher {
 public:
  Forwarder(Receiver& receiver, const VersionPtr& version) : receiver_(receiver), version_(version) {}

  void on_body(std::string_view so_far) override {
    const VersionPtr version = version_.lock();
    has_chunk_ = has_chunk_ || chunks_.next_end(so_far);
    if (!has_chunk_ || !version || !version->is_open()) return;
    for (auto& [path, rendition] : receiver_.renditions_) {
      if (!version->streamed) version->streamed = rendition.stream(version->path);
    }
    if (version->streamed) version->streamed->send(so_far, false);
  }

  bool is_of(const VersionPtr& version) const { return version_.lock() == version; }

 private:
  Receiver& receiver_;
  std::weak_ptr<Version> version_;
  media::ChunkScanner chunks_;
  bool has_chunk_ = false;
};

Receiver::Receiver(Scheduler& scheduler, Spool& spool, std::string_view source, std::string secret,
                   EndsAt ends_at)
    : scheduler_(scheduler),
      spool_(spool),
      secret_(std::move(secret)),
      base_path_(fmt::format("{}{}@{}.{}", ingest::kPathPrefix, secret_, source, spool.begin_run())),
      ends_at_(ends_at) {
  report_lack_after(kFirstReportOfLack);
}

std::optional<std::string> Receiver::lack() const {
  if (has_listed_) return std::nullopt;
  if (last_upload_.empty()) return "the encoder has uploaded nothing";
  return fmt::format("the encoder has uploaded {}, but no HLS media playlist that lists a segment{}",
                     escaped(last_upload_),
                     last_upload_.ends_with(".mpd") ? " (ffmpeg's dash muxer needs -hls_playlist 1)" : "");
}

void Receiver::report_lack_after(Duration span) {
  lack_timer_ = scheduler_.after(span, [this, span] {
    const std::optional<std::string> why = lack();
    if (!why) return;
    spool_.report_rarely("lack", fmt::format("Nothing is published: {}.", *why));
    report_lack_after(std::min(2 * span, kRarestReportOfLack));
  });
}

void Receiver::finish(Exit exit) {
  for (auto& [path, rendition] : renditions_) rendition.finish();
  spool_.note_exit(exit);
}

http::Response Receiver::refuse(int status, std::string_view reason) {
  spool_.report_rarely("encoder", fmt::format("A request to the local URL was refused: {}", reason));
  return http::text_response(status, reason);
}

tl::expected<ingest::Location, http::Response> Receiver::locate(const http::Request& head) {
  auto where = ingest::Location::of_target(
      ingest::is_webdav(head.method) ? fmt::format("{}/file", head.path()) : std::string(head.target));
  if (!where) return tl::unexpected(refuse(400, where.error().message));
  if (Digest::of(where->channel) != Digest::of(secret_))
    return tl::unexpected(refuse(403, "its path does not begin with {url}"));
  const std::string_view coding = head.header("Content-Encoding");
  if (head.method == Method::kPatch || head.method == Method::kOther ||
      (!coding.empty() && coding != "identity") || !head.header("Content-Range").empty())
    return tl::unexpected(refuse(400, "upload whole files with PUT or POST, and no Content-Encoding"));
  return std::move(*where);
}

std::optional<http::Response> Receiver::screen(const http::Request& head) {
  const auto where = locate(head);
  if (!where) return where.error();
  if (is_upload(head) && !is_playlist(where->path)) {
    open_.emplace(where->path, folder_.open(where->path));
    advance();
  }
  return std::nullopt;
}

std::unique_ptr<http::BodyWatcher> Receiver::watch_body(const http::Request& head) {
  const auto where = ingest::Location::of_target(head.target);
  if (!where || !is_upload(head) || open_.count(where->path) != 1) return nullptr;
  return std::make_unique<Forwarder>(*this, open_.find(where->path)->second);
}

void Receiver::on_cut(std::string_view target) {
  const auto where = ingest::Location::of_target(target);
  const VersionPtr version = where ? take_open(where->path) : nullptr;
  if (!version) return;
  version->is_cut = true;
  version->streamed.reset();
  advance();
}

void Receiver::handle(const http::Request& request, http::Responder responder) {
  const auto where = locate(request);
  if (!where) return responder.send(where.error());
  if (ingest::is_webdav(request.method)) return responder.send(ingest::webdav_reply(request));
  // A DELETE changes nothing, as it may be read after a later upload of that name.
  if (request.method == Method::kDelete) return responder.send({});
  if (!is_upload(request)) return responder.send(http::text_response(404, "nothing can be read back"));
  if (!last_upload_.ends_with(".mpd")) last_upload_ = where->path;
  if (is_playlist(where->path)) {
    const http::Response reply = take_playlist(*where, request.body);
    if (reply.status != 200) spool_.note_loss(Loss::kPlaylist, escaped(where->path));
    return responder.send(reply);
  }
  // One with no body was not screened.
  const VersionPtr version = take_open(where->path);
  if (version && version->streamed) {
    // A second upload to its name may have ended first.
    const bool is_same =
        request.watcher != nullptr && static_cast<Forwarder*>(request.watcher)->is_of(version);
    is_same ? version->streamed->send(request.body.view(), true) : version->streamed.reset();
  }
  folder_.complete(version ? version : folder_.open(where->path), request.body);
  responder.send({});
  advance();
}

VersionPtr Receiver::take_open(const std::string& path) {
  const auto oldest = open_.lower_bound(path);
  return oldest == open_.end() || oldest->first != path ? nullptr : open_.extract(oldest).mapped();
}

void Receiver::advance() {
  for (auto& [path, rendition] : renditions_) rendition.advance();
}

http::Response Receiver::take_playlist(const ingest::Location& where, const Bytes& text) {
  if (text.size() > ingest::kLargestPlaylist)
    return refuse(413, fmt::format("a playlist may have {} MiB", ingest::kLargestPlaylist >> 20));
  if (hls::is_master(text.view())) {
    take_master(where, text.view());
    return {};
  }
  Playlist playlist{Bytes(hls::expand_variables(text.view(), ingest::kLargestPlaylist).value_or(""))};
  auto parsed = hls::parse_media(playlist.text.view(), hls::BadDuration::kIsZero);
  if (parsed) playlist.parsed = std::move(*parsed);
  has_listed_ |= !playlist.parsed.segments.empty();

  if (const auto known = renditions_.find(where.path); known != renditions_.end()) {
    Rendition& last = known->second;
    last.correct_sequence(playlist.parsed);
    // A command may start its encoder again by itself, or one of several.
    const bool is_restart = last.is_between_runs() ? !last.goes_on(playlist) : last.begins_again(playlist);
    if (is_restart && parsed) {
      last.finish();
      if (!last.is_between_runs()) begin_next_run();
      renditions_.erase(known);
    }
  } else if (renditions_.size() == kMostPlaylists && std::erase_if(renditions_, [](const auto& each) {
                                                       return each.second.is_between_runs();
                                                     }) == 0) {
    return refuse(403, fmt::format("a run may have {} playlists", kMostPlaylists));
  }
  spool_master();
  const auto [at, is_new] = renditions_.try_emplace(where.path, scheduler_, folder_, spool_, mender_, lag_,
                                                    where, next_id_, ends_at_);
  if (is_new) ++next_id_;
  if (parsed) {
    at->second.add(std::move(playlist));
    advance();  // Pictures may have waited for this sound.
  } else {
    // The origins say what is wrong with it, also in `tidewave status`, or leave it out.
    const std::string path = escaped(where.path);
    spool_.add(path, {Upload::Kind::kMediaPlaylist, {path, text}});
  }
  return {};
}

void Receiver::begin_next_run() {
  for (auto& [path, rendition] : renditions_) rendition.leave_run();
  // The next start may have the same timestamps.
  mender_ = {};
  lag_ = {};
  spool_.begin_run();
  master_due_ = {};
}

void Receiver::take_master(const ingest::Location& where, std::string_view text) {
  // The local URL means nothing to an origin, so URIs that have it become relative.
  std::string relative;
  for (std::size_t at = 0; (at = text.find(base_path_ + '/')) != std::string_view::npos;) {
    relative += text.substr(0, text.find_last_of("\"\n", at) + 1);
    for (auto depth = std::ranges::count(where.path, '/'); depth > 0; --depth) relative += "../";
    text.remove_prefix(at + base_path_.size() + 1);
  }
  relative += text;
  if (!master_ || master_->body.view() != relative) master_due_ = {};
  master_ = {escaped(where.path), Bytes(std::move(relative))};
  spool_master();
}

void Receiver::spool_master() {
  if (!master_ || scheduler_.now() < master_due_) return;
  master_due_ = scheduler_.now() + kMasterPeriod;
  spool_.add(master_->path, {Upload::Kind::kMaster, *master_});
}

}  // namespace tidewave::push
