#include "config/host_settings.h"

#include <arpa/inet.h>

namespace tidewave::config {
namespace {

Result<> check_ip_address(std::string_view setting, const std::string& text) {
  in6_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) == 1 || inet_pton(AF_INET6, text.c_str(), &address) == 1)
    return {};
  return fail(R"(`{}` must be an IP address, such as "0.0.0.0")", setting);
}

}  // namespace

std::optional<std::string> HostSettings::admin_ip() const {
  return admin_listen == "0.0.0.0" || admin_listen == "::" ? std::nullopt : std::optional(admin_listen);
}

Result<> HostSettings::check() const {
  return check_ip_address("listen", listen).and_then([&] {
    return check_ip_address("admin_listen", admin_listen);
  });
}

}  // namespace tidewave::config
