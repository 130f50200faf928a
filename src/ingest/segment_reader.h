// Gives an upload its media signature, also under METHOD=AES-128 if the packager uploads its keys.
//
// No playlist has said yet which key is the upload's, so the channel's newest ones are tried.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <string_view>

namespace tidewave::ingest {

class SegmentReader {
 public:
  struct Reading {
    std::uint32_t signature = 0;  // As hls::media_signature().
    bool is_locked = false;       // It may be encrypted, and none of the channel's keys makes MPEG-TS of it.
  };

  // Call it with every upload, as any of 16 bytes may be a key.
  Reading read(const std::string& channel, std::string_view upload);

 private:
  void keep_key(const std::string& channel, std::string_view key);

  std::map<std::string, std::deque<std::string>> keys_;  // By channel, newest first.
};

}  // namespace tidewave::ingest
