// Reads the headers of an upload, also under METHOD=AES-128 if the packager uploads its keys.
//
// No playlist has said yet which key is the upload's, so the channel's newest ones are tried.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "media/reading.h"

namespace tidewave::ingest {

class SegmentReader {
 public:
  // Call it with every upload, as any of 16 bytes may be a key.
  media::Reading read(const std::string& channel, std::string_view upload);
  // Whether the upload may be encrypted, and none of the channel's keys opened it.
  bool is_locked(const std::string& channel, std::size_t size, const media::Reading& reading) const;

 private:
  void keep_key(const std::string& channel, std::string_view key);

  std::map<std::string, std::deque<std::string>> keys_;  // By channel, newest first.
};

}  // namespace tidewave::ingest
