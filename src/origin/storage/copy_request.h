// How one origin asks another to store objects. The path lists their checksums, each with the number of its
// bytes in the body. With no bytes, the request only asks whether a synced copy is there, and renews that.
#pragma once

#include <span>
#include <vector>

#include "base/digest.h"
#include "base/ports.h"

namespace tidewave::origin {

struct ObjectCopy {
  Digest digest;
  Bytes bytes;               // Unchecked.
  bool lists_parts = false;  // The bytes are the checksums of stored objects that make it up.
};

// The body of a 200 has one of these for each object. Any other status is about all of them.
inline constexpr char kCopyStored = '+';
inline constexpr char kCopyNeedsBytes = '?';

constexpr Disk::Lane lane_of_upload(bool has_priority) {
  return has_priority ? Disk::Lane::kPriority : Disk::Lane::kPublish;
}

// What all objects of a request have in common.
struct CopyTerms {
  bool has_priority = false;
  bool is_expected =
      false;  // The peer should be getting them from their encoders, and waits a little for that.
};

Call copy_request(std::span<const ObjectCopy> copies, CopyTerms terms);
CopyTerms terms_of_copies(const http::Request& request);
Result<std::vector<ObjectCopy>> read_copy_request(const http::Request& request);

}  // namespace tidewave::origin
