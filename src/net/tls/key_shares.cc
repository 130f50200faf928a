#include "net/tls/key_shares.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "net/tls/openssl.h"
#include "net/tls/provider.h"

namespace tidewave::net {
namespace {

constexpr int kKeySharesAtOnce = 32;

const OSSL_DISPATCH* x25519_of(const OSSL_PROVIDER* provider, int operation) {
  int may_not_cache = 0;
  const OSSL_ALGORITHM* one = OSSL_PROVIDER_query_operation(provider, operation, &may_not_cache);
  for (; one != nullptr && one->algorithm_names != nullptr; ++one) {
    const std::string_view names = one->algorithm_names;
    if (names.substr(0, names.find(':')) == "X25519") return one->implementation;
  }
  return nullptr;
}

// OpenSSL's functions for X25519 keys, as provider-keymgmt(7) describes them.
struct OpenSslKeys {
  void* context;
  OSSL_FUNC_keymgmt_new_fn* blank;
  OSSL_FUNC_keymgmt_free_fn* free;
  OSSL_FUNC_keymgmt_gen_init_fn* begin;
  OSSL_FUNC_keymgmt_gen_fn* generate;
  OSSL_FUNC_keymgmt_gen_cleanup_fn* end;

  void* make_pair() const {
    void* const request = begin(context, OSSL_KEYMGMT_SELECT_KEYPAIR, nullptr);
    if (request == nullptr) return nullptr;
    void* const key = generate(request, nullptr, nullptr);
    end(request);
    return key;
  }
} openssl_keys;  // Set once, before the provider is loaded.

struct KeyShare {
  std::unique_ptr<void, OSSL_FUNC_keymgmt_free_fn*> key;
  Instant made;
};

thread_local std::deque<KeyShare> key_shares;  // The oldest first.

// A request holds only whether it is for a pair, or for a blank in which to put the other side's public key.
void* begin_request(void* /*context*/, int selection, const OSSL_PARAM* /*parameters*/) {
  return new bool((selection & OSSL_KEYMGMT_SELECT_KEYPAIR) != 0);
}

void end_request(void* request) {
  delete static_cast<bool*>(request);
}

// Any other parameter, such as a seed, would ask for a particular key.
int accept_group(void* /*request*/, const OSSL_PARAM* parameters) {
  for (; parameters != nullptr && parameters->key != nullptr; ++parameters) {
    if (parameters->key != std::string_view(OSSL_PKEY_PARAM_GROUP_NAME)) return 0;
  }
  return 1;
}

void* fulfil_request(void* request, OSSL_CALLBACK* /*progress*/, void* /*listener*/) {
  if (!*static_cast<bool*>(request)) return openssl_keys.blank(openssl_keys.context);
  if (key_shares.empty()) return openssl_keys.make_pair();
  void* const key = key_shares.front().key.release();
  key_shares.pop_front();
  return key;
}

// Notes OpenSSL's own functions, and gives those that the provider offers in their place.
std::vector<OSSL_DISPATCH> divert_to_stock(const OSSL_DISPATCH* theirs) {
  std::vector ours{provided(OSSL_FUNC_KEYMGMT_GEN_INIT, begin_request),
                   provided(OSSL_FUNC_KEYMGMT_GEN_SET_PARAMS, accept_group),
                   provided(OSSL_FUNC_KEYMGMT_GEN, fulfil_request),
                   provided(OSSL_FUNC_KEYMGMT_GEN_CLEANUP, end_request)};
  for (; theirs->function_id != 0; ++theirs) {
    const int id = theirs->function_id;
    if (id == OSSL_FUNC_KEYMGMT_NEW) openssl_keys.blank = OSSL_FUNC_keymgmt_new(theirs);
    if (id == OSSL_FUNC_KEYMGMT_FREE) openssl_keys.free = OSSL_FUNC_keymgmt_free(theirs);
    if (id == OSSL_FUNC_KEYMGMT_GEN_INIT) openssl_keys.begin = OSSL_FUNC_keymgmt_gen_init(theirs);
    if (id == OSSL_FUNC_KEYMGMT_GEN) openssl_keys.generate = OSSL_FUNC_keymgmt_gen(theirs);
    if (id == OSSL_FUNC_KEYMGMT_GEN_CLEANUP) openssl_keys.end = OSSL_FUNC_keymgmt_gen_cleanup(theirs);
    // None of these reads a request.
    for (const int shared :
         {OSSL_FUNC_KEYMGMT_NEW, OSSL_FUNC_KEYMGMT_FREE, OSSL_FUNC_KEYMGMT_DUP, OSSL_FUNC_KEYMGMT_HAS,
          OSSL_FUNC_KEYMGMT_MATCH, OSSL_FUNC_KEYMGMT_VALIDATE, OSSL_FUNC_KEYMGMT_GET_PARAMS,
          OSSL_FUNC_KEYMGMT_GETTABLE_PARAMS, OSSL_FUNC_KEYMGMT_SET_PARAMS, OSSL_FUNC_KEYMGMT_SETTABLE_PARAMS,
          OSSL_FUNC_KEYMGMT_IMPORT, OSSL_FUNC_KEYMGMT_IMPORT_TYPES, OSSL_FUNC_KEYMGMT_EXPORT,
          OSSL_FUNC_KEYMGMT_EXPORT_TYPES, OSSL_FUNC_KEYMGMT_GEN_SETTABLE_PARAMS}) {
      if (id == shared) ours.push_back(*theirs);
    }
  }
  ours.push_back({});
  return ours;
}

std::optional<StockedX25519> borrow_x25519() {
  const Owned<EVP_KEYMGMT, EVP_KEYMGMT_free> usual(EVP_KEYMGMT_fetch(nullptr, "X25519", nullptr));
  const OSSL_PROVIDER* const lender = usual ? EVP_KEYMGMT_get0_provider(usual.get()) : nullptr;
  ERR_clear_error();
  // One that the machine's configuration prefers, such as an accelerator's, is left to its work.
  if (lender == nullptr || OSSL_PROVIDER_get0_name(lender) != std::string_view("default"))
    return std::nullopt;
  openssl_keys.context = OSSL_PROVIDER_get0_provider_ctx(lender);
  static const std::vector<OSSL_DISPATCH> keys = divert_to_stock(x25519_of(lender, OSSL_OP_KEYMGMT));
  return StockedX25519{lender, keys.data(), x25519_of(lender, OSSL_OP_KEYEXCH)};
}

}  // namespace

const StockedX25519* StockedX25519::get() {
  static const std::optional<StockedX25519> borrowed = borrow_x25519();
  return borrowed ? &*borrowed : nullptr;
}

std::size_t restock_key_shares(Instant now, bool has_spare_time) {
  while (!key_shares.empty() && now - key_shares.front().made >= kKeyShareLife) key_shares.pop_front();
  if (!has_spare_time || provider_query() == nullptr || StockedX25519::get() == nullptr)
    return key_shares.size();
  for (int made = 0; made < kKeySharesAtOnce && key_shares.size() < kMostKeyShares; ++made) {
    if (void* const key = openssl_keys.make_pair()) key_shares.push_back({{key, openssl_keys.free}, now});
  }
  return key_shares.size();
}

}  // namespace tidewave::net
