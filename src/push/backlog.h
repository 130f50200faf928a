// Where uploads that no origin has accepted yet outlive a push that is killed.
#pragma once

#include <map>

#include "push/upload.h"

namespace tidewave::push {

struct KeptUpload {
  std::uint64_t run = 0;
  bool is_numbered = false;  // Otherwise `run` is only an id.
  std::string playlist;
  WallTime added;
  // As in Upload.
  Upload::Kind kind = Upload::Kind::kSegment;
  File file;
  std::vector<File> needs;
  std::uint64_t first = 0;
  std::uint64_t end = 0;

  TIDEWAVE_TAGS(KeptUpload, (1, run), (2, is_numbered), (3, playlist), (4, added), (5, kind), (6, file),
                (7, needs), (8, first), (9, end));
};

class Backlog {
 public:
  virtual ~Backlog() = default;

  virtual std::map<std::uint64_t, KeptUpload> load() = 0;
  // Replaces any with that serial number.
  virtual Result<> keep(std::uint64_t serial, const KeptUpload& upload) = 0;
  virtual void drop(std::uint64_t serial) = 0;
};

}  // namespace tidewave::push
