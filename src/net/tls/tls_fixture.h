// For tests: a real HTTPS server, an OpenSSL client on the test's thread, and a way to run other clients.
#pragma once

#include <malloc.h>
#include <openssl/ssl.h>

#include <filesystem>
#include <fstream>
#include <future>

#include "net/http/server_fixture.h"
#include "net/tls/certificates.h"
#include "net/tls/openssl.h"
#include "net/tls/tls.h"

namespace tidewave::net {

// Shakes hands with its first request, so a test can first change ssl().
class SecureClient : public RawClient {
 public:
  SecureClient(Loop& loop, std::uint16_t port, Ssl ssl) : RawClient(loop, port), ssl_(std::move(ssl)) {
    SSL_set_fd(ssl_.get(), socket().descriptor());
    SSL_set_mode(ssl_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  }

  SSL* ssl() const { return ssl_.get(); }
  // What SSL_get_error, and then OpenSSL's queue, said when the connection ended.
  int last_error = 0;
  std::string last_reason;

 protected:
  Transfer write_some(std::string_view bytes) override {
    return outcome(SSL_write(ssl(), bytes.data(), static_cast<int>(bytes.size())));
  }
  Transfer read_some(std::span<char> into) override {
    return outcome(SSL_read(ssl(), into.data(), static_cast<int>(into.size())));
  }

 private:
  Transfer outcome(int status) {
    if (status > 0) return {.bytes = static_cast<std::size_t>(status)};
    const int error = SSL_get_error(ssl(), status);
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return {};
    const std::string reason = take_openssl_error();
    if (last_error == 0) std::tie(last_error, last_reason) = std::pair(error, reason);
    return {.ended = true};
  }

  Ssl ssl_;
};

class TlsFixture : public ServerFixture {
 protected:
  TlsFixture() {
    std::filesystem::create_directories(folder);
    authority_file = save("authority", authority).certificate;
    tls_options.files = save("server", *make_certificate(authority, "server", {"127.0.0.1", "localhost"}));
    trusting = *TlsClient::load({.authority = authority_file});
  }
  ~TlsFixture() override { std::filesystem::remove_all(folder); }

  TlsFiles save(const std::string& name, const Credential& credential) const {
    TlsFiles files{folder / (name + ".crt"), folder / (name + ".key")};
    std::ofstream(files.certificate) << credential.certificate;
    std::ofstream(files.key) << credential.key;
    return files;
  }

  void start_tls() {
    options.tls = tls = *TlsServer::load(tls_options);
    start();
  }

  SecureClient connect() { return {loop, server->port(), trusting->new_connection("127.0.0.1")}; }
  std::string url(std::string_view path) const {
    return fmt::format("https://127.0.0.1:{}{}", server->port(), path);
  }

  // Ends the server, to see how much that frees.
  std::size_t memory_of_server() {
    const std::size_t before = mallinfo2().uordblks;
    server.reset();
    return before - mallinfo2().uordblks;
  }

  // Runs a shell command while the server serves, and gives what it printed.
  std::string output_of(const std::string& command) {
    const std::string file = folder / "output";
    std::future<int> status = std::async(std::launch::async, [&] {
      return std::system(fmt::format("cd {} && ({}) > {}", folder.string(), command, file).c_str());
    });
    if (!eventually([&] { return status.wait_for(0s) == std::future_status::ready; })) server.reset();
    EXPECT_EQ(status.get(), 0) << command;
    std::ostringstream text;
    text << std::ifstream(file).rdbuf();
    return text.str();
  }

  std::filesystem::path folder =
      std::filesystem::temp_directory_path() / fmt::format("tidewave-tls-{:x}", loop.random());
  Credential authority = *make_authority("test authority");
  std::string authority_file;
  TlsServerOptions tls_options;
  std::shared_ptr<TlsServer> tls;
  std::shared_ptr<TlsClient> trusting;
};

}  // namespace tidewave::net
