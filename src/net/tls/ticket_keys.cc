#include "net/tls/ticket_keys.h"

#include <openssl/core_names.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <stdexcept>

namespace tidewave::net {
namespace {

// A ticket shows this much of its secret, as the key's name. The keys come from all of it.
constexpr std::size_t kNameSize = 16;

Instant steady_now() {
  return Instant(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

Digest key_for(std::string_view use, const Digest& secret) {
  return Digest::of(std::string(use).append(secret.view()));
}

// As SSL_CTX_set_tlsext_ticket_key_evp_cb describes.
int set_up_ticket(SSL* ssl, unsigned char* name, unsigned char* iv, EVP_CIPHER_CTX* cipher, EVP_MAC_CTX* mac,
                  int encrypting) {
  static const EVP_CIPHER* const aes = EVP_CIPHER_fetch(nullptr, "AES-256-CBC", nullptr);
  auto& keys = *static_cast<TicketKeys*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  const Digest in_use = keys.for_encrypting();
  const auto secret = encrypting != 0 ? in_use : keys.find({reinterpret_cast<const char*>(name), kNameSize});
  if (!secret) return 0;
  if (encrypting != 0) {
    std::copy_n(secret->bytes.begin(), kNameSize, name);
    if (RAND_bytes(iv, EVP_CIPHER_get_iv_length(aes)) != 1) return -1;
  }
  const OSSL_PARAM sha256[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, const_cast<char*>("SHA256"), 0),
      OSSL_PARAM_construct_end()};
  if (EVP_MAC_init(mac, key_for("authentication", *secret).bytes.data(), sizeof(Digest), sha256) != 1 ||
      EVP_CipherInit_ex(cipher, aes, nullptr, key_for("encryption", *secret).bytes.data(), iv, encrypting) !=
          1)
    return -1;
  // TLS 1.3 clients use a ticket only once.
  const bool renew = encrypting == 0 && (secret != in_use || SSL_version(ssl) == TLS1_3_VERSION);
  return renew ? 2 : 1;
}

}  // namespace

const std::deque<RotatingSecrets::Secret>& RotatingSecrets::at(Instant now) {
  while (!secrets_.empty() && now - secrets_.back().made > kLife) secrets_.pop_back();
  if (secrets_.empty() || now - secrets_.front().made >= kPeriod) {
    Digest value;
    if (RAND_priv_bytes(value.bytes.data(), sizeof value) != 1)
      throw std::runtime_error("the system has no random numbers");
    secrets_.push_front({value, now});
  }
  return secrets_;
}

void TicketKeys::attach(SSL_CTX* context) {
  SSL_CTX_set_app_data(context, this);
  SSL_CTX_set_tlsext_ticket_key_evp_cb(context, set_up_ticket);
  SSL_CTX_set_timeout(context, kTicketLife / 1s);
}

void TicketKeys::share(std::optional<Digest> in_use, std::vector<Digest> accepted) {
  const std::lock_guard lock(mutex_);
  in_use_ = in_use;
  accepted_ = std::move(accepted);
}

Digest TicketKeys::for_encrypting() {
  const std::lock_guard lock(mutex_);
  return in_use_ ? *in_use_ : own_.at(steady_now()).front().value;
}

std::optional<Digest> TicketKeys::find(std::string_view name) {
  const std::lock_guard lock(mutex_);
  for (const Digest& secret : accepted_) {
    if (secret.view().starts_with(name)) return secret;
  }
  for (const RotatingSecrets::Secret& secret : own_.at(steady_now())) {
    if (secret.value.view().starts_with(name)) return secret.value;
  }
  return std::nullopt;
}

}  // namespace tidewave::net
