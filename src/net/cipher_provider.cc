// Plugs Intel's AES-128-GCM into OpenSSL as a provider, as far as TLS 1.3 needs it.
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <cstring>

#include "net/tls_engine.h"

namespace tidewave::net {
namespace {

IMB_MGR* library = nullptr;

struct Gcm {
  alignas(64) gcm_key_data key;
  gcm_context_data state;
  unsigned char nonce[12];
  unsigned char tag[16];
  bool sealing;
};

template <bool Sealing>
int begin(Gcm* gcm, const unsigned char* key, std::size_t, const unsigned char* nonce, std::size_t,
          const OSSL_PARAM*) {
  gcm->sealing = Sealing;
  if (key != nullptr) library->gcm128_pre(key, &gcm->key);
  if (nonce != nullptr) std::memcpy(gcm->nonce, nonce, sizeof gcm->nonce);
  return 1;
}

// With no `out`, `in` is the record's header.
int update(Gcm* gcm, unsigned char* out, std::size_t* written, std::size_t, const unsigned char* in,
           std::size_t size) {
  *written = size;
  if (out == nullptr) {
    library->gcm128_init(&gcm->key, &gcm->state, gcm->nonce, in, size);
  } else {
    (gcm->sealing ? library->gcm128_enc_update : library->gcm128_dec_update)(&gcm->key, &gcm->state, out, in,
                                                                             size);
  }
  return 1;
}

int finish(Gcm* gcm, unsigned char*, std::size_t* written, std::size_t) {
  *written = 0;
  unsigned char found[16];
  if (gcm->sealing) {
    library->gcm128_enc_finalize(&gcm->key, &gcm->state, gcm->tag, sizeof gcm->tag);
    return 1;
  }
  library->gcm128_dec_finalize(&gcm->key, &gcm->state, found, sizeof found);
  return CRYPTO_memcmp(found, gcm->tag, sizeof found) == 0;
}

int get_sizes(OSSL_PARAM* parameters) {
  for (OSSL_PARAM* one = parameters; one->key != nullptr; ++one) {
    const std::string_view name = one->key;
    const unsigned value = name == OSSL_CIPHER_PARAM_KEYLEN || name == OSSL_CIPHER_PARAM_AEAD_TAGLEN ? 16
                           : name == OSSL_CIPHER_PARAM_IVLEN                                         ? 12
                           : name == OSSL_CIPHER_PARAM_MODE
                               ? EVP_CIPH_GCM_MODE
                               : name == OSSL_CIPHER_PARAM_BLOCK_SIZE || name == OSSL_CIPHER_PARAM_AEAD ||
                                     name == OSSL_CIPHER_PARAM_CUSTOM_IV;
    OSSL_PARAM_set_uint(one, value);
  }
  return 1;
}

int get_state(Gcm* gcm, OSSL_PARAM* parameters) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  return tag != nullptr ? OSSL_PARAM_set_octet_string(tag, gcm->tag, sizeof gcm->tag) : get_sizes(parameters);
}

int set_state(Gcm* gcm, const OSSL_PARAM* parameters) {
  const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag != nullptr && tag->data != nullptr) std::memcpy(gcm->tag, tag->data, sizeof gcm->tag);
  return 1;
}

template <class Function>
OSSL_DISPATCH entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query(void*, int operation, int* no_cache) {
  static const OSSL_DISPATCH functions[] = {entry(
                                                OSSL_FUNC_CIPHER_NEWCTX, +[](void*) { return new Gcm(); }),
                                            entry(
                                                OSSL_FUNC_CIPHER_FREECTX, +[](Gcm* gcm) { delete gcm; }),
                                            entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, begin<true>),
                                            entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, begin<false>),
                                            entry(OSSL_FUNC_CIPHER_UPDATE, update),
                                            entry(OSSL_FUNC_CIPHER_FINAL, finish),
                                            entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_sizes),
                                            entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_state),
                                            entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_state),
                                            {}};
  static const OSSL_ALGORITHM ciphers[] = {{"AES-128-GCM:id-aes128-GCM", "provider=tidewave", functions}, {}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? ciphers : nullptr;
}

}  // namespace

void plug_in_wide_cipher() {
  if (library != nullptr) return;
  library = alloc_mb_mgr(0);
  init_mb_mgr_auto(library, nullptr);
  OSSL_PROVIDER_add_builtin(
      nullptr, "tidewave",
      [](const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** out, void**) {
        static const OSSL_DISPATCH functions[] = {entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query), {}};
        *out = functions;
        return 1;
      });
  OSSL_PROVIDER_load(nullptr, "default");
  OSSL_PROVIDER_load(nullptr, "tidewave");
  EVP_set_default_properties(nullptr, "?provider=tidewave");
}

}  // namespace tidewave::net
