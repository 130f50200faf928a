#include "origin/consensus/ledger_patch.h"

#include <zstd.h>

#include <memory>

namespace tidewave::origin {
namespace {

// Far more than one entry can add to a snapshot.
constexpr std::uint64_t kMostGrowth = std::uint64_t{256} << 20;

}  // namespace

Result<LedgerPatch> LedgerPatch::between(const ingest::Ledger& before, const ingest::Ledger& after) {
  const std::string base = before.snapshot();
  const std::string next = after.snapshot();
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  // Each match lies a whole snapshot back.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, ZSTD_cParam_getBounds(ZSTD_c_windowLog).upperBound);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  std::string delta(ZSTD_compressBound(next.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), delta.data(), delta.size(), next.data(), next.size());
  if (ZSTD_isError(size) != 0) return fail("no patch can be made: {}", ZSTD_getErrorName(size));
  return LedgerPatch{before.state().chain(), after.state().chain(), delta.substr(0, size)};
}

Result<LedgerPatch::Patched> LedgerPatch::apply_to(const ingest::Ledger& before,
                                                   std::string_view base) const {
  if (previous != before.state().chain()) return fail("the patch belongs to a fork of this timeline");
  const std::uint64_t size = ZSTD_getFrameContentSize(delta.data(), delta.size());
  if (size > base.size() + kMostGrowth) return fail("the patch has no sensible size");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  std::string next(size, '\0');
  const std::size_t made = ZSTD_decompressDCtx(context.get(), next.data(), size, delta.data(), delta.size());
  if (ZSTD_isError(made) != 0) return fail("the patch cannot be read: {}", ZSTD_getErrorName(made));
  // A snapshot carries its own checksum.
  auto after = ingest::Ledger::from_snapshot(next);
  if (!after) return fail(after.error());
  if (after->state().position() != before.state().position() + 1 || after->state().chain() != chain)
    return fail("the patch does not lead to the next position");
  return Patched{std::move(*after), Bytes(std::move(next))};
}

}  // namespace tidewave::origin
