// The XDP program's part, run by the kernel on frames that the test makes. It is attached to no card.
#include "net/direct/ingress.h"

#include <bpf/bpf.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "net/direct/claims.h"
#include "net/direct/redundant_acks.bpf.h"
#include "net/direct/redundant_acks.h"
#include "net/io/card.h"

namespace tidewave::net::direct {
namespace {

using testing::ElementsAre;

class DirectIngress : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (!program) GTEST_SKIP() << program.error().message;
    const auto note = [this](std::uint32_t slot, std::string_view packet, Instant) {
      EXPECT_EQ(slot, 7);
      acks.push_back(tcp::parse_segment(tcp::parse_ip(packet).value().tcp).value().acknowledgement);
    };
    claims.emplace(*program, 0);
    ingress = Ingress::open(claims->make_ring().value(), note).value();
    ASSERT_TRUE(claims->claim(flow, 7));
  }

  // Says whether the kernel is kept from seeing it. The frame lacks the last `missing` bytes.
  bool arrive(tcp::Segment segment, std::size_t payload = 0, std::size_t missing = 0) const {
    segment.flags |= tcp::kAck;
    const tcp::Flow theirs{flow.remote, flow.local, flow.remote_port, flow.local_port};
    std::string frame(14 + tcp::headers_size(theirs, segment) + payload - missing, '\0');
    frame.replace(12, 2, flow.remote.is_v4() ? "\x08" : "\x86\xdd", 2);
    tcp::write_headers(theirs, segment, payload, &frame[14]);
    bpf_test_run_opts run;
    std::memset(&run, 0, sizeof run);
    run.sz = sizeof run;
    run.data_in = frame.data();
    run.data_size_in = frame.size();
    EXPECT_EQ(bpf_prog_test_run_opts(program->program("tidewave_edge"), &run), 0);
    return run.retval == XDP_DROP;
  }

  void call_redundant(const tcp::Flow& whose, const tcp::AckRange& range) const {
    const Socket table(dup(program->map("direct_redundant")));
    RedundantAcks::open(table).value().set(RedundantAcks::hash_of(whose), range);
  }

  std::vector<std::uint32_t> polled() {
    ingress->poll();
    return std::exchange(acks, {});
  }

  Result<BpfObject> program = Xdp::load();
  tcp::Flow flow{*IpAddress::parse(GetParam() + "1"), *IpAddress::parse(GetParam() + "2"), 443, 50000};
  std::optional<Claims> claims;
  std::unique_ptr<Ingress> ingress;
  std::vector<std::uint32_t> acks;
};

TEST_P(DirectIngress, TakesPacketsOnlyWhileTheConnectionIsClaimed) {
  EXPECT_TRUE(arrive({.acknowledgement = 1}, 1400));
  claims->release(7);
  EXPECT_FALSE(arrive({.acknowledgement = 2}));
  EXPECT_THAT(polled(), ElementsAre(1));
}

TEST_P(DirectIngress, GivesNoRoomToBytesThatAHeaderOnlyClaims) {
  for (int i = 0; i < 1000; ++i) arrive({}, 2000, 2000);
  arrive({.acknowledgement = 1}, 2000);
  EXPECT_THAT(polled(), ElementsAre(1));
}

TEST_P(DirectIngress, DropsTheRedundantAcknowledgementsUntilTheLoopTakesThatBack) {
  call_redundant(flow, {.sequence = 5, .from = UINT32_MAX - 1, .span = 4});
  for (const bool has_timestamps : {false, true}) {
    for (std::uint32_t ack = UINT32_MAX - 2; ack != 4; ++ack)
      EXPECT_TRUE(arrive({.sequence = 5, .acknowledgement = ack, .has_timestamps = has_timestamps}));
    EXPECT_THAT(polled(), ElementsAre(UINT32_MAX - 2, UINT32_MAX - 1, 2, 3));
  }
  call_redundant(flow, {});
  arrive({.sequence = 5, .acknowledgement = 1});
  EXPECT_THAT(polled(), ElementsAre(1));
}

TEST_P(DirectIngress, DropsNoAcknowledgementThatSaysMore) {
  call_redundant(flow, {.sequence = 5, .from = 0, .span = 100});
  arrive({.sequence = 6, .acknowledgement = 1});
  arrive({.sequence = 5, .acknowledgement = 2}, 12);
  arrive({.sequence = 5, .acknowledgement = 3, .flags = tcp::kFin});
  arrive({.sequence = 5, .acknowledgement = 4, .flags = tcp::kRst});
  arrive({.sequence = 5, .acknowledgement = 5, .sack_count = 1});
  arrive({.sequence = 5, .acknowledgement = 6, .has_timestamps = true, .sack_count = 1});
  arrive({.sequence = 5, .acknowledgement = 7});
  EXPECT_THAT(polled(), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_P(DirectIngress, DropsNoAcknowledgementForAConnectionThatHasTheSamePlaceInTheTable) {
  const auto place_of = [](const tcp::Flow& any) { return direct_place(RedundantAcks::hash_of(any)); };
  tcp::Flow other = flow;
  do {
    if (++other.remote_port == 0) ++other.local_port;
  } while (place_of(other) != place_of(flow));
  call_redundant(flow, {.sequence = 5, .from = 0, .span = 100});
  call_redundant(other, {.sequence = 5, .from = 0, .span = 100});
  arrive({.sequence = 5, .acknowledgement = 1});
  EXPECT_THAT(polled(), ElementsAre(1));
}

INSTANTIATE_TEST_SUITE_P(, DirectIngress, testing::Values("192.0.2.", "2001:db8::"));

}  // namespace
}  // namespace tidewave::net::direct
