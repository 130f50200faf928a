#include "net/tls/certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "net/tls/openssl.h"

namespace tidewave::net {
namespace {

using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Memory = Owned<BIO, BIO_free>;

struct Extension {
  int id;
  std::string value;  // As in OpenSSL's configuration files.
};

Memory reader_of(const std::string& text) {
  return Memory(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

Certificate parse(const std::string& pem) {
  return Certificate(PEM_read_bio_X509(reader_of(pem).get(), nullptr, nullptr, nullptr));
}

std::optional<Validity> dates_of(const X509* certificate) {
  std::tm from{};
  std::tm until{};
  if (ASN1_TIME_to_tm(X509_get0_notBefore(certificate), &from) != 1 ||
      ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &until) != 1)
    return std::nullopt;
  return Validity{WallTime(std::chrono::seconds(timegm(&from))),
                  WallTime(std::chrono::seconds(timegm(&until)))};
}

std::string text_of(const Memory& memory) {
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

bool describe(X509* certificate, const std::string& name, EVP_PKEY* key) {
  std::uint64_t serial = 0;
  constexpr std::size_t kLongestName = 64;
  // Valid since yesterday, for machines whose clocks are behind.
  return RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1) == 1 &&
         X509_set_version(certificate, X509_VERSION_3) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), 3653, 0, nullptr) != nullptr &&
         X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                    as_octets(name.substr(0, kLongestName).c_str()), -1, -1, 0) == 1 &&
         X509_set_pubkey(certificate, key) == 1;
}

bool extend(X509* certificate, X509* issuer, const std::vector<Extension>& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const Extension& extension : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> made(
        X509V3_EXT_conf_nid(nullptr, &context, extension.id, extension.value.c_str()));
    if (!made || X509_add_ext(certificate, made.get(), -1) != 1) return false;
  }
  return true;
}

// With no issuer, the certificate signs itself.
Result<Credential> issue(const std::string& name, std::vector<Extension> extensions, X509* issuer,
                         EVP_PKEY* issuer_key) {
  const Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const Certificate certificate(X509_new());
  if (issuer == nullptr) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  extensions.push_back({NID_subject_key_identifier, "hash"});
  extensions.push_back({NID_authority_key_identifier, "keyid"});
  const Memory certificate_text(BIO_new(BIO_s_mem()));
  const Memory key_text(BIO_new(BIO_s_mem()));
  const bool made =
      key && certificate && describe(certificate.get(), name, key.get()) &&
      X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer)) == 1 &&
      extend(certificate.get(), issuer, extensions) &&
      X509_sign(certificate.get(), issuer_key, EVP_sha256()) > 0 &&
      PEM_write_bio_X509(certificate_text.get(), certificate.get()) == 1 &&
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1;
  if (!made) return fail("cannot make a certificate for {}: {}", name, take_openssl_error());
  return Credential{text_of(certificate_text), text_of(key_text)};
}

bool is_ip_address(const std::string& host) {
  return Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(host.c_str())) != nullptr;
}

}  // namespace

std::string serial_of(const X509* certificate) {
  const ASN1_INTEGER* serial = X509_get0_serialNumber(certificate);
  const unsigned char* digits = ASN1_STRING_get0_data(serial);
  return fmt::format("{:02X}", fmt::join(digits, digits + ASN1_STRING_length(serial), ""));
}

std::optional<std::string> serial_of(const std::string& certificate, const std::string& authority) {
  const Certificate issued = parse(certificate);
  const Certificate issuer = parse(authority);
  if (issued && issuer && X509_verify(issued.get(), X509_get0_pubkey(issuer.get())) == 1)
    return serial_of(issued.get());
  ERR_clear_error();
  return std::nullopt;
}

bool names_host(const std::string& certificate, const std::string& host) {
  const Certificate parsed = parse(certificate);
  const bool names = parsed && (X509_check_host(parsed.get(), host.data(), host.size(), 0, nullptr) == 1 ||
                                X509_check_ip_asc(parsed.get(), host.c_str(), 0) == 1);
  ERR_clear_error();
  return names;
}

std::optional<Validity> validity_of(const std::string& chain) {
  const Memory reader = reader_of(chain);
  std::vector<Certificate> all;
  while (X509* next = PEM_read_bio_X509(reader.get(), nullptr, nullptr, nullptr)) all.emplace_back(next);
  std::optional<Validity> validity = all.empty() ? std::nullopt : dates_of(all.front().get());
  // A client may trust any authority above the leaf's issuer, and ignore what else the chain says of it.
  std::optional<Validity> issuer;
  for (const Certificate& other : all) {
    if (X509_check_issued(other.get(), all.front().get()) != X509_V_OK) continue;
    const auto dates = dates_of(other.get());
    if (dates && (!issuer || dates->until > issuer->until)) issuer = dates;
  }
  if (validity && issuer)
    validity = Validity{std::max(validity->from, issuer->from), std::min(validity->until, issuer->until)};
  ERR_clear_error();
  return validity;
}

Result<Credential> make_authority(const std::string& name) {
  return issue(
      name, {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}},
      nullptr, nullptr);
}

Result<Credential> make_certificate(const Credential& authority, const std::string& name,
                                    const std::vector<std::string>& hosts) {
  const Certificate issuer = parse(authority.certificate);
  const Key issuer_key(PEM_read_bio_PrivateKey(reader_of(authority.key).get(), nullptr, nullptr, nullptr));
  if (!issuer || !issuer_key)
    return fail("the authority is not a PEM certificate and key: {}", take_openssl_error());

  std::vector<Extension> extensions{
      {NID_basic_constraints, "critical,CA:FALSE"},
      {NID_key_usage, "critical,digitalSignature"},
      {NID_ext_key_usage, hosts.empty() ? "clientAuth" : "clientAuth,serverAuth"}};
  std::string names;
  for (const std::string& host : hosts) {
    if (host.find(',') != std::string::npos) return fail("\"{}\" is not a host name or an IP address", host);
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", is_ip_address(host) ? "IP" : "DNS", host);
  }
  if (!names.empty()) extensions.push_back({NID_subject_alt_name, names});
  return issue(name, std::move(extensions), issuer.get(), issuer_key.get());
}

}  // namespace tidewave::net
