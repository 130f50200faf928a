#include "ingest/gateway/gateway.h"

#include "base/text.h"
#include "hls/parse.h"
#include "ingest/access/restriction_orders.h"
#include "ingest/gateway/checks.h"
#include "ingest/gateway/condense.h"
#include "ingest/gateway/early_playlists.h"
#include "ingest/gateway/gzip.h"
#include "ingest/gateway/identity.h"
#include "ingest/gateway/outbox.h"
#include "ingest/gateway/read_queue.h"
#include "ingest/gateway/segment_reader.h"
#include "ingest/gateway/webdav.h"
#include "ingest/ledger/case_variants.h"
#include "ingest/ledger/notes.h"
#include "ingest/ledger/source_status.h"
#include "ingest/limits.h"
#include "ingest/parts/part_outbox.h"
#include "ingest/parts/take_parts.h"
#include "ingest/playlist/read_playlist.h"
#include "ingest/sequencer/made_master.h"
#include "timeline/names.h"

namespace tidewave::ingest {
namespace {

using http::Method;
using Reason = Refusal::Reason;

constexpr std::size_t kReadOffTheLoop = 256 << 10;  // A smaller segment takes less than waking a thread.
constexpr const char* kBufferIsFull = "too many uploads are waiting to be stored: see max_buffered";

bool is_playlist(std::string_view path) {
  const std::string extension = extension_of(path);
  return extension == ".m3u8" || extension == ".m3u";
}

bool is_mpd(std::string_view path) {
  return extension_of(path) == ".mpd";
}

bool is_upload(Method method) {
  return method == Method::kPut || method == Method::kPost;
}

bool is_gzipped(const http::Request& request) {
  return equal_ignoring_case(request.header("Content-Encoding"), "gzip");
}

bool is_sent_to_all(const http::Request& request) {
  return request.header(kSentToHeader) == "all";
}

// The last playlists received here, for ffmpeg's append_list, which reads its own back.
class Echoes {
 public:
  void keep(const Location& where, const Bytes& text) {
    if (bytes_ > kMostBytes) *this = {};
    // A copy, as the request's buffer may be far larger than its body.
    Bytes& kept = texts_[key_of(where)];
    bytes_ += text.size() + (kept.empty() ? kOverhead : 0) - kept.size();
    kept = Bytes(std::string(text.view()));
  }

  http::Response get(const Location& where) const {
    const Bytes* text = find_note(texts_, key_of(where));
    if (text == nullptr) return http::text_response(404, "this origin has received no such playlist");
    return {200, Bytes("Content-Type: application/vnd.apple.mpegurl\r\nCache-Control: no-store\r\n"), *text};
  }

 private:
  static constexpr std::size_t kMostBytes = std::size_t{64} << 20;
  static constexpr std::size_t kOverhead = 1024;

  Table<Bytes> texts_;
  std::size_t bytes_ = 0;
};

constexpr const char* kPresentTheKey = "present this channel's ingest key, as a bearer token or a password";

// All that reading a playlist needs, as that may happen on another thread.
struct PlaylistUpload {
  Location where;
  Bytes text;
  std::string host;
  std::string credential;
  ChannelSettings settings;
  std::uint64_t settings_version = 0;
};

Result<decltype(IngestRequest::what)> read_playlist(const PlaylistUpload& upload, LeftOut& left_out) {
  const Source source{upload.where, upload.host, upload.credential};
  const std::string_view text = upload.text.view();
  if (hls::is_master(text)) return read_master_playlist(text, source, left_out);
  auto playlist = read_media_playlist(text, source, upload.settings, left_out);
  if (!playlist) return playlist;
  drop_oldest(*playlist);
  playlist->settings_version = upload.settings_version;
  return playlist;
}

Result<IngestRequest> fact_for(const Command& command) {
  if (is_restriction_order(command)) return restriction_fact(command);
  const auto argument = [&](const std::string& name) {
    const auto found = command.arguments.find(name);
    return found == command.arguments.end() ? std::string() : found->second;
  };
  if (command.name == "ceiling") {
    const auto bandwidth = parse_number<std::uint64_t>(argument("bandwidth"));
    if (!timeline::is_channel_name(argument("site")) && timeline::asn_of_key(argument("site")) == 0)
      return fail("\"{}\" is no site's name", argument("site"));
    if (!bandwidth) return fail("the bandwidth must be a whole number of bit/s, or 0 to lift the ceiling");
    return IngestRequest{.what = timeline::SetCeiling{argument("site"), *bandwidth, true}};
  }
  static const std::map<std::string, Order> orders = {
      {"end", Order::kEnd}, {"take-down", Order::kTakeDown}, {"allow", Order::kAllow}};
  const auto order = orders.find(command.name);
  if (order == orders.end() && command.name != "switch")
    return fail("an origin has no command \"{}\"", command.name);
  if (!timeline::is_channel_name(argument("channel")))
    return fail("\"{}\" is no channel's name", argument("channel"));
  if (order == orders.end()) return IngestRequest{argument("channel"), Switch{argument("source")}};
  return IngestRequest{argument("channel"), order->second};
}

Result<OrderMark> mark_of(const Command& command, std::optional<UploadTime> now) {
  const std::string* text = find_note(command.arguments, "seen");
  const auto seen = parse_number<timeline::Position>(text == nullptr ? "" : *text);
  if (!seen) return fail("the order names no position of the timeline");
  if (!now) return fail("this origin has no contact with another; `tidewave status` shows why");
  return OrderMark{command.arguments.at("order"), *seen, *now + command.time_left};
}

}  // namespace

class Gateway::Parts {
 public:
  Parts(OriginIndex origin, Settings settings, Scheduler& scheduler, Publisher& publisher,
        metrics::Registry& metrics)
      : settings(std::move(settings)),
        publisher(publisher),
        scheduler(scheduler),
        monitor(scheduler, metrics),
        left_out_report(metrics),
        outbox_(scheduler, publisher, monitor, this->settings),
        part_outbox_(scheduler, publisher, this->settings, std::bind_front(&Parts::has_room_for_parts, this)),
        reads_(scheduler),
        stamp_{origin, scheduler.random()} {}

