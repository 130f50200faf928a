#include "origin/storage/archiver.h"

#include "ingest/gateway/publisher.h"
#include "timeline/release.h"

namespace tidewave::origin {
namespace {

const metrics::CounterDef kPagesSealed{
    "tidewave_origin_pages_sealed_total",
    "Pages of the archive that this origin has sealed as leader: about one a minute for each channel."};

constexpr Duration kArchiverTick = 250ms;
constexpr std::size_t kChannelsPerTick = 16;
constexpr std::size_t kPagesAtOnce = 16;

}  // namespace

Archiver::Archiver(const Context& context)
    : context_(context), sealed_(context.registry.counter(kPagesSealed)) {
  tick();
}

void Archiver::tick() {
  tick_ = context_.scheduler.after(kArchiverTick, [this] { tick(); });
  const timeline::State state = context_.ledger.state();
  auto channel = state.channels().upper_bound(last_channel_);
  for (std::size_t turn = 0; turn < std::min(kChannelsPerTick, state.channels().size()); ++turn, ++channel) {
    if (channel == state.channels().end()) channel = state.channels().begin();
    last_channel_ = channel->first;
    seal_next(last_channel_);
  }
}

void Archiver::seal_next(const std::string& channel) {
  const timeline::State state = context_.ledger.state();
  const timeline::Channel* found = state.channel(channel);
  if (found == nullptr || !context_.replica.leads() || sealing_.size() == kPagesAtOnce ||
      sealing_.contains(channel))
    return;
  const timeline::Site slowest = slowest_site(state);
  for (const auto& event : found->events) {
    if (auto page = due_page(*event, slowest, context_.rule)) return store(channel, *event, *std::move(page));
  }
}

void Archiver::store(const std::string& channel, const timeline::Event& event, timeline::PageRef page) {
  std::optional<timeline::Page> content = make_page(event, page);
  if (!content) return;
  const auto body = VerifiedBody::at_ingest(Bytes(encode_page(*std::move(content))));
  page.object = {body.digest(), static_cast<std::uint32_t>(body.bytes().size()), timeline::Format::kPage};
  sealing_.insert(channel);

  const auto decided = [this, channel](const Result<ingest::IngestResult>& verdict) {
    sealing_.erase(channel);
    if (!verdict || verdict->kind != ingest::IngestResult::Kind::kDone) return;
    sealed_.Increment();
    seal_next(channel);
  };
  auto stored = [this, channel, decided, seal = timeline::Seal{event.id, std::move(page)},
                 begun = context_.scheduler.now()](const Result<std::uint8_t>& holders) mutable {
    // After that time the reconciler may take the page for unused.
    if (!holders || context_.scheduler.now() - begun > ingest::Publisher::kSubmitWithin) {
      sealing_.erase(channel);
      return;
    }
    seal.page.object.holders = *holders;
    context_.replica.submit(ingest::IngestRequest{.channel = channel, .what = std::move(seal)}, decided);
  };
  context_.replicator.replicate(body, /*has_priority=*/false, std::move(stored));
}

}  // namespace tidewave::origin
