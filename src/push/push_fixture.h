// An encoder's requests go through a Receiver and a Spool to three real origins, in virtual time.
#pragma once

#include <gmock/gmock.h>

#include "push/receiver.h"
#include "support/origin_trio.h"
#include "timeline/page.h"

namespace tidewave::push {

struct MemoryBacklog final : Backlog {
  std::map<std::uint64_t, KeptUpload> load() override { return all; }
  Result<> keep(std::uint64_t serial, const KeptUpload& upload) override {
    all[serial] = upload;
    return {};
  }
  void drop(std::uint64_t serial) override { all.erase(serial); }

  std::map<std::uint64_t, KeptUpload> all;
};

class PushRig {
 public:
  explicit PushRig(std::uint64_t seed = 1) : trio(seed) {
    EXPECT_TRUE(trio.form());
    host.token = "ingest";
    make_spool();
    start_encoder();
  }

  void start_encoder() { receiver.emplace(host, *spool, "main", "secret", ends_at); }
  // As after SIGKILL.
  void restart_push() {
    receiver.reset();
    make_spool();
    start_encoder();
    spool->follow_earlier_runs();
  }

  std::string target(std::string_view path) const {
    return fmt::format("{}/{}", receiver->base_path(), path);
  }
  void begin(std::string_view path) { EXPECT_FALSE(receiver->screen({http::Method::kPut, target(path)})); }
  int complete(std::string_view path, const std::string& body) {
    contents_[Digest::of(body)] = body.substr(0, body.find(' '));
    return request({http::Method::kPut, target(path), {}, Bytes(body)});
  }
  // What follows a space in `body` is padding, which listed() leaves out.
  void put(std::string_view path, const std::string& body) {
    begin(path);
    EXPECT_EQ(complete(path, body), 200);
  }
  int request(const http::Request& request) {
    const auto sink = std::make_shared<Sink>();
    receiver->handle(request, {sink, 0});
    return sink->status;
  }

  // Each of `entries` is a URI, perhaps behind lines of tags.
  void list(int first, const std::vector<std::string>& entries, std::string_view tail = "",
            std::string_view path = "v.m3u8") {
    std::string text = fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n", first);
    for (std::string entry : entries) text += entry.insert(entry.rfind('\n') + 1, "#EXTINF:2,\n") + '\n';
    put(path, text.append(tail));
  }

  // Plain segments [from, to) of v.m3u8, in real time.
  void broadcast(int from, int to, std::string_view content = "s") {
    for (int number = from; number < to; ++number) {
      wait(2s);
      put(fmt::format("{}.ts", number), fmt::format("{}{}", content, number));
      list(number, {fmt::format("{}.ts", number)});
    }
  }

  void wait(Duration span) { trio.world.run_for(span); }
  Result<> drain() {
    receiver->finish(Exit::kFinished);
    EXPECT_TRUE(trio.world.run_until([&] { return spool->is_drained(); }, kSpoolTime + 1min));
    wait(5s);
    return spool->outcome();
  }

  // Empty if nothing was lost.
  std::string loss() {
    const Result<> outcome = drain();
    return outcome ? "" : outcome.error().message;
  }

  void cut_off(std::size_t origin) { trio.world.cut_both_ways(host, trio.host(origin)); }

  const timeline::Event& event(std::size_t origin = 0) {
    const timeline::Channel* channel = trio.origin(origin).state().channel("match");
    if (channel == nullptr) throw std::logic_error("the channel has no event");
    return channel->newest();
  }

  // A track's segments, each as "content[+init][+key]", with "|" for a discontinuity.
  std::string listed(timeline::TrackId id = 0, std::size_t origin = 0) {
    std::vector<std::string> words;
    for (const timeline::Slot& slot : slots(id, origin)) {
      if (slot.breaks) words.emplace_back("|");
      words.push_back(slot.kind == timeline::Slot::Kind::kSegment ? contents_.at(slot.object.digest)
                                                                  : "lost");
      if (!slot.decoding) continue;
      slot.decoding->for_each_object(
          [&](const timeline::Object& each) { words.back() += '+' + contents_.at(each.digest); });
    }
    return fmt::format("{}", fmt::join(words, " "));
  }

  // Those of the event's sealed pages, and then the rest.
  std::vector<timeline::Slot> slots(timeline::TrackId id, std::size_t origin) {
    std::vector<timeline::Slot> all;
    const auto add = [&](const timeline::Track& track) {
      for (timeline::Number number = track.first; number < track.next; ++number)
        all.push_back(track.at(number));
    };
    const sim::MemoryDisk::Image files = trio.host(origin).disk().synced_image();
    for (const timeline::PageRef& ref : event(origin).pages())
      add(timeline::decode_page(files.at("objects/" + ref.object.digest.hex()), ref).value().tracks.at(id));
    add(*event(origin).tracks.at(id));
    return all;
  }

  origin::Trio trio;
  sim::Host& host = trio.world.add_host("encoder");
  EndsAt ends_at = EndsAt::kExit;
  std::vector<std::string> reports;
  MemoryBacklog backlog;
  std::optional<Spool> spool;
  std::optional<Receiver> receiver;

 private:
  void make_spool() {
    spool.emplace(host, std::vector{destination(0), destination(1), destination(2)}, "match@main",
                  [this](std::string_view line) { reports.emplace_back(line); });
    spool->resume(backlog);
  }

  struct Sink : http::ReplySink {
    void reply(std::uint64_t /*ticket*/, http::Response response) override { status = response.status; }
    bool wants(std::uint64_t /*ticket*/) const override { return true; }

    int status = 0;
  };

  Destination destination(std::size_t at) {
    return {{trio.host(at).name(), origin::Trio::kIngestPort}, &host};
  }

  std::map<Digest, std::string> contents_;
};

}  // namespace tidewave::push
