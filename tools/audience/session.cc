#include "audience/session.h"

#include <algorithm>
#include <utility>

#include "base/http.h"
#include "base/text.h"
#include "hls/parse.h"

namespace tidewave::audience {
namespace {

constexpr int kMostRedirects = 8;  // As in ffmpeg.
constexpr std::size_t kLongestPlaylist = std::size_t{4} << 20;
// A packager may add its container's overhead to BANDWIDTH.
constexpr double kBandwidthSlack = 1.2;

// The path that `uri` names from the playlist at `base`. A host in it is ignored, as the client picks the
// edge.
std::string resolve(std::string_view base, std::string_view uri) {
  if (take_prefix(uri, "http://") || take_prefix(uri, "https://")) {
    uri.remove_prefix(std::min(uri.find('/'), uri.size()));
  }
  const std::string_view folder =
      uri.starts_with('/') ? "" : base.substr(0, base.rfind('/', base.find('?')) + 1);
  std::string path;
  path.reserve(folder.size() + uri.size());
  return std::move(path.append(folder).append(uri));
}

std::string without_directives(std::string_view target) {
  std::string kept(take_until(target, '?'));
  for (char separator = '?'; !target.empty();) {
    const std::string_view parameter = take_until(target, '&');
    if (!parameter.starts_with("_HLS_")) kept.append(1, std::exchange(separator, '&')).append(parameter);
  }
  return kept;
}

bool fits(std::uint64_t bandwidth, const Rung& rung) {
  return static_cast<double>(bandwidth) <= static_cast<double>(rung.bits_per_second) * kBandwidthSlack;
}

}  // namespace

Session::Session(SharedState& shared, Link& link, std::size_t channel, std::size_t wanted, std::size_t edge,
                 Following following)
    : shared_(shared), link_(link), channel_(channel), wanted_(wanted), edge_(edge), following_(following) {}

void Session::ask_for_master(Duration now) {
  ask(now, Asked::kMaster, 0);
}

void Session::ask_for_playlist(Duration now) {
  edge_ = reloads_at_.value_or(edge_);
  playlist_target_ = playlist_path_;
  if (has_low_latency()) {
    playlist_target_ +=
        fmt::format("{}_HLS_msn={}&_HLS_part={}", playlist_path_.find('?') == std::string::npos ? '?' : '&',
                    playlist_->next(), playlist_->parts_in(playlist_->next()));
  }
  ask(now, Asked::kPlaylist, 0);
}

void Session::ask_for_segment(Duration now, std::shared_ptr<Entry> entry, std::size_t bytes_per_second) {
  entry_ = std::move(entry);
  check_ = {};
  ask(now, Asked::kSegment, bytes_per_second);
}

void Session::ask(Duration now, Asked what, std::size_t bytes_per_second) {
  asked_ = what;
  asked_at_ = progressed_ = now;
  redirects_in_a_row_ = 0;
  ++shared_.tally.at(now).requests;
  link_.get(edge_, target(), bytes_per_second);
}

void Session::send_copy(Duration now) {
  ++shared_.tally.at(now).requests;
  link_.send_copy(edge_, target());
}

std::string Session::target() const {
  if (asked_ == Asked::kMaster) return master_target_.empty() ? master_path() : master_target_;
  return asked_ == Asked::kPlaylist ? playlist_target_ : resolve(playlist_path_, entry_->uri);
}

std::string Session::master_path() const {
  const Channel& channel = shared_.plan.channels[channel_];
  return channel.master_path.empty()
             ? fmt::format("/live/{}/{}.m3u8", channel.name, wants_low_latency_ ? "low-latency" : "master")
             : channel.master_path;
}

void Session::on_head(Duration now, int status, std::string_view headers) {
  progressed_ = now;
  status_ = status;
  if (status == 200) return;
  const http::Response head{.headers = Bytes(nullptr, headers)};
  retry_after_ = std::chrono::seconds(parse_number<std::uint32_t>(head.header("Retry-After")).value_or(0));
  location_ = head.header("Location");
}

void Session::on_body(Duration now, std::string_view piece) {
  progressed_ = now;
  if (asked_ == Asked::kSegment) {
    check_.feed(piece);
  } else if (text_.size() < kLongestPlaylist) {
    text_ += piece;
  }
}

Outcome Session::on_complete(Duration now) {
  const Asked what = std::exchange(asked_, Asked::kNothing);
  const std::string text = std::move(text_);
  text_.clear();
  if (status_ == 302 || status_ == 307) return follow_redirect(now, what);
  if (status_ != 200) return judge_status(now, what);

  if (what == Asked::kSegment) {
    const Result<> taken = take_segment(now);
    if (taken) return Outcome::kFetched;
    report(&Figures::wrong_segments, now, fmt::format("{}: {}", entry_->uri, taken.error().message));
  } else {
    const Result<> taken = what == Asked::kMaster ? take_master(text) : take_playlist(now, text);
    if (taken) return what == Asked::kMaster ? Outcome::kAdmitted : Outcome::kListed;
    report(&Figures::bad_playlists, now, taken.error().message);
  }
  return Outcome::kError;
}

bool Session::times_out(Duration now) {
  if (!busy() || now < deadline()) return false;
  last_failure_ = fmt::format("no progress on a {}", asked_ == Asked::kSegment ? "segment" : "playlist");
  return true;
}

Outcome Session::follow_redirect(Duration now, Asked what) {
  const std::optional<std::size_t> edge = shared_.edge_at(location_);
  if (!edge || ++redirects_in_a_row_ > kMostRedirects) return judge_status(now, what);
  // Chromium's own player fails on a segment's redirect, so only a site that is lost may send one.
  if (what == Asked::kSegment && !shared_.is_out(edge_, {asked_at_, now})) return judge_status(now, what);

  asked_ = what;
  std::string& next = what == Asked::kMaster ? master_target_ : playlist_target_;
  if (following_ == Following::kStays) {
    next = target() + (target().find('?') == std::string::npos ? "?stay=1" : "&stay=1");
  } else {
    next = resolve({}, location_);
    if (what == Asked::kMaster) {
      ++join_redirects_;
      ++shared_.tally.at(now).redirects;
    } else if (following_ == Following::kAsksOldUrl && !reloads_at_) {
      reloads_at_ = edge_;
    }
    edge_ = *edge;
  }
  if (what == Asked::kPlaylist && following_ != Following::kAsksOldUrl)
    playlist_path_ = without_directives(next);
  progressed_ = now;
  ++shared_.tally.at(now).requests;
  link_.get(edge_, next, 0);
  return Outcome::kRedirected;
}

Outcome Session::judge_status(Duration now, Asked what) {
  last_failure_ =
      fmt::format("status {} for a {}", status_, what == Asked::kSegment ? "segment" : "playlist");
  if (what == Asked::kMaster && status_ == 503) return Outcome::kRefused;
  ++shared_.tally.at(now).errors;
  if (what == Asked::kSegment && (status_ == 404 || status_ == 410) &&
      now - entry_->published < (entry_->part ? kPartWindow : kWindow)) {
    report(&Figures::lost_segments, now,
           fmt::format("{}: {} after {} s", entry_->uri, status_, (now - entry_->published) / 1s));
  }
  return Outcome::kError;
}

Result<> Session::take_master(std::string_view text) {
  auto master = hls::parse_master(text);
  if (!master) return fail("the master playlist is unreadable: {}", master.error().message);
  if (master->variants.empty()) return fail("the master playlist is empty");

  const std::vector<Rung>& ladder = shared_.plan.ladder;
  std::ranges::stable_sort(master->variants, {}, &hls::Variant::bandwidth);
  const hls::Variant* chosen = &master->variants.front();
  for (const hls::Variant& variant : master->variants) {
    if (variant.bandwidth > chosen->bandwidth && fits(variant.bandwidth, ladder[wanted_])) chosen = &variant;
  }
  rendition_ = 0;
  while (rendition_ + 1 < ladder.size() && !fits(chosen->bandwidth, ladder[rendition_])) ++rendition_;
  catalog_ = &shared_.catalog(channel_, rendition_);
  served_by_ = edge_;
  playlist_path_ = resolve(master_path(), chosen->uri);
  pathways_.clear();
  for (const hls::Variant& variant : master->variants) {
    if (&variant == chosen || variant.bandwidth != chosen->bandwidth) continue;
    if (const auto backup = shared_.edge_at(variant.uri)) pathways_.push_back(*backup);
  }
  if (!pathways_.empty()) pathways_.push_back(edge_);
  return {};
}

Result<> Session::take_playlist(Duration now, std::string_view text) {
  const bool changed_edge = std::exchange(served_by_, edge_) != edge_;
  if (changed_edge && redirects_in_a_row_ > 0) ++shared_.tally.at(now).moves;
  if (reloads_at_ == edge_) reloads_at_.reset();
  auto playlist = catalog_->read(text, now);
  if (!playlist) return fail(playlist.error());
  if (playlist_ && playlist_ != *playlist) {
    if (const Result<> order = check_order(*playlist_, **playlist); !order) {
      report(&Figures::bad_playlists, now, order.error().message);
      if ((*playlist)->next() < playlist_->next()) return {};
    }
  }
  playlist_ = std::move(*playlist);
  return {};
}

Result<> Session::take_segment(Duration now) {
  const std::optional<Label> label = check_.finish();
  if (!label || label->rendition >= shared_.plan.ladder.size()) return fail("its bytes are damaged");
  if (Result<> accepted = catalog_->accept(*entry_, *label); !accepted) return accepted;
  Figures& figures = shared_.tally.at(now);
  ++figures.segments;
  figures.parts += entry_->part ? 1 : 0;
  figures.bytes += label->size;
  return {};
}

bool Session::move_to_backup() {
  if (pathways_.empty()) return false;
  move_to(pathways_.front());
  std::ranges::rotate(pathways_, pathways_.begin() + 1);
  return true;
}

void Session::hang_up() {
  asked_ = Asked::kNothing;
  text_.clear();
  link_.hang_up();
}

void Session::reset() {
  hang_up();
  catalog_ = nullptr;
  playlist_.reset();
  master_target_.clear();
  reloads_at_.reset();
  join_redirects_ = 0;
}

void Session::report(std::uint64_t Figures::*kind, Duration time, std::string_view detail) const {
  const Plan& plan = shared_.plan;
  shared_.tally.report(kind, time, plan.edges[edge_].name,
                       fmt::format("{}, rendition {}: {}", plan.channels[channel_].name, rendition_, detail));
}

}  // namespace tidewave::audience
