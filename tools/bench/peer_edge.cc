// Starts a peer from its configuration in bench/, in front of a plain origin.
#include <grp.h>
#include <pwd.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <sstream>

#include "base/text.h"
#include "bench/contender.h"
#include "config/files.h"
#include "net/tls/certificates.h"
#include "ops/setup/free_ports.h"
#include "rehearse/assets.h"

namespace tidewave::bench {
namespace {

using Command = std::vector<std::string>;
using Values = std::map<std::string, std::string>;

enum PortOffset : std::uint8_t { kOrigin, kPlain, kTls, kPortsNeeded };

// Each cell gets the settings that are fastest in it.
Values values_for(const Setup& setup, int base_port) {
  const bool nagle = setup.cell.full_size && setup.cell.tls && !setup.cell.on_path;
  const passwd* user = getpwuid(geteuid());
  return {{"@RUN_DIR@", setup.folder},
          {"@USER@", user ? fmt::format("{} {}", user->pw_name, getgrgid(user->pw_gid)->gr_name) : "nobody"},
          {"@CORES@", std::to_string(setup.edge_cores.size())},
          {"@ORIGIN_PORT@", std::to_string(base_port + kOrigin)},
          {"@PORT@", std::to_string(base_port + kPlain)},
          {"@TLS_PORT@", std::to_string(base_port + kTls)},
          {"@CERT_AND_KEY@", setup.folder / "edge.pem"},
          {"@SENDFILE@", setup.cell.full_size ? "on" : "off"},
          {"@FIRST_READ@", setup.cell.full_size ? "1k" : "32k"},
          {"@TLS_BUFFER@", setup.cell.on_path ? "256k" : "64k"},
          {"@SEND_BUFFER@", setup.cell.on_path ? "sndbuf=2m" : ""},
          {"@NODELAY@", nagle ? "off" : "on"},
          {"@NODELAY_FLAG@", nagle ? "0" : "1"}};
}

std::string filled_in(std::string_view form, const Values& values) {
  std::string text(form);
  for (const auto& [name, value] : values) boost::replace_all(text, name, value);
  return text;
}

Result<> write_configurations(const Setup& setup, const Values& values) {
  for (const auto& [path, form] : rehearse::assets()) {
    std::string_view name = path;
    if (!take_prefix(name, "bench/")) continue;
    if (Result<> written = config::write_file(setup.folder / name, filled_in(form, values)); !written)
      return written;
  }
  return {};
}

Result<> write_certificates(const Setup& setup) {
  const auto authority = net::make_authority("bench");
  if (!authority) return fail(authority.error());
  const auto edge = net::make_certificate(*authority, "edge", {"127.0.0.1"});
  if (!edge) return fail(edge.error());
  return config::write_file(setup.folder / "authority.pem", authority->certificate).and_then([&] {
    return config::write_file(setup.folder / "edge.pem", edge->certificate + edge->key,
                              config::Access::kOwner);
  });
}

Command varnish_command(const std::string& program, const Values& values) {
  Command command{program};
  std::istringstream words{std::string(rehearse::asset("bench/varnish.args"))};
  for (std::string word; words >> word;) {
    if (word == "#") {
      std::getline(words, word);
    } else {
      command.push_back(filled_in(word, values));
    }
  }
  return command;
}

std::vector<Command> commands_for(const Setup& setup, const Values& values) {
  const std::string& program = setup.contender.program;
  const std::filesystem::path& folder = setup.folder;
  switch (setup.contender.kind) {
    case Contender::Kind::kNginx:
      return {{program, "-e", "stderr", "-p", folder, "-c", folder / "nginx.conf"}};
    case Contender::Kind::kTrafficServer:
      return {{program, "--run-root=" + (folder / "ats" / "runroot.yaml").string()}};
    case Contender::Kind::kHaproxy:
      return {{program, "-db", "-f", folder / "haproxy.cfg"}};
    default:
      if (!setup.cell.tls) return {varnish_command(program, values)};
      return {varnish_command(program, values),
              {"/usr/sbin/haproxy", "-db", "-f", folder / "varnish-tls.cfg"}};
  }
}

}  // namespace

Result<RunningEdge> start_peer(const Setup& setup) {
  const auto base_port = ops::find_free_ports(kPortsNeeded);
  if (!base_port) return fail(base_port.error());
  const Values values = values_for(setup, *base_port);
  auto source =
      write_configurations(setup, values).and_then([&] { return write_certificates(setup); }).and_then([&] {
        return Source::serve_on(*base_port + kOrigin, {setup.ladder, setup.cell.byte_scale()});
      });
  if (!source) return fail(source.error());

  RunningEdge edge{.source = std::move(*source)};
  const auto port = static_cast<std::uint16_t>(*base_port + (setup.cell.tls ? kTls : kPlain));
  edge.plan.edges = {{.name = setup.contender.name, .address = {"127.0.0.1", port}}};
  edge.ingest_url = fmt::format("http://127.0.0.1:{}/live/players", *base_port + kOrigin);
  edge.plan.urls_hold_checksums = false;
  if (setup.cell.tls) edge.plan.tls_authority = setup.folder / "authority.pem";
  for (const Command& command : commands_for(setup, values)) {
    if (const Result<> started = edge.start(setup, command); !started) return fail(started.error());
  }
  return edge;
}

}  // namespace tidewave::bench
