// Reads the headers of an upload, also under METHOD=AES-128 if the packager uploads its keys.
//
// No playlist has said yet which key is the upload's, so the channel's newest ones are tried.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "ingest/request.h"

namespace tidewave::ingest {

// Immutable, so it may be used on any thread.
struct SegmentReader {
  Uploaded describe(const std::string& path, const VerifiedBody& upload) const;

  std::shared_ptr<const std::vector<std::string>> keys;  // Newest first. Null: none.
};

class UploadedKeys {
 public:
  // Call it with every upload, as any of 16 bytes may be a key.
  SegmentReader reader_for(const std::string& channel, std::string_view upload);

 private:
  void keep(const std::string& channel, std::string_view key);

  std::map<std::string, SegmentReader> readers_;  // By channel.
};

}  // namespace tidewave::ingest
