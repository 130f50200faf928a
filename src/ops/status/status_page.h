// Serves the live status page, and surveys the fleet for it. It changes nothing, and holds no admin token.
#pragma once

#include <filesystem>
#include <memory>

#include "base/fleet.h"
#include "net/io/loop.h"

namespace tidewave::ops {

class StatusPage {
 public:
  // Follows changes to `config_file`. Belongs to `loop`, and surveys on a thread of its own.
  static Result<std::unique_ptr<StatusPage>> open(net::Loop& loop, const std::filesystem::path& config_file,
                                                  const Address& listen);
  virtual ~StatusPage() = default;

  virtual std::uint16_t port() const = 0;
};

}  // namespace tidewave::ops
