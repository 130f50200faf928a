#include "net/tls/public_chain.h"

#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <new>
#include <span>
#include <string_view>

#include "net/tls/pem.h"

namespace tidewave::net {
namespace {

std::string name_text(const X509_NAME* name) {
  std::array<char, 256> text{};
  return X509_NAME_oneline(name, text.data(), text.size());
}

// Without what it repeats, as when a certificate was put before a file that has it too.
Result<pem::Chain> read_one_chain(const std::string& text) {
  pem::Chain chain;
  for (pem::Certificate& next : pem::read_certificates(text)) {
    const auto is_same = [&](const pem::Certificate& one) { return X509_cmp(one.get(), next.get()) == 0; };
    if (std::ranges::none_of(chain, is_same)) chain.push_back(std::move(next));
  }
  if (chain.empty()) return fail("it is not a chain of PEM certificates: {}", take_openssl_error());
  if (X509_check_ca(chain.front().get()) != 0) {
    return fail("it begins with an authority's certificate, {}; the server's own must come first",
                name_text(X509_get_subject_name(chain.front().get())));
  }
  // Old clients do not sort a chain.
  for (std::size_t i = 1; i < chain.size(); ++i) {
    const auto is_its_child = [&](const pem::Certificate& earlier) {
      return X509_check_issued(chain[i].get(), earlier.get()) == X509_V_OK;
    };
    if (X509_check_ca(chain[i].get()) == 0 || std::ranges::none_of(std::span(chain).first(i), is_its_child)) {
      return fail("its certificate {}, {}, has issued none before it; each must be followed by its issuer's",
                  i + 1, name_text(X509_get_subject_name(chain[i].get())));
    }
  }
  return chain;
}

Result<std::string> public_key_type(const EVP_PKEY* key) {
  if (EVP_PKEY_is_a(key, "RSA") == 1) return "RSA";
  std::array<char, 32> curve{};
  EVP_PKEY_get_group_name(key, curve.data(), curve.size(), nullptr);
  const std::string_view name = curve.data();
  if (name == SN_X9_62_prime256v1 || name == SN_secp384r1) return "ECDSA";
  return fail("browsers do not take its type of key; use ECDSA with P-256 or P-384, or RSA");
}

bool is_within_its_dates(const pem::Certificate& one) {
  return X509_cmp_current_time(X509_get0_notBefore(one.get())) < 0 &&
         X509_cmp_current_time(X509_get0_notAfter(one.get())) > 0;
}

// OpenSSL also builds the path from intermediates that this machine has, and clients have only the root.
Result<> has_whole_path(const pem::Chain& chain, const STACK_OF(X509) * path) {
  for (int depth = 1; depth + 1 < sk_X509_num(path); ++depth) {
    const X509_NAME* const needed = X509_get_subject_name(sk_X509_value(path, depth));
    const auto stands_for_it = [&](const pem::Certificate& one) {
      return X509_NAME_cmp(X509_get_subject_name(one.get()), needed) == 0 && is_within_its_dates(one);
    };
    if (std::ranges::none_of(chain, stands_for_it))
      return fail("it lacks a valid certificate of the intermediate {}; add that to the chain",
                  name_text(needed));
  }
  return {};
}

Result<> verify_path(const pem::Chain& chain, const std::string& authorities) {
  // RSA of 2,048 bits, and no SHA-1.
  constexpr int kBrowsersSecurityLevel = 2;
  const Owned<X509_STORE, X509_STORE_free> trusted(X509_STORE_new());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  const auto free_list = [](STACK_OF(X509) * list) { sk_X509_free(list); };
  const std::unique_ptr<STACK_OF(X509), decltype(free_list)> sent(sk_X509_new_null());
  if (!trusted || !check || !sent) throw std::bad_alloc();
  X509_STORE_set_default_paths(trusted.get());
  for (const pem::Certificate& one : pem::read_certificates(authorities))
    X509_STORE_add_cert(trusted.get(), one.get());
  for (const pem::Certificate& one : chain) sk_X509_push(sent.get(), one.get());
  X509_STORE_CTX_init(check.get(), trusted.get(), chain.front().get(), sent.get());
  X509_STORE_CTX_set_default(check.get(), "ssl_server");
  X509_VERIFY_PARAM_set_auth_level(X509_STORE_CTX_get0_param(check.get()), kBrowsersSecurityLevel);
  if (X509_verify_cert(check.get()) == 1)
    return has_whole_path(chain, X509_STORE_CTX_get0_chain(check.get()));

  const int error = X509_STORE_CTX_get_error(check.get());
  const X509* const culprit = X509_STORE_CTX_get_current_cert(check.get());
  if (error == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY ||
      error == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT || error == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN ||
      error == X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT) {
    return fail(
        "it ends at the issuer {}, which this machine does not trust; add the intermediate certificates that "
        "are missing, or give --authority for a private authority",
        name_text(X509_get_issuer_name(culprit)));
  }
  const bool is_own = X509_STORE_CTX_get_error_depth(check.get()) == 0;
  return fail("clients would refuse {}: {}",
              is_own ? "it" : "its issuer " + name_text(X509_get_subject_name(culprit)),
              X509_verify_cert_error_string(error));
}

Result<PublicChain> verify_with_key(const pem::Chain& chain, const std::string& key_text,
                                    const std::string& authorities) {
  const std::vector<pem::Key> keys = pem::read_keys(key_text);
  if (keys.empty()) return fail("its key must be an unencrypted PEM key: {}", take_openssl_error());
  const auto key = std::ranges::find_if(
      keys, [&](const pem::Key& one) { return X509_check_private_key(chain.front().get(), one.get()) == 1; });
  if (key == keys.end()) return fail("the key belongs to another certificate");
  const auto type = public_key_type(key->get());
  if (!type) return fail(type.error());
  return verify_path(chain, authorities).map([&] {
    PublicChain checked{{"", pem::write(key->get())}, *type};
    for (const pem::Certificate& one : chain) checked.credential.certificate += pem::write(one.get());
    return checked;
  });
}

}  // namespace

Result<PublicChain> verify_public_chain(const Credential& given, const std::string& authorities) {
  auto verified = read_one_chain(given.certificate).and_then([&](const pem::Chain& chain) {
    return verify_with_key(chain, given.key, authorities);
  });
  ERR_clear_error();
  return verified;
}

// An expired cross-signature at the end does no harm if the path reaches a root before it.
Result<> check_dates_of_path(const std::string& chains) {
  Result<> verified;
  for (const pem::Chain& chain : pem::read_chains(chains)) {
    if (!verified || std::ranges::all_of(chain, is_within_its_dates) || verify_path(chain, "")) continue;
    verified = fail("a certificate of the chain has expired, or is not valid yet; replace it");
  }
  ERR_clear_error();
  return verified;
}

}  // namespace tidewave::net
