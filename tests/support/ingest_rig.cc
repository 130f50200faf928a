#include "support/ingest_rig.h"

namespace tidewave::ingest {

void LocalPublisher::store(std::string_view /*channel*/, VerifiedBody body, const CopyHints& /*hints*/,
                           std::function<void(Result<std::uint8_t>)> done) {
  world_.schedule(store_time, [this, body = std::move(body), done = std::move(done)] {
    if (down) return done(fail("only one origin answers"));
    contents[body.digest()] = body.bytes().view();
    stored_[body.digest()] = world_.elapsed();
    done(0b11);
  });
}

void LocalPublisher::submit(IngestRequest fact, std::function<void(Result<IngestResult>)> done) {
  const Duration outage = clock() + lost_ - world_.elapsed();
  world_.schedule(outage + 1ms, [this, encoded = codec::encode(fact), done = std::move(done)] {
    if (down) return done(fail("only one origin answers"));
    facts.push_back(codec::decode<IngestRequest>(encoded).value());
    const IngestResult first = commit({&facts.back(), 1}).front();
    const IngestResult second = decides_twice ? commit({&facts.back(), 1}).front() : first;
    const auto& what = facts.back().what;
    done(std::holds_alternative<Order>(what) || std::holds_alternative<Switch>(what) ? first : second);
  });
}

std::optional<UploadTime> LocalPublisher::upload_time(Instant instant) const {
  return world_.elapsed() - (host_.now() - instant);
}

std::vector<IngestResult> LocalPublisher::commit(std::span<const IngestRequest> batch) {
  Decision decision = decide(ledger_, batch, clock(), host_.wall_time(),
                             ledger_.clocks().moved_on(clock(), world_.elapsed()));
  if (decision.record) apply(*decision.record);
  for (const Notice& notice : decision.notices) {
    if (notice.kind == Notice::Kind::kFailed && !may_fail) throw std::logic_error(notice.detail);
    notices.push_back(notice.kind);
  }
  for (const IngestResult& verdict : decision.verdicts) {
    if (verdict.kind == IngestResult::Kind::kFailed) failures.push_back(verdict.message);
  }
  if (!decision.record) watch_deadline();
  return decision.verdicts;
}

void LocalPublisher::apply(const Record& record) {
  last_record_size = record.entry.size() + record.notes.size();
  largest_record = std::max(largest_record, last_record_size);
  most_changes = std::max(most_changes, timeline::decode_entry(record.entry).value().changes.size());
  if (const auto applied = ledger_.apply(record); !applied) throw std::logic_error(applied.error().message);
  watch_deadline();
  if (world_.elapsed() >= swept_ + 15s) sweep();
}

void LocalPublisher::stand_still(Duration span) {
  ++turn_;
  outages_.emplace_back(clock(), span);
  lost_ += span;
  world_.run_for(span);
  commit({});
}

StreamClock LocalPublisher::clock() const {
  return std::max(world_.elapsed() - lost_, outages_.empty() ? 0s : outages_.back().first);
}

Duration LocalPublisher::real_time(StreamClock clock) const {
  Duration time = clock;
  for (const auto& [stopped, span] : outages_) time += stopped <= clock ? span : 0s;
  return time;
}

void LocalPublisher::sweep() {
  swept_ = world_.elapsed();
  std::map<Digest, Duration> kept;
  ledger_.for_each_object([&](const timeline::Object& object) {
    kept.insert(stored_.extract(object.digest));
    if (!kept.contains(object.digest) && contents.contains(object.digest))
      throw std::logic_error("an object is in use after it was deleted: " + contents.at(object.digest));
  });
  std::erase_if(stored_, [&](const auto& each) { return each.second + 15s < swept_; });
  stored_.merge(kept);
}

void LocalPublisher::watch_deadline() {
  const auto deadline = ledger_.next_deadline();
  if (!deadline) return;
  if (*deadline <= clock()) throw std::logic_error("the deadline did not move on");
  world_.schedule(*deadline - clock(), [this, turn = ++turn_] {
    if (turn == turn_) commit({});
  });
}

Rig::Rig(std::uint64_t seed) : world(seed) {
  for (OriginIndex origin = 0; origin < kOrigins; ++origin) restart_origin(origin);
}

void Rig::restart_origin(OriginIndex origin) {
  gateways[origin] = std::make_unique<Gateway>(origin, settings, host, publisher, metrics);
}

void Rig::reconfigure() {
  for (const auto& gateway : gateways) gateway->reconfigure(settings);
}

std::shared_ptr<Rig::Reply> Rig::send(http::Method method, std::string_view target, std::string body,
                                      OriginIndex origin, std::vector<http::Header> headers) {
  const std::string bearer = fmt::format("Bearer {}", kToken);
  headers.insert(headers.end(), {{"Authorization", bearer}, {"Host", "origin.test:8000"}});
  auto reply = next_connection ? std::move(next_connection) : std::make_shared<Reply>();
  reply->age = std::exchange(next_age, {});
  gateways[origin]->handle({method, target, headers, Bytes(std::move(body)), nullptr, client}, {reply, 0});
  return reply;
}

std::shared_ptr<Rig::Reply> Rig::start_put(std::string_view path, std::string body, OriginIndex origin,
                                           std::string_view label) {
  std::string sent_label = label.empty() ? fmt::format("@main.{}", start_number) : std::string(label);
  std::string sent_path(path);
  if (rewrite_put) rewrite_put(sent_label, sent_path, body);
  return send(http::Method::kPut, fmt::format("/ingest/{}{}/{}", channel, sent_label, sent_path),
              std::move(body), origin);
}

http::Response Rig::await(const std::shared_ptr<Reply>& reply) {
  world.run_until([&] { return reply->response.status != 0; }, 1min);
  return reply->response;
}

int Rig::put(std::string_view path, std::string body, OriginIndex origin, std::string_view label) {
  return await(start_put(path, std::move(body), origin, label)).status;
}

Result<std::string> Rig::command(const Command& command) {
  std::optional<Result<std::string>> outcome;
  gateways[0]->command(command, [&](Result<std::string> result) { outcome = std::move(result); });
  world.run_until([&] { return outcome.has_value(); }, 1min);
  return outcome.value_or(fail("no answer"));
}

const timeline::Event& Rig::event() const {
  if (!has_event()) throw std::logic_error("the channel has no event");
  return state().channel(channel)->newest();
}

std::string Rig::listed(const timeline::Event& from, timeline::TrackId track) const {
  std::vector<std::string> words;
  const timeline::Track& slots = *from.tracks.at(track);
  for (Number number = slots.first; number < slots.next; ++number) {
    if (from.breaks_before(track, number)) words.emplace_back("|");
    const timeline::Slot& slot = slots.at(number);
    words.push_back(slot.kind == timeline::Slot::Kind::kGap ? "gap"
                                                            : publisher.contents.at(slot.object.digest));
  }
  return fmt::format("{}", fmt::join(words, " "));
}

std::string Rig::media_playlist(timeline::TrackId track) const {
  return manifest::write_media_playlist(event(), {track});
}

std::string Rig::master_playlist() const {
  return has_event() && event().master ? manifest::write_master_playlist(*event().master, {{{}}}) : "";
}

std::string Encoder::segment_path(int number) const {
  return has_fixed_url() ? fmt::format("{}{}_{}.ts", name, clock_reading(began), number)
                         : fmt::format("{}{}.ts", name, number);
}

std::string Encoder::playlist(int last, std::string_view tail) const {
  const PackagerPlaylist playlist{
      .first = std::max(first, last + 1 - window),
      .next = last + 1,
      .target = seconds,
      .duration = std::to_string(seconds),
      .head = head,
      .file = [this](int number) { return segment_path(number); },
      .tags =
          [this](int number) {
            return (tags.contains(number) ? tags.at(number) + "\n" : "") +
                   (has_fixed_url() ? date_tag(began + (number - first) * std::chrono::seconds(seconds))
                                    : "");
          }};
  return playlist.text().append(tail);
}

int Encoder::upload(int number) const {
  return rig->put(segment_path(number), body(number), origin, label);
}

int Encoder::push(int number) const {
  upload(number);
  return list(number);
}

std::shared_ptr<Rig::Reply> Encoder::start_push(int number) const {
  rig->start_put(segment_path(number), body(number), origin, label);
  return rig->start_put(path(), playlist(number), origin, label);
}

Encoder Encoder::at(OriginIndex other) const {
  Encoder copy = *this;
  copy.origin = other;
  return copy;
}

Encoder Encoder::as(std::string other) const {
  Encoder copy = *this;
  copy.label = std::move(other);
  return copy;
}

Encoder Encoder::holding(std::string other) const {
  Encoder copy = *this;
  copy.content = std::move(other);
  return copy;
}

Encoder Encoder::restarted(std::string other) const {
  Encoder copy = holding(std::move(other));
  copy.began = rig->world.elapsed();
  const std::string source = label.empty() ? "@main" : label.substr(0, label.find('.'));
  if (!has_fixed_url()) copy.label = fmt::format("{}.{}", source, clock_reading(copy.began));
  return copy;
}

bool broadcast(const std::vector<Encoder>& encoders, int from, int to) {
  bool published = true;
  for (int number = from; number < to; ++number) {
    encoders.front().rig->wait(std::chrono::seconds(encoders.front().seconds));
    for (const Encoder& encoder : encoders) published &= encoder.push(number) == 200;
  }
  return published;
}

}  // namespace tidewave::ingest
