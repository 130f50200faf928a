// For tests: clusters that `init` wrote into a temporary folder.
#pragma once

#include <gmock/gmock.h>

#include "config/files.h"
#include "ops/setup/init.h"
#include "ops/temporary_folder.h"

namespace tidewave::ops {

template <class T>
std::string error_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

class ClusterFixture : public testing::Test {
 protected:
  std::filesystem::path dir() const { return folder_.path() / "cluster"; }

  config::Cluster on_one_machine(InitOptions options = {}) {
    options.dir = dir();
    return must(init(options));
  }

  Result<config::Cluster> from_hosts(std::string_view hosts_file) {
    const auto file = folder_.path() / "hosts.toml";
    return config::write_file(file, hosts_file).and_then([&] { return init_from_hosts(dir(), file); });
  }

 private:
  TemporaryFolder folder_;
};

}  // namespace tidewave::ops
