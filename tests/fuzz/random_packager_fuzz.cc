// Erratic packagers, with the input for their choices.
#include <cstdint>
#include <stdexcept>

#include "packager/erratic.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave::packager;
  std::size_t at = 0;
  const Choose choose = [&](std::size_t below) {
    return at < size ? std::optional(data[at++] % below) : std::nullopt;
  };
  const Findings findings = erratic_findings(static_cast<Numbers>(choose(3).value_or(0)), choose);
  if (!findings.examples.empty()) throw std::logic_error(findings.text());
  return 0;
}
