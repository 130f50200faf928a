#include "net/http/target.h"

#include <gtest/gtest.h>

namespace tidewave::net {
namespace {

TEST(NormalizedTarget, DecodesOnlyWhatCannotChangeTheMeaning) {
  EXPECT_EQ(normalized_target("/a%2Eb%2fc?%5FHLS%5fmsn=%31%32&x=%26%2541%7e"),
            "/a.b%2fc?_HLS_msn=12&x=%26%2541~");
  for (const char* same : {"", "/a.b?c=d", "/%2F%3F%00%C3%A9", "/%%34%31", "/%41%", "/%41%4", "/%41%zz"})
    EXPECT_EQ(normalized_target(same), std::nullopt) << same;
}

}  // namespace
}  // namespace tidewave::net
