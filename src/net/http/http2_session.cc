#include "net/http/http2_session.h"

namespace tidewave::net {
namespace {

// PRIORITY_UPDATE frames stay ignored, as RFC 9218 allows. If nghttp2 1.52 acts on one that comes before its
// request, it later writes to freed memory. See journal/bugs/early-priority-corrupts-the-heap.md.
const nghttp2_option* options() {
  static const nghttp2_option* const shared = [] {
    nghttp2_option* made = nullptr;
    nghttp2_option_new(&made);
    nghttp2_option_set_no_closed_streams(made, 1);
    // Remembering the headers that we sent would save a reply some 200 bytes, and cost a viewer kilobytes.
    nghttp2_option_set_max_deflate_dynamic_table_size(made, 0);
    return made;
  }();
  return shared;
}

SwappedArena::Tenant& tenant(void* user) {
  return *static_cast<SwappedArena::Tenant*>(user);
}

}  // namespace

Http2Session::Http2Session(std::shared_ptr<SwappedArena> arena, const nghttp2_session_callbacks* callbacks,
                           void* user)
    : memory_(std::move(arena)) {
  nghttp2_mem allocator{
      &memory_, [](std::size_t size, void* memory) { return tenant(memory).allocate(size); },
      [](void* block, void* memory) { tenant(memory).release(block); },
      [](std::size_t count, std::size_t size, void* memory) {
        return tenant(memory).allocate_zeros(count * size);
      },
      [](void* block, std::size_t size, void* memory) { return tenant(memory).resize(block, size); }};
  const SwappedArena::Turn turn(memory_);
  if (nghttp2_session_server_new3(&session_, callbacks, user, options(), &allocator) != 0)
    throw std::bad_alloc();
  memory_.settle();
}

}  // namespace tidewave::net
