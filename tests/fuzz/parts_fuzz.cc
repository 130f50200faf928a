// Any upload is cut into the same parts however its bytes arrive, and those add up to it.
#include <cassert>
#include <cstdint>

#include "base/text.h"
#include "ingest/parts/cutter.h"
#include "ingest/parts/name_series.h"
#include "timeline/parts.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  if (size == 0) return 0;
  std::string_view upload(reinterpret_cast<const char*>(data), size);
  const auto at_once = ingest::PartCutter().cut(upload, true);
  assert(at_once.size() <= timeline::kMaxParts && at_once.back().part.running_digest == Digest::of(upload));

  ingest::PartCutter cutter;
  std::string joined;
  std::size_t count = 0;
  for (std::size_t come = 0; come < size;) {
    come += 1 + data[size - 1];
    for (const auto& cut : cutter.cut(upload.substr(0, come), come >= size)) {
      assert(cut.part.object == at_once.at(count).part.object);
      ++count;
      joined += cut.body.bytes().view();
    }
  }
  assert(joined == upload);

  const std::string_view previous = take_until(upload, '\n');
  const std::string_view newest = take_until(upload, '\n');
  assert(!ingest::is_of_series(previous, newest, upload) || ingest::is_of_series(previous, newest, newest));
  return 0;
}