  std::size_t largest_upload(std::string_view path) const {
    return is_playlist(path) ? kLargestPlaylist : settings.max_upload.bytes;
  }

  Result<> check_case(const std::string& channel) const {
    return check_case_in(publisher.ledger(), settings.channels, channel);
  }

  // All that can be judged from a request's head.
  tl::expected<Location, http::Response> admit(const http::Request& head) {
    const auto where = Location::of_target(is_webdav(head.method) ? fmt::format("{}/file", head.path())
                                                                  : std::string(head.target));
    const auto refuse = [&](Reason reason, std::string message) {
      return tl::unexpected(monitor.refuse(where.value_or(Location{}), {reason, std::move(message)}));
    };
    const auto credential = credential_of(head);
    if (!credential && !head.header("Expect").empty()) {
      // ffmpeg opens every upload like this, and sends its password only when it is asked.
      return tl::unexpected(response_for({Reason::kUnauthorized, "present the ingest key"}));
    }
    if (!where) return refuse(Reason::kBadRequest, where.error().message);
    if (!credential || !may_publish(*credential, where->channel, settings)) {
      return refuse(Reason::kUnauthorized, kPresentTheKey);
    }
    if (head.method == Method::kPatch || head.method == Method::kOther) {
      return refuse(Reason::kBadRequest, "ingest takes PUT, POST, DELETE, and GET of a playlist");
    }
    if (const Result<> spelt = check_case(where->channel); !spelt)
      return refuse(Reason::kBadRequest, spelt.error().message);
    if (is_upload(head.method) && !is_mpd(where->path)) {
      if (const Result<> identified = check_identity(*where, is_playlist(where->path)); !identified)
        return refuse(Reason::kUnidentified, identified.error().message);
    }
    if (const auto coding = head.header("Content-Encoding");
        !coding.empty() && coding != "identity" && !is_gzipped(head)) {
      return refuse(Reason::kBadRequest, "Content-Encoding can only be gzip");
    }
    if (!head.header("Content-Range").empty())
      return refuse(Reason::kBadRequest, "Content-Range is not supported");
    const std::size_t most = largest_upload(where->path);
    const auto size = parse_number<std::size_t>(head.header("Content-Length")).value_or(head.body.size());
    if (size > most) {
      return refuse(Reason::kTooLarge, fmt::format("this upload may have at most {} bytes", most));
    }
    if (size > 0 && !has_room(where->channel, size)) return refuse(Reason::kUnavailable, kBufferIsFull);
    return *where;
  }

