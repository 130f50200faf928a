// Memory that many objects of a library take turns in, for objects that are large and nearly all zeros.
// nghttp2 gives each session 25 KB of tables and buffers, of which an idle one uses about one.
//
// Every tenant's blocks have the same addresses. When another tenant needs them, what is not zero is copied
// away, and it is put back before the owner's next turn. So the library sees ordinary memory, as long as it
// is called only during a Turn. An arena and its tenants belong to one thread at a time.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

namespace tidewave::net {

class SwappedArena {
 public:
  class Tenant;
  class Turn;

  // Valgrind and the sanitizers cannot see the bounds of a block in the arena, so tests also try the heap.
  enum class Blocks : std::uint8_t { kSwapped, kOnHeap };
  explicit SwappedArena(Blocks blocks = Blocks::kSwapped) : blocks_(blocks) {}

 private:
  using Line = std::array<std::uint64_t, 8>;
  static constexpr std::size_t kLines = 512;

  void swap_in(Tenant* tenant);

  alignas(sizeof(Line)) std::array<Line, kLines> lines_{};
  Tenant* resident_ = nullptr;  // Whose content the lines hold.
  Tenant* working_ = nullptr;   // Whose turn it is.
  Blocks blocks_;
};

class SwappedArena::Tenant {
 public:
  explicit Tenant(std::shared_ptr<SwappedArena> arena)
      : arena_(std::move(arena)), settled_(arena_->blocks_ == Blocks::kOnHeap) {}
  Tenant(const Tenant&) = delete;
  ~Tenant();

  // As malloc, calloc, realloc and free, during a Turn. Until settle(), new blocks that fit go in the arena.
  void* allocate(std::size_t size);
  void* allocate_zeros(std::size_t size);
  void* resize(void* block, std::size_t size);
  void release(void* block);
  void settle() { settled_ = true; }
  // What it holds outside the arena.
  std::size_t memory() const { return on_heap_ + saved_.capacity() * sizeof(Saved); }

 private:
  friend SwappedArena;
  friend Turn;
  struct Saved {
    std::size_t index;
    Line line;
  };

  void* place(std::size_t size);
  void* counted(void* block);
  // From `block` to the end of the arena, or 0 if it is not there.
  std::size_t room_from(const void* block) const;

  std::shared_ptr<SwappedArena> arena_;
  std::vector<Saved> saved_;  // Stale while it is resident, but its room will be needed again.
  std::size_t lines_used_ = 0;
  std::size_t on_heap_ = 0;
  bool settled_;
};

// One may begin inside another, whose tenant is then back in place when it ends.
class SwappedArena::Turn {
 public:
  explicit Turn(Tenant& tenant);
  Turn(const Turn&) = delete;
  ~Turn();

 private:
  SwappedArena& arena_;
  Tenant* interrupted_;
};

}  // namespace tidewave::net
