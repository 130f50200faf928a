#include "ingest/parts/cutter.h"

#include <openssl/evp.h>

#include "timeline/parts.h"

namespace tidewave::ingest {

PartCutter::PartCutter() : running_digest_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  EVP_DigestInit_ex(running_digest_.get(), EVP_sha256(), nullptr);
}

std::vector<PartCutter::Cut> PartCutter::cut(std::string_view so_far, bool is_complete) {
  std::vector<Cut> cuts;
  while (count_ + 1 < timeline::kMaxParts) {
    const std::optional<std::size_t> end = chunks_.next_end(so_far);
    if (!end) break;
    cuts.push_back(cut_at(so_far, *end));
  }
  if (is_complete && last_cut_ < so_far.size()) cuts.push_back(cut_at(so_far, so_far.size()));
  return cuts;
}

PartCutter::Cut PartCutter::cut_at(std::string_view so_far, std::size_t end) {
  const std::string_view bytes = so_far.substr(last_cut_, end - last_cut_);
  last_cut_ = end;
  ++count_;
  Cut cut{VerifiedBody::at_ingest(Bytes(std::string(bytes)))};
  cut.part = {.object = {cut.body.digest(), static_cast<std::uint32_t>(bytes.size()), timeline::Format::kMp4},
              .samples = media::read(bytes).samples,
              .independent = media::begins_with_sync_samples(bytes)};
  EVP_DigestUpdate(running_digest_.get(), bytes.data(), bytes.size());
  const decltype(running_digest_) copy(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_MD_CTX_copy_ex(copy.get(), running_digest_.get());
  EVP_DigestFinal_ex(copy.get(), cut.part.running_digest.bytes.data(), nullptr);
  return cut;
}

}  // namespace tidewave::ingest