  void handle(const http::Request& request, const http::Responder& responder) {
    const LocalTimes times = times_of(responder, scheduler.now());
    const auto where = admit(request);
    if (!where) return responder.send(where.error());
    if (is_webdav(request.method)) return responder.send(webdav_reply(request));
    if (request.method == Method::kGet || request.method == Method::kHead)
      return answer_read(*where, credential_of(request).value_or(""), responder);
    // Origins keep their own window, and viewers get no DASH.
    if (request.method == Method::kDelete || is_mpd(where->path)) return responder.send({});

    const auto body = check_body(request, *where);
    if (!body) return responder.send(monitor.refuse(*where, body.error()));
    const Bytes& bytes = body->bytes();
    const std::size_t size = bytes.size();
    const Sender sender{.label = where->label,
                        .max_channels = static_cast<std::uint32_t>(settings.max_channels),
                        .is_unique = where->label.start && request.header("Tidewave-Run") == "unique",
                        .age = parse_number<std::uint32_t>(request.header(kAgeHeader)).value_or(0) * 1ms};
    PendingUpload upload{*where, {.channel = where->channel, .sender = sender}, {}, size, times};
    upload.digest = body->digest();
    upload.hints.is_sent_to_all = is_sent_to_all(request);
    upload.credential = credential_of(request).value_or("");
    upload.has_priority = settings.of(where->channel).priority;
    upload.is_low_latency = settings.of(where->channel).low_latency;
    if (is_playlist(where->path)) return take_playlist(std::move(upload), bytes, request, responder);
    upload.fact.stamp = next_stamp();
    if (outbox_.join(upload, responder)) return;
    upload.body = *body;
    const Outbox::Id id = outbox_.reserve(std::move(upload), responder);
    early_playlists_.came(*where);
    const auto send = [this, id, path = where->path, reader = keys_.reader_for(where->channel, bytes.view()),
                       body = *body](std::vector<Digest> parts) {
      const auto read = [=, this, parts = std::move(parts)] {
        return [=, this, file = reader.describe(path, body), size = body.bytes().size()] {
          outbox_.send(id, file, size, parts);
        };
      };
      body.bytes().size() < kReadOffTheLoop ? read()() : scheduler.offload(Scheduler::Lane::kShort, read);
    };
    if (request.watcher == nullptr && !may_have_parts(*where)) return send({});
    part_outbox_.complete(start_of_parts(*where, request), request.watcher, bytes.view(), send);
  }

  // An upload that comes with its digest is checked against that before any of it is published.
  std::unique_ptr<http::BodyWatcher> watch(const http::Request& head) {
    const auto where = Location::of_target(head.target);
    const auto has = [&](const char* name) { return !head.header(name).empty(); };
    if (!where || !may_have_parts(*where) || !is_upload(head.method) || is_gzipped(head) ||
        has("Content-Digest") || has("Repr-Digest") || has("Trailer"))
      return nullptr;
    return part_outbox_.watch(start_of_parts(*where, head));
  }

  Outbox& outbox() { return outbox_; }

  Stamp next_stamp() {
    ++stamp_.serial;
    return stamp_;
  }

  Settings settings;
  Publisher& publisher;
  Scheduler& scheduler;
  Monitor monitor;
  LeftOutReport left_out_report;

 private:
  void take_playlist(PendingUpload upload, const Bytes& text, const http::Request& request,
                     const http::Responder& responder) {
    const std::string_view after = request.header(kAfterHeader);
    const std::string& channel = upload.where.channel;
    PlaylistUpload playlist{upload.where,
                            text,
                            std::string(request.header("Host")),
                            upload.credential,
                            settings.of(channel),
                            publisher.ledger().state().stored_settings().version_of(channel)};
    // Only where no name has two contents can a playlist be decided before its files are.
    upload.is_early = !after.empty() && upload.fact.sender.is_unique;
    const auto file = upload.is_early ? Location::of_target(after) : upload.where;
    const bool waits = upload.is_early && file && !has_come(*file);
    auto take = [this, upload = std::move(upload), playlist = std::move(playlist), responder]() mutable {
      upload.fact.stamp = next_stamp();
      if (!outbox_.join(upload, responder)) read(outbox_.reserve(std::move(upload), responder), playlist);
    };
    waits ? early_playlists_.hold(*file, text.size(), responder, std::move(take)) : take();
  }

  bool has_come(const Location& file) const {
    const NameNote* name = publisher.ledger().notes().name(file.channel, file.label, file.path);
    return outbox_.has(file) || (name != nullptr && !name->files.empty());
  }

  // The key may have been withdrawn by a change that this origin has yet to hear of.
  void answer_read(const Location& where, const std::string& credential, const http::Responder& responder) {
    if (http::Response reply = read_back(where); reply.status != 200) return responder.send(std::move(reply));
    publisher.catch_up([this, where, credential, responder](const Result<>& current) {
      if (!current) return responder.send(response_for({Reason::kUnavailable, current.error().message}));
      responder.send(may_publish(credential, where.channel, settings)
                         ? read_back(where)
                         : monitor.refuse(where, {Reason::kUnauthorized, kPresentTheKey}));
    });
  }

