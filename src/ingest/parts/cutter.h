// Cuts one upload into parts, at the end of each CMAF chunk.
//
// The cuts depend only on the bytes, and not on how they arrive. So every origin makes the same parts of a
// segment, and one that gets it whole can go on where another has died.
#pragma once

#include <memory>
#include <vector>

#include "ingest/request.h"
#include "media/chunks.h"

struct evp_md_ctx_st;  // NOLINT(readability-identifier-naming): OpenSSL's.

namespace tidewave::ingest {

class PartCutter {
 public:
  struct Cut {
    VerifiedBody body;
    UploadedPart part;
  };

  PartCutter();

  // `so_far` is all of the upload that has come. Gives the parts that are new. Once it is complete, whatever
  // follows the last cut is a part too.
  std::vector<Cut> cut(std::string_view so_far, bool is_complete);

 private:
  Cut cut_at(std::string_view so_far, std::size_t end);

  media::ChunkScanner chunks_;
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> running_digest_;
  std::size_t last_cut_ = 0;
  std::size_t count_ = 0;
};

}  // namespace tidewave::ingest
