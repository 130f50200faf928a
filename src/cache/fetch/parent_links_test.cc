#include "cache/fetch/parent_links.h"

#include <gtest/gtest.h>

namespace tidewave::cache {
namespace {

// One shield takes 600 ms over a reply of this size, while another's empty reply takes no time.
bool is_outrun_by_an_empty_reply(std::size_t bytes) {
  const Address slow{"slow", 80};
  const Address quick{"quick", 80};
  ParentLinks links;
  links.reconfigure({.shields = std::vector<Member>(8)}, "");
  const Instant now = Instant() + 1h;
  for (const Address& shield : {slow, quick}) links.transferred(shield, 1ms, now - 1s);
  links.note_transfer(quick, 0, 1ms, now - 100ms);
  links.note_transfer(slow, bytes, 600ms, now);
  return links.is_outlier(slow, now);
}

TEST(ParentLinks, AnEmptyReplyThatIsOvertakenShowsAnOutlierAndAFullOneDoesNot) {
  EXPECT_TRUE(is_outrun_by_an_empty_reply(0));
  EXPECT_FALSE(is_outrun_by_an_empty_reply(20'000));
}

}  // namespace
}  // namespace tidewave::cache
