// Certificates and keys as OpenSSL's objects, to and from PEM text.
#pragma once

#include <openssl/pem.h>

#include <string>
#include <vector>

#include "net/tls/openssl.h"

namespace tidewave::net::pem {

using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
// A server's certificate, and then authorities'.
using Chain = std::vector<Certificate>;

// These skip whatever else the text has. If they stop at something damaged or encrypted, they give nothing,
// and take_openssl_error() says why.
std::vector<Certificate> read_certificates(const std::string& text);
std::vector<Key> read_keys(const std::string& text);
// Each certificate that is not an authority's begins another chain, as where RSA stands beside ECDSA.
std::vector<Chain> read_chains(const std::string& text);

std::string write(const X509* certificate);
std::string write(const EVP_PKEY* key);

}  // namespace tidewave::net::pem
