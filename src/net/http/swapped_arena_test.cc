#include "net/http/swapped_arena.h"

#include <gtest/gtest.h>

#include <random>
#include <string>

namespace tidewave::net {
namespace {

struct Model {
  explicit Model(const std::shared_ptr<SwappedArena>& arena) : tenant(arena) {
    const SwappedArena::Turn turn(tenant);
    block = static_cast<char*>(tenant.allocate_zeros(expected.size()));
    tenant.settle();
  }
  ~Model() { tenant.release(block); }

  bool intact() const { return std::string_view(block, expected.size()) == expected; }

  SwappedArena::Tenant tenant;
  std::string expected = std::string(5000, '\0');
  char* block;
};

TEST(SwappedArena, KeepsEachTenantsContentThroughNestedTurnsAndDepartures) {
  const auto arena = std::make_shared<SwappedArena>();
  std::mt19937 random(1);
  std::array<std::unique_ptr<Model>, 6> models;
  for (auto& model : models) model = std::make_unique<Model>(arena);
  EXPECT_EQ(models[0]->block, models[1]->block);
  const auto scribble = [&](Model& model) {
    EXPECT_TRUE(model.intact());
    const std::size_t at = random() % model.expected.size();
    model.block[at] = model.expected[at] = static_cast<char>(random() % 2 == 0 ? 0 : random());
  };
  for (int step = 0; step < 5000 && !HasFailure(); ++step) {
    Model& outer = *models[random() % models.size()];
    std::unique_ptr<Model>& inner = models[random() % models.size()];
    const SwappedArena::Turn turn(outer.tenant);
    scribble(outer);
    if (inner.get() != &outer && random() % 50 == 0) inner = std::make_unique<Model>(arena);
    {
      const SwappedArena::Turn interruption(inner->tenant);
      scribble(*inner);
    }
    scribble(outer);
    if (random() % 200 == 0) {
      outer.block = static_cast<char*>(outer.tenant.resize(outer.block, outer.expected.size() + 100));
    }
  }
}

TEST(SwappedArena, PutsWhatDoesNotFitOrComesLaterOnTheHeap) {
  const auto arena = std::make_shared<SwappedArena>();
  std::array<SwappedArena::Tenant, 2> tenants{SwappedArena::Tenant(arena), SwappedArena::Tenant(arena)};
  std::vector<void*> blocks;
  for (SwappedArena::Tenant& tenant : tenants) {
    const SwappedArena::Turn turn(tenant);
    blocks.push_back(tenant.allocate(100'000));
    tenant.settle();
    blocks.push_back(tenant.allocate(8));
  }
  EXPECT_NE(blocks[0], blocks[2]);
  EXPECT_NE(blocks[1], blocks[3]);
  for (void* block : blocks) tenants[0].release(block);
}

}  // namespace
}  // namespace tidewave::net
