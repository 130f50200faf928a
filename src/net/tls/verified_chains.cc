#include "net/tls/verified_chains.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <ctime>
#include <limits>
#include <mutex>
#include <string>
#include <unordered_map>

#include "net/tls/openssl.h"

namespace tidewave::net {
namespace {

constexpr std::size_t kMostVerifiedChains = 4096;

struct VerifiedChains {
  std::mutex mutex;
  std::unordered_map<std::string, std::time_t> expiry_by_claim;
};

// The host that was called, and the certificates that it sent.
std::string claim_of(X509_STORE_CTX* store) {
  X509_VERIFY_PARAM* const wanted = X509_STORE_CTX_get0_param(store);
  const char* const name = X509_VERIFY_PARAM_get0_host(wanted, 0);
  char* const ip = name == nullptr ? X509_VERIFY_PARAM_get1_ip_asc(wanted) : nullptr;
  std::string claim = std::string(name != nullptr ? name : "") + '\0' + (ip != nullptr ? ip : "") + '\0';
  OPENSSL_free(ip);
  const auto* const sent = X509_STORE_CTX_get0_untrusted(store);
  for (int i = 0; i < sk_X509_num(sent); ++i) {
    unsigned char* encoded = nullptr;
    const int size = i2d_X509(sk_X509_value(sent, i), &encoded);
    if (size < 0) return {};
    claim.append(reinterpret_cast<const char*>(encoded), size);
    OPENSSL_free(encoded);
  }
  return claim;
}

std::time_t first_expiry_in(X509_STORE_CTX* store) {
  std::time_t first = std::numeric_limits<std::time_t>::max();
  const auto* const chain = X509_STORE_CTX_get0_chain(store);
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    std::tm end{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, i)), &end);
    first = std::min(first, timegm(&end));
  }
  return first;
}

std::time_t time_of_check(X509_STORE_CTX* store) {
  const X509_VERIFY_PARAM* const wanted = X509_STORE_CTX_get0_param(store);
  const bool is_given = (X509_VERIFY_PARAM_get_flags(wanted) & X509_V_FLAG_USE_CHECK_TIME) != 0;
  return is_given ? X509_VERIFY_PARAM_get_time(wanted) : std::time(nullptr);
}

int verify_unless_known(X509_STORE_CTX* store, void* given) {
  auto& [mutex, expiry_by_claim] = *static_cast<VerifiedChains*>(given);
  std::string claim = claim_of(store);
  const std::lock_guard lock(mutex);
  const auto known = expiry_by_claim.find(claim);
  if (known != expiry_by_claim.end() && time_of_check(store) < known->second) return 1;
  if (claim.empty() || X509_verify_cert(store) != 1) return 0;
  if (expiry_by_claim.size() >= kMostVerifiedChains) expiry_by_claim.clear();
  expiry_by_claim[std::move(claim)] = first_expiry_in(store);
  return 1;
}

}  // namespace

void remember_verified_chains(SSL_CTX* context) {
  static const int kSlot = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* chains, CRYPTO_EX_DATA*, int, long, void*) {
        delete static_cast<VerifiedChains*>(chains);
      });
  auto chains = std::make_unique<VerifiedChains>();
  if (SSL_CTX_set_ex_data(context, kSlot, chains.get()) != 1) throw std::bad_alloc();
  SSL_CTX_set_cert_verify_callback(context, verify_unless_known, chains.release());
}

}  // namespace tidewave::net
