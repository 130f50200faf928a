// The HTTP handler to which one start of an encoder uploads. It answers at once, and feeds the spool.
#pragma once

#include "base/http.h"
#include "push/rendition.h"

namespace tidewave::push {

class Receiver final : public http::Handler {
 public:
  // Begins a run. `secret` is a part of every path, and must be valid as a channel's name.
  Receiver(Scheduler& scheduler, Spool& spool, std::string_view source, std::string secret,
           EndsAt ends_at = EndsAt::kExit);

  // What the encoder's paths begin with, without a closing slash.
  const std::string& base_path() const { return base_path_; }
  // The encoder has exited, and its requests have been read.
  void finish(Exit exit);
  // The timestamp from which its sound and pictures are on different clocks, which only a restart cures.
  std::optional<Duration> parted_at() const { return lag_.parted_at(); }
  // What the encoder has failed to send, if no playlist of its has listed a segment.
  std::optional<std::string> lack() const;

  std::optional<http::Response> screen(const http::Request& head) override;
  std::unique_ptr<http::BodyWatcher> watch_body(const http::Request& head) override;
  void handle(const http::Request& request, http::Responder responder) override;
  // The connection of an upload that was screened has closed before its end.
  void on_cut(std::string_view target);

 private:
  class Forwarder;

  tl::expected<ingest::Location, http::Response> locate(const http::Request& head);
  http::Response refuse(int status, std::string_view reason);
  VersionPtr take_open(const std::string& path);
  http::Response take_playlist(const ingest::Location& where, const Bytes& text);
  void begin_next_run();
  void take_master(const ingest::Location& where, std::string_view text);
  void spool_master();
  void advance();
  void report_lack_after(Duration span);

  Scheduler& scheduler_;
  Spool& spool_;
  std::string secret_;
  std::string base_path_;
  EndsAt ends_at_;
  Folder folder_;
  std::multimap<std::string, VersionPtr> open_;  // By path, in order of their heads.
  media::Mender mender_;
  SoundLag lag_;
  std::map<std::string, Rendition> renditions_;  // By path.
  std::size_t next_id_ = 0;
  std::optional<File> master_;
  std::optional<Instant> master_due_;  // None: at once.
  std::string last_upload_;            // Its path.
  bool has_listed_ = false;
  Handle lack_timer_;
};

}  // namespace tidewave::push
