#include "net/tls/provider.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <string_view>

#include "net/tls/openssl.h"

namespace tidewave::net {
namespace {

const OSSL_ALGORITHM* algorithms_for(void* /*context*/, int operation, int* may_not_cache) {
  *may_not_cache = 0;
  static const OSSL_ALGORITHM kSchedule[] = {
      {OSSL_KDF_NAME_TLS1_3_KDF, kProviderProperty, key_schedule_functions()}, {}};
  if (operation == OSSL_OP_KDF) return kSchedule;
  const StockedX25519* const x25519 = StockedX25519::get();
  if (x25519 == nullptr) return nullptr;
  static const OSSL_ALGORITHM kKeys[] = {{"X25519", kProviderProperty, x25519->keys}, {}};
  static const OSSL_ALGORITHM kExchange[] = {{"X25519", kProviderProperty, x25519->exchange}, {}};
  if (operation == OSSL_OP_KEYMGMT) return kKeys;
  return operation == OSSL_OP_KEYEXCH ? kExchange : nullptr;
}

// OpenSSL 3.0 uses a group only if the provider of its keys describes it.
int describe_groups(void* /*context*/, const char* capability, OSSL_CALLBACK* tell, void* listener) {
  const StockedX25519* const x25519 = StockedX25519::get();
  if (x25519 == nullptr || capability != std::string_view("TLS-GROUP")) return 1;
  auto pass_on = [&](const OSSL_PARAM* group) {
    const char* name = "";
    OSSL_PARAM_get_utf8_string_ptr(OSSL_PARAM_locate_const(group, OSSL_CAPABILITY_TLS_GROUP_ALG), &name);
    return name == std::string_view("X25519") ? tell(group, listener) : 1;
  };
  return OSSL_PROVIDER_get_capabilities(
      x25519->lender, capability,
      [](const OSSL_PARAM* group, void* to) { return (*static_cast<decltype(pass_on)*>(to))(group); },
      &pass_on);
}

int start_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*of_core*/,
                   const OSSL_DISPATCH** ours, void** context) {
  static const OSSL_DISPATCH kProvider[] = {provided(OSSL_FUNC_PROVIDER_QUERY_OPERATION, algorithms_for),
                                            provided(OSSL_FUNC_PROVIDER_GET_CAPABILITIES, describe_groups),
                                            {}};
  *ours = kProvider;
  const StockedX25519* const x25519 = StockedX25519::get();
  *context = x25519 != nullptr ? OSSL_PROVIDER_get0_provider_ctx(x25519->lender) : nullptr;
  return 1;
}

OSSL_PROVIDER* load_provider() {
  if (EVP_default_properties_is_fips_enabled(nullptr) == 1) return nullptr;
  StockedX25519::get();
  if (OSSL_PROVIDER_add_builtin(nullptr, "tidewave", start_provider) != 1) return nullptr;
  // The last argument keeps OpenSSL's default provider, which loading another would turn off.
  return OSSL_PROVIDER_try_load(nullptr, "tidewave", 1);
}

}  // namespace

const char* provider_query() {
  static const Owned<OSSL_PROVIDER, OSSL_PROVIDER_unload> provider(load_provider());
  return provider ? "?provider=tidewave" : nullptr;
}

}  // namespace tidewave::net
