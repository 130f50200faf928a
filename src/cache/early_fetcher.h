// A relay's fetches of announced segments (replication/announcement.h), for the tracks whose last segments
// its cell has wanted. Reads no clock. Belongs to one loop.
#pragma once

#include <map>
#include <set>

#include "cache/fetch/filler.h"
#include "cache/replication/announcement.h"

namespace tidewave::cache {

class EarlyFetcher {
 public:
  // `has_news` is called when the origins can be told of a further segment.
  EarlyFetcher(Filler& filler, std::function<void()> has_news)
      : filler_(filler), has_news_(std::move(has_news)) {}

  // A viewer, the watch list or another edge has asked for it.
  void note_wanted(const ObjectRef& ref);
  void hear(const Announced& heard, const timeline::State& state);
  // For a word that is left unheeded: no serial up to the next one is vouched for.
  void skip(const Announced& heard);
  Foresight foresight();

 private:
  struct Series {
    Serials heard;             // Since the last that was skipped or could not be fetched.
    std::set<Serial> missing;  // Of those.
    Serials fetched() const { return {heard.first, missing.empty() ? heard.end : *missing.begin()}; }
  };
  struct Wanted {
    timeline::EventId event = 0;
    std::map<timeline::TrackId, timeline::Number> newest;
  };

  bool is_wanted(const Announcement& segment) const;
  void on_fetched(Series& series, Serial serial, bool has_come);

  Filler& filler_;
  std::function<void()> has_news_;
  std::array<Series, kAnnouncers> series_;
  std::map<std::string, Wanted> wanted_;  // By channel.
};

}  // namespace tidewave::cache