  http::Response read_back(const Location& where) const {
    http::Response reply = echoes_.get(where);
    reply.headers =
        Bytes(fmt::format("{}{}: {}\r\n", reply.headers.view(), kLastRunHeader,
                          highest_run_number(publisher.ledger(), where.channel, where.label.source)));
    return reply;
  }

  // Parts wait for no turn, and are most of a channel's work.
  bool may_have_parts(const Location& where) const {
    return where.label.start && settings.of(where.channel).low_latency && !is_playlist(where.path) &&
           !outbox_.is_passed_over(where.channel);
  }

  PartOutbox::Start start_of_parts(const Location& where, const http::Request& head) const {
    const IngestRequest fact{
        where.channel,
        UploadedParts{where.path},
        stamp_,
        {.label = where.label, .max_channels = static_cast<std::uint32_t>(settings.max_channels)}};
    return {fact, credential_of(head).value_or(""), is_sent_to_all(head)};
  }

  // The last quarter of the buffer is for the channels with priority, if there are any. Those that an
  // overload leaves waiting would fill all of it, so they get only half.
  bool has_room(const std::string& channel, std::size_t size) const {
    const std::size_t all = settings.max_buffered.bytes;
    // Parts come to more than half only while they wait for whole segments, which must then get in.
    const std::size_t in_parts = std::min(part_outbox_.bytes(), all / 2);
    const auto fits = [&](std::size_t limit) { return outbox_.has_room(channel, size, limit, in_parts); };
    if (outbox_.is_passed_over(channel)) return outbox_.bytes() + in_parts + size <= all / 2;
    return fits(all / 4 * 3) || (fits(all) && (settings.of(channel).priority || !settings.uses_priority()));
  }

  // Parts can wait for a whole segment, so those of open uploads must never take its room. Nor may a
  // backup's, which wait for as long as their uploads last, take that of the parts on air.
  bool has_room_for_parts(const std::string& channel, bool is_standing_by) const {
    const std::size_t share = settings.max_buffered.bytes / (settings.of(channel).priority ? 2 : 4);
    return part_outbox_.bytes() < (is_standing_by ? settings.max_buffered.bytes / 8 : share) &&
           has_room(channel, 1);
  }

  tl::expected<VerifiedBody, Refusal> check_body(const http::Request& request, const Location& where) {
    const auto refuse = [](Reason reason, std::string message) {
      return tl::unexpected(Refusal{reason, std::move(message)});
    };
    Bytes bytes = request.body;
    if (is_gzipped(request)) {
      // This runs on the loop, so a segment may hold no more than a playlist.
      auto plain = gunzip(bytes.view(), std::min(largest_upload(where.path), kLargestPlaylist));
      if (!plain) return tl::unexpected(plain.error());
      if (!has_room(where.channel, plain->size())) return refuse(Reason::kUnavailable, kBufferIsFull);
      bytes = Bytes(std::move(*plain));
    }
    if (bytes.empty()) return refuse(Reason::kBadRequest, "the upload is empty");
    if (!is_playlist(where.path) && hls::is_playlist(bytes.view())) {
      return refuse(Reason::kBadRequest,
                    "this is a playlist, so its name must end with .m3u8, in the URL's path or after file=");
    }
    VerifiedBody body = VerifiedBody::at_ingest(bytes);
    // The packager's digest is of the bytes as they were sent (RFC 9530, sections 2 and 3).
    const Digest sent = is_gzipped(request) ? Digest::of(request.body.view()) : body.digest();
    if (const auto checked = check_digests(request, sent); !checked) {
      return refuse(Reason::kBadDigest, checked.error().message);
    }
    return body;
  }

  void read(Outbox::Id id, const PlaylistUpload& upload) {
    reads_.add(upload.where.channel, upload.text.size(), [this, id, upload] {
      LeftOut left_out;
      auto what = read_playlist(upload, left_out);
      return [this, id, upload, left_out, what = std::move(what)]() mutable {
        if (!what) return outbox_.dismiss(id, Refusal{Reason::kBadPlaylist, what.error().message});
        const auto* playlist = std::get_if<MediaPlaylist>(&*what);
        if (const auto identified = playlist ? check_identity(upload.where, *playlist) : Result<>();
            !identified)
          return outbox_.dismiss(id, Refusal{Reason::kUnidentified, identified.error().message});
        left_out_report.note(upload.where.channel, left_out, scheduler.now());
        // Origins hold playlists of different ages, so renditions that went on from them would be out of
        // step.
        if (upload.where.label.start) echoes_.keep(upload.where, upload.text);
        if (playlist != nullptr && playlist->segments.empty() && !playlist->ended && !playlist->is_making)
          return outbox_.dismiss(id, std::nullopt);
        const std::size_t size = playlist == nullptr ? upload.text.size() : weight_of(*playlist);
        outbox_.send(id, std::move(*what), size);
      };
    });
  }

