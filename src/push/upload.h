// What push owes the origins.
#pragma once

#include "base/tags.h"
#include "push/streamed_upload.h"

namespace tidewave::push {

struct File {
  std::string path;  // Below the run's URL, as it stands in a request.
  Bytes body;

  TIDEWAVE_TAGS(File, (1, path), (2, body));
};

struct Upload {
  enum class Kind : std::uint8_t { kSegment = 0, kMediaPlaylist = 1, kMaster = 2 };

  Kind kind = Kind::kSegment;
  File file;
  std::vector<File> needs;  // Init segments and keys. An origin that may lack them gets them first.
  std::shared_ptr<StreamedUpload> streamed;  // Optional. It has had all of the file.
  // The media sequence numbers that a playlist lists, without `end`. `first` is also a segment's own.
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  bool has_no_length = false;         // A segment without which viewers lack nothing.
  Duration waited{};                  // Before it was spooled. This counts in its age.
  Duration length = Duration::max();  // Of the segments that a playlist adds, if that is known.
};

}  // namespace tidewave::push
