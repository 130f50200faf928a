#include "edge/auth/jws.h"

#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/text.h"

namespace tidewave::edge {
namespace {

constexpr std::string_view kHs256 = "HS256";
constexpr std::string_view kEs256 = "ES256";
constexpr std::string_view kEdDsa = "EdDSA";
constexpr std::string_view kPublicMark = "public:";
constexpr int kCoordinateSize = 32;
constexpr std::size_t kSignatureSize = 64;  // Of both ES256 and EdDSA.
constexpr std::size_t kLongestDerSignature = 72;
// A forged token is tried against each.
constexpr std::size_t kMostPublicKeys = 8;

const unsigned char* octets(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* room_in(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

std::shared_ptr<BIO> reader_of(std::string_view text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

// JWS writes an ECDSA signature as its two numbers, and OpenSSL in DER.
std::string der_of(std::string_view numbers) {
  const std::shared_ptr<ECDSA_SIG> signature(ECDSA_SIG_new(), ECDSA_SIG_free);
  ECDSA_SIG_set0(signature.get(), BN_bin2bn(octets(numbers), kCoordinateSize, nullptr),
                 BN_bin2bn(octets(numbers) + kCoordinateSize, kCoordinateSize, nullptr));
  std::string der(kLongestDerSignature, '\0');
  unsigned char* end = room_in(der);
  der.resize(std::max(i2d_ECDSA_SIG(signature.get(), &end), 0));
  return der;
}

std::string numbers_of(std::string_view der) {
  const unsigned char* start = octets(der);
  const std::shared_ptr<ECDSA_SIG> signature(d2i_ECDSA_SIG(nullptr, &start, std::ssize(der)), ECDSA_SIG_free);
  std::string numbers(kSignatureSize, '\0');
  BN_bn2binpad(ECDSA_SIG_get0_r(signature.get()), room_in(numbers), kCoordinateSize);
  BN_bn2binpad(ECDSA_SIG_get0_s(signature.get()), room_in(numbers) + kCoordinateSize, kCoordinateSize);
  return numbers;
}

nlohmann::json decode_json(std::string_view part) {
  return nlohmann::json::parse(from_base64url(part).value_or(""), nullptr, false);
}

// Another type, such as "dpop+jwt", marks a token that was signed for another purpose.
bool is_access_token_type(const nlohmann::json& type) {
  if (!type.is_string()) return false;
  std::string_view name = type.get_ref<const std::string&>();
  constexpr std::string_view kOptionalPrefix = "application/";
  if (equal_ignoring_case(name.substr(0, kOptionalPrefix.size()), kOptionalPrefix))
    name.remove_prefix(kOptionalPrefix.size());
  return std::ranges::any_of(std::array{"JWT", "at+jwt", "JOSE"},
                             [&](std::string_view usual) { return equal_ignoring_case(name, usual); });
}

}  // namespace

JwsKey JwsKey::shared(std::string secret) {
  JwsKey key;
  key.algorithm_ = kHs256;
  key.secret_ = std::move(secret);
  return key;
}

Result<JwsKey> JwsKey::adopt(EVP_PKEY* key) {
  ERR_clear_error();
  JwsKey adopted;
  adopted.key_.reset(key, EVP_PKEY_free);
  if (key == nullptr) return fail("it cannot be read as PEM");
  std::array<char, 32> curve{};
  if (EVP_PKEY_is_a(key, "EC") == 1) EVP_PKEY_get_group_name(key, curve.data(), curve.size(), nullptr);
  if (std::string_view(curve.data()) == SN_X9_62_prime256v1) adopted.algorithm_ = kEs256;
  if (EVP_PKEY_is_a(key, "ED25519") == 1) adopted.algorithm_ = kEdDsa;
  if (adopted.algorithm_.empty()) return fail("it is neither P-256 nor Ed25519");
  return adopted;
}

Result<std::vector<JwsKey>> JwsKey::read_public(std::string_view pem) {
  std::vector<JwsKey> keys;
  for (pem = trim(pem); !pem.empty(); pem = trim(pem)) {
    constexpr std::string_view kEnd = "-----END PUBLIC KEY-----";
    if (!take_prefix(pem, "-----BEGIN PUBLIC KEY-----") || pem.find(kEnd) == std::string_view::npos)
      return fail("key {} is not a PEM PUBLIC KEY, as `openssl pkey -pubout` writes", keys.size() + 1);
    // In a TOML file it may well be indented, which OpenSSL's reader does not take.
    std::string base64(pem.substr(0, pem.find(kEnd)));
    pem.remove_prefix(base64.size() + kEnd.size());
    std::erase_if(base64, [](unsigned char letter) { return std::isspace(letter) != 0; });
    Result<JwsKey> key = read_base64(base64);
    if (!key) return fail("key {}: {}", keys.size() + 1, key.error().message);
    if (keys.size() == kMostPublicKeys) return fail("there may be {} keys at most", kMostPublicKeys);
    keys.push_back(std::move(*key));
  }
  return keys;
}

Result<JwsKey> JwsKey::read_private(std::string_view pem) {
  const auto no_password = [](char*, int, int, void*) { return -1; };
  return adopt(PEM_read_bio_PrivateKey(reader_of(pem).get(), nullptr, no_password, nullptr));
}

Result<JwsKey> JwsKey::read_base64(std::string_view text) {
  const std::string der = from_base64(text).value_or("");
  const unsigned char* start = octets(der);
  return adopt(d2i_PUBKEY(nullptr, &start, std::ssize(der)));
}

bool JwsKey::is_public_line(std::string_view line) {
  return line.starts_with(kPublicMark);
}

Result<JwsKey> JwsKey::read_line(std::string_view line) {
  return take_prefix(line, kPublicMark) ? read_base64(line) : shared(std::string(line));
}

JwsKey::Pair JwsKey::make_pair() {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::shared_ptr<BIO> pem(BIO_new(BIO_s_mem()), BIO_free);
  const std::shared_ptr<BIO> der(BIO_new(BIO_s_mem()), BIO_free);
  if (!key || PEM_write_bio_PrivateKey(pem.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1 ||
      i2d_PUBKEY_bio(der.get(), key.get()) != 1)
    throw std::runtime_error("OpenSSL cannot make a P-256 key");
  const auto written_to = [](const std::shared_ptr<BIO>& memory) {
    char* text = nullptr;
    const long size = BIO_get_mem_data(memory.get(), &text);
    return std::string(text, static_cast<std::size_t>(size));
  };
  return {written_to(pem), std::string(kPublicMark) + to_base64(written_to(der))};
}

std::string JwsKey::sign(std::string_view text) const {
  std::string signature(kLongestDerSignature, '\0');
  if (algorithm_ == kHs256) {
    unsigned size = 0;
    HMAC(EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()), octets(text), text.size(),
         room_in(signature), &size);
    return signature.substr(0, size);
  }
  const std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::size_t size = signature.size();
  if (EVP_DigestSignInit(context.get(), nullptr, algorithm_ == kEs256 ? EVP_sha256() : nullptr, nullptr,
                         key_.get()) != 1 ||
      EVP_DigestSign(context.get(), room_in(signature), &size, octets(text), text.size()) != 1) {
    throw std::runtime_error("OpenSSL cannot sign with this key");
  }
  signature.resize(size);
  return algorithm_ == kEs256 ? numbers_of(signature) : signature;
}

bool JwsKey::verifies(std::string_view text, std::string_view signature) const {
  if (algorithm_ == kHs256) {
    const std::string expected = sign(text);
    return !expected.empty() && signature.size() == expected.size() &&
           CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0;
  }
  if (signature.size() != kSignatureSize) return false;
  const std::string native = algorithm_ == kEs256 ? der_of(signature) : std::string(signature);
  const std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool valid =
      EVP_DigestVerifyInit(context.get(), nullptr, algorithm_ == kEs256 ? EVP_sha256() : nullptr, nullptr,
                           key_.get()) == 1 &&
      EVP_DigestVerify(context.get(), octets(native), native.size(), octets(text), text.size()) == 1;
  ERR_clear_error();
  return valid;
}

std::string write_jwt(const JwsKey& key, const nlohmann::json& claims) {
  const nlohmann::json header{{"alg", key.algorithm()}, {"typ", "JWT"}};
  const std::string text = to_base64url(header.dump()) + '.' + to_base64url(claims.dump());
  return text + '.' + to_base64url(key.sign(text));
}

bool is_signed_with_private_key(std::string_view token) {
  return from_base64url(token.substr(token.rfind('.') + 1)).value_or("").size() == kSignatureSize;
}

Result<nlohmann::json> read_jwt(std::span<const JwsKey> keys, std::string_view token) {
  const std::string_view signed_text = token.substr(0, token.rfind('.'));
  const nlohmann::json header = decode_json(take_until(token, '.'));
  const std::string_view payload = take_until(token, '.');
  const std::optional<std::string> signature = from_base64url(token);
  if (!header.is_object() || !header.contains("alg") || !signature) return fail("it is not a signed JWT");
  // RFC 9864 has a second name for EdDSA on this curve.
  const nlohmann::json& named = header["alg"];
  const auto has_signed = [&](const JwsKey& key) {
    return (named == key.algorithm() || (named == "Ed25519" && key.algorithm() == kEdDsa)) &&
           key.verifies(signed_text, *signature);
  };
  if (std::ranges::none_of(keys, has_signed)) return fail("it is not signed with a key of this channel");
  if (header.contains("crit")) return fail("its header has \"crit\", and no extension is supported");
  if (header.contains("typ") && !is_access_token_type(header["typ"]))
    return fail("its \"typ\" is not JWT, at+jwt or JOSE");
  nlohmann::json claims = decode_json(payload);
  if (!claims.is_object()) return fail("its claims are not a JSON object");
  return claims;
}

}  // namespace tidewave::edge