  Outbox outbox_;
  PartOutbox part_outbox_;
  ReadQueue reads_;
  EarlyPlaylists early_playlists_{scheduler};
  Echoes echoes_;
  UploadedKeys keys_;
  Stamp stamp_;
};

Gateway::Gateway(OriginIndex origin, Settings settings, Scheduler& scheduler, Publisher& publisher,
                 metrics::Registry& metrics)
    : parts_(std::make_unique<Parts>(origin, std::move(settings), scheduler, publisher, metrics)) {}

Gateway::~Gateway() = default;

std::optional<http::Response> Gateway::screen(const http::Request& head) {
  const auto admitted = parts_->admit(head);
  return admitted ? std::nullopt : std::optional(admitted.error());
}

std::size_t Gateway::largest_body(const http::Request& head) const {
  return parts_->largest_upload(Location::of_target(head.target).value_or(Location{}).path);
}

std::unique_ptr<http::BodyWatcher> Gateway::watch_body(const http::Request& head) {
  return parts_->watch(head);
}

void Gateway::handle(const http::Request& request, http::Responder responder) {
  parts_->handle(request, responder);
}

void Gateway::command(const Command& command, Node::CommandDone done) {
  auto fact = fact_for(command);
  if (!fact) return done(fail(fact.error()));
  if (const Result<> spelt = parts_->check_case(fact->channel); !spelt) return done(fail(spelt.error()));
  if (const auto* change = std::get_if<timeline::SetCeiling>(&fact->what)) {
    const auto* ceiling = find_note(parts_->publisher.ledger().state().ceilings(), change->site);
    const std::string* error = find_note(command.arguments, "if_none");
    if (error != nullptr && (ceiling == nullptr || ceiling->by_operator == 0))
      return done(fail(Error{*error}));
  }
  if (command.arguments.contains("order")) {
    const auto mark = mark_of(command, parts_->publisher.upload_time(parts_->scheduler.now()));
    if (!mark) return done(fail(mark.error()));
    fact->order = *mark;
  }
  fact->stamp = parts_->next_stamp();
  parts_->publisher.submit(std::move(*fact), [done = std::move(done)](Result<IngestResult> verdict) {
    if (!verdict) return done(fail(verdict.error()));
    if (verdict->kind != IngestResult::Kind::kDone) return done(fail(Error{verdict->message}));
    done("done");
  });
}

void Gateway::add_problems(NodeStatus& status) const {
  parts_->monitor.follow(parts_->publisher.ledger());
  parts_->monitor.add_problems(status);
  if (is_overloaded()) {
    status.problems.push_back({Problem::Severity::kWarning,
                               "uploads are queuing: an origin is short of processor time, disk or link. "
                               "Of the channels without `priority`, those that began last are refused"});
  }
  parts_->left_out_report.add_problems(status, parts_->scheduler.now());
  const Ledger& ledger = parts_->publisher.ledger();
  std::ranges::move(missing_parts(ledger), std::back_inserter(status.problems));
  std::ranges::move(unclaimed_uploads(ledger), std::back_inserter(status.problems));
  for (const auto& [name, channel] : ledger.state().channels()) {
    const sequencer::Program* program = find_note(ledger.notes().tables().programs, name + '/');
    const timeline::Event& event = channel->newest();
    if (event.ended || program == nullptr || program->master_stale) continue;
    if (!event.master) {
      status.problems.push_back(
          {Problem::Severity::kCritical,
           fmt::format("{}: nobody can watch, as no master playlist names its renditions", name)});
    } else if (is_guessed(*event.master)) {
      status.problems.push_back({Problem::Severity::kWarning,
                                 fmt::format("{}: its playlists cannot be read, so each is offered as a "
                                             "variant, and may lack sound or picture. Send a master playlist",
                                             name)});
    }
  }
}

const Delays& Gateway::measure_delays() {
  return parts_->outbox().measure_delays();
}

bool Gateway::has_backlog() const {
  return parts_->outbox().has_backlog();
}

bool Gateway::is_overloaded() const {
  return parts_->outbox().is_overloaded();
}

void Gateway::report(std::span<const Notice> notices) {
  for (const Notice& notice : notices) parts_->monitor.report(notice);
}

void Gateway::reconfigure(Settings settings) {
  parts_->settings = std::move(settings);
}

}  // namespace tidewave::ingest
