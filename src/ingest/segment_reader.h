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
  // As hls::media_signature(). Call it with every upload, as any of 16 bytes may be a key.
  std::uint32_t signature_of(const std::string& channel, std::string_view upload);

 private:
  void keep_key(const std::string& channel, std::string_view key);

  std::map<std::string, std::deque<std::string>> keys_;  // By channel, newest first.
};

}  // namespace tidewave::ingest
