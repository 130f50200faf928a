#include "net/tls/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "net/tls/openssl.h"
#include "net/tls/pem.h"

namespace tidewave::net {
namespace {

using pem::Certificate;
using pem::Key;

struct Extension {
  int id;
  std::string value;  // As in OpenSSL's configuration files.
};

Certificate parse(const std::string& text) {
  std::vector<Certificate> all = pem::read_certificates(text);
  return all.empty() ? nullptr : std::move(all.front());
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

Validity overlap(const Validity& one, const Validity& other) {
  return {std::max(one.from, other.from), std::min(one.until, other.until)};
}

// A client may trust any authority above the leaf's issuer, and ignore what else the chain says of it.
std::optional<Validity> dates_of(const pem::Chain& chain) {
  const std::optional<Validity> own = dates_of(chain.front().get());
  std::optional<Validity> issuer;
  for (const Certificate& other : chain) {
    if (X509_check_issued(other.get(), chain.front().get()) != X509_V_OK) continue;
    const auto dates = dates_of(other.get());
    if (dates && (!issuer || dates->until > issuer->until)) issuer = dates;
  }
  return own && issuer ? overlap(*own, *issuer) : own;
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
  const bool made = key && certificate && describe(certificate.get(), name, key.get()) &&
                    X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer)) == 1 &&
                    extend(certificate.get(), issuer, extensions) &&
                    X509_sign(certificate.get(), issuer_key, EVP_sha256()) > 0;
  if (!made) return fail("cannot make a certificate for {}: {}", name, take_openssl_error());
  return Credential{pem::write(certificate.get()), pem::write(key.get())};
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

bool names_host(const std::string& chains, const std::string& host) {
  const std::vector<pem::Chain> all = pem::read_chains(chains);
  const bool names = !all.empty() && std::ranges::all_of(all, [&](const pem::Chain& chain) {
    X509* const own = chain.front().get();
    return X509_check_host(own, host.data(), host.size(), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) ==
               1 ||
           X509_check_ip_asc(own, host.c_str(), 0) == 1;
  });
  ERR_clear_error();
  return names;
}

std::vector<std::string> hosts_named_by(const std::string& chain) {
  const Certificate own = parse(chain);
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(
      own ? static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(own.get(), NID_subject_alt_name, nullptr, nullptr))
          : nullptr);
  std::vector<std::string> hosts;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    int type = 0;
    const auto* value = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), i), &type));
    if (type != GEN_DNS && type != GEN_IPADD) continue;
    const unsigned char* const bytes = ASN1_STRING_get0_data(value);
    const int size = ASN1_STRING_length(value);
    std::array<char, INET6_ADDRSTRLEN> address{};
    if (type == GEN_DNS)
      hosts.emplace_back(bytes, bytes + size);
    else if (size == 4 || size == 16)
      hosts.emplace_back(inet_ntop(size == 4 ? AF_INET : AF_INET6, bytes, address.data(), address.size()));
  }
  ERR_clear_error();
  return hosts;
}

std::optional<Validity> validity_of(const std::string& chains) {
  std::optional<Validity> validity;
  for (const pem::Chain& chain : pem::read_chains(chains)) {
    if (const auto dates = dates_of(chain)) validity = overlap(validity.value_or(*dates), *dates);
  }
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
  const std::vector<Key> keys = issuer ? pem::read_keys(authority.key) : std::vector<Key>();
  if (keys.empty()) return fail("the authority is not a PEM certificate and key: {}", take_openssl_error());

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
  return issue(name, std::move(extensions), issuer.get(), keys.front().get());
}

}  // namespace tidewave::net
