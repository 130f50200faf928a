#include "net/tls/pem.h"

#include <openssl/x509v3.h>

#include <new>
#include <string_view>

#include "base/text.h"

namespace tidewave::net::pem {
namespace {

using Memory = Owned<BIO, BIO_free>;

// Without this, an encrypted key makes OpenSSL wait for a password on the terminal.
int no_password(char*, int, int, void*) {
  return -1;
}

// OpenSSL refuses blank or indented lines, and a block that begins where `cat` has left the last one's end.
std::string tidied(std::string_view text) {
  constexpr std::string_view kDashes = "-----";
  std::string tidy;
  while (!text.empty()) {
    std::string_view line = trim(take_until(text, '\n'));
    if (const std::size_t at = line.find("----------BEGIN "); at != std::string_view::npos) {
      tidy.append(line.substr(0, at + kDashes.size())) += '\n';
      line.remove_prefix(at + kDashes.size());
    }
    if (!line.empty()) tidy.append(line) += '\n';
  }
  return tidy;
}

// `kind` is a label, as in PEM_STRING_X509.
template <class Object, class Decode>
std::vector<Object> read_all(const std::string& given, const char* kind, Decode decode) {
  const std::string text = tidied(given);
  ERR_clear_error();
  const Memory reader(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  std::vector<Object> all;
  unsigned char* bytes = nullptr;
  long size = 0;
  while (PEM_bytes_read_bio(&bytes, &size, nullptr, kind, reader.get(), no_password, nullptr) == 1) {
    const unsigned char* next = bytes;
    all.emplace_back(decode(nullptr, &next, size));
    OPENSSL_clear_free(bytes, size);
    if (!all.back()) return {};
  }
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) return {};
  if (!all.empty()) ERR_clear_error();
  return all;
}

template <class Write>
std::string written_by(Write write) {
  const Memory memory(BIO_new(BIO_s_mem()));
  if (!memory || write(memory.get()) != 1) throw std::bad_alloc();
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

}  // namespace

std::vector<Certificate> read_certificates(const std::string& text) {
  return read_all<Certificate>(text, PEM_STRING_X509_TRUSTED, d2i_X509_AUX);
}

std::vector<Key> read_keys(const std::string& text) {
  return read_all<Key>(text, PEM_STRING_EVP_PKEY, d2i_AutoPrivateKey);
}

std::vector<Chain> read_chains(const std::string& text) {
  std::vector<Chain> chains;
  for (Certificate& certificate : read_certificates(text)) {
    if (chains.empty() || X509_check_ca(certificate.get()) == 0) chains.emplace_back();
    chains.back().push_back(std::move(certificate));
  }
  return chains;
}

std::string write(const X509* certificate) {
  return written_by([&](BIO* to) { return PEM_write_bio_X509(to, certificate); });
}

std::string write(const EVP_PKEY* key) {
  return written_by(
      [&](BIO* to) { return PEM_write_bio_PrivateKey(to, key, nullptr, nullptr, 0, nullptr, nullptr); });
}

}  // namespace tidewave::net::pem
