// OpenSSL's heap. It frees a connection without wiping its traffic secrets, so whatever it frees is wiped
// here.
#pragma once

#include <array>
#include <cstddef>

namespace tidewave::net {

// OpenSSL takes this only before its first use.
void wipe_what_openssl_frees();

// While it lives, what OpenSSL frees on this thread is kept for its next requests. A handshake makes
// hundreds, which malloc would scatter over a heap that is not in the processor's cache. See
// journal/tls-handshakes.md.
class OpenSslFreeLists {
 public:
  OpenSslFreeLists();
  OpenSslFreeLists(const OpenSslFreeLists&) = delete;
  ~OpenSslFreeLists();

  void* allocate(std::size_t size);
  // `block` is from malloc, has `size` usable bytes, and has been wiped.
  void free(void* block, std::size_t size);

 private:
  struct List {
    void* first = nullptr;  // Each block begins with the address of the next.
    std::size_t bytes = 0;

    void* pop(std::size_t size);
  };

  std::array<List, 96> lists_;  // By size.
  OpenSslFreeLists* outer_;
};

}  // namespace tidewave::net
