#include "push/ending.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/paths.h"

namespace tidewave::push {

void Ending::note_playlist(std::uint64_t run, const Upload& playlist, bool has_marker, EndsAt ends_at) {
  if (run != run_) {
    if (playlist.end == playlist.first) return;
    run_ = run;
    playlists_.clear();
  }
  Last& last = playlists_[playlist.file.path] = {playlist, has_marker ? Marker::kHeld : Marker::kNone};
  if (has_marker && ends_at == EndsAt::kMarker) send(last, "", true);
  silence_ = scheduler_.after(ingest::kDoubtedEndHold, [this] { pass_markers(ingest::kMayReturnTag); });
}

void Ending::note_exit(std::uint64_t run, Exit exit) {
  if (exit != Exit::kFailed)
    return pass_markers(exit == Exit::kFinished && run == run_ ? ingest::kFinishedTag : "");
  if (run != run_) return;
  // One playlist speaks for the run.
  const auto open = std::ranges::find_if(
      playlists_, [](const auto& each) { return each.second.marker != Marker::kPassed; });
  if (open != playlists_.end()) send(open->second, ingest::kMayReturnTag, false);
}

bool Ending::lacks_marker() const {
  return std::ranges::any_of(playlists_,
                             [](const auto& each) { return each.second.marker == Marker::kNone; });
}

void Ending::pass_markers(std::string_view comment) {
  for (auto& [path, last] : playlists_) {
    if (last.marker == Marker::kHeld) send(last, comment, true);
  }
}

void Ending::send(Last& last, std::string_view comment, bool with_marker) {
  std::string text(last.playlist.file.body.view());
  if (!comment.empty()) text += fmt::format("#{}\n", comment);
  if (with_marker) {
    text += "#EXT-X-ENDLIST\n";
    last.marker = Marker::kPassed;
  }
  Upload upload = last.playlist;
  upload.file.body = Bytes(std::move(text));
  send_(run_, std::move(upload));
}

}  // namespace tidewave::push
