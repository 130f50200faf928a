#include "config/editions.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/codec.h"
#include "base/log.h"
#include "base/text.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/host_settings.h"
#include "config/keys.h"
#include "config/network_files.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "edge/auth/sealer.h"

namespace tidewave::config {
namespace {

namespace fs = std::filesystem;
using timeline::Edition;

constexpr std::string_view kParcelContext = "parcel";
constexpr std::string_view kNetworksParcel = "networks ";  // Its checksum follows.
constexpr std::string_view kKeyListParcel = "list of keys";
constexpr std::string_view kParcelKeyContext = "key of a parcel";

std::uint64_t edition_number_at(std::chrono::system_clock::time_point time) {
  return std::max<std::int64_t>(time.time_since_epoch() / 1ms, 1);
}

std::string edition_message(Edition edition) {
  edition.signature.clear();
  return "tidewave edition " + Digest::of(codec::encode(edition)).hex();
}

// The files of a host's parcel, by name in secrets/. The HTTPS certificate is among them if
// `export` has passed the operator's on to that host.
std::set<std::string> parcel_sources(const Cluster& cluster, const NodeList& on_host) {
  std::set<std::string> sources;
  for (const NodeConfig* node : on_host) {
    for (const std::string& name : secrets_of(node->role)) sources.insert(name);
  }
  const HttpsSettings https;
  const auto exported = read_file(host_folders(cluster) / on_host.front()->host / https.certificate);
  if (std::ranges::any_of(on_host, &NodeConfig::tls_port) && exported &&
      read_file(cluster.resolve(https.certificate)) == *exported) {
    for (const fs::path path : {https.certificate, https.key}) sources.insert(path.filename());
  }
  return sources;
}

// Gives its name, a space and its key.
Result<std::string> add_parcel(const Cluster& cluster, const std::set<std::string>& sources,
                               const std::string& admin_token, Edition& edition) {
  ParcelFiles files;
  for (const std::string& name : sources) {
    auto content = text_of_secret(cluster, name);
    if (!content) return content;
    files.emplace(name, *std::move(content));
  }
  const std::string plain = codec::encode(files);
  const std::string key = Digest::of(sign("tidewave parcel " + Digest::of(plain).hex(), admin_token)).hex();
  const std::string name = revision_of(key);
  edition.parcels[name] = Bytes(edge::Sealer({&key, 1}).seal(kParcelContext, plain));
  return name + ' ' + key;
}

Result<> keep_changed_file(const Cluster& next, const EditionName& held) {
  const auto text = read_file(next.file);
  if (!text || revision_of(*text) == held.revision || revision_of(*text) == next.revision) return {};
  log::warn("replacing a cluster.toml that may have been changed by hand", {{"kept_as", kReplacedFile}});
  return write_file(next.resolve(kReplacedFile), *text);
}

// The whole edition comes first and its number last, so that finish_edition() can make up for a crash
// between.
Result<> write_edition(const fs::path& file, const Edition& edition) {
  const EditionName held = last_edition({.file = file});
  if (held.number >= edition.number) return {};
  const auto next = parse(file, edition.text.view());
  if (!next) return fail(next.error());
  const auto secrets = open_parcel(*next, edition);
  if (!secrets) return fail(secrets.error());
  const std::string whole = codec::encode(edition);
  const std::string rotations = fmt::format("{}\n", edition.rotations);
  const std::string line = EditionName{edition.number, next->revision}.line();
  std::vector<NewFile> files{{next->resolve(kSignedEditionFile), whole}};
  for (const auto& [name, content] : *secrets)
    files.push_back({secret_path(*next, name), content, Access::kOwner});
  if (edition.rotations > 0) files.push_back({next->resolve(kKeyRotationsFile), rotations});
  const fs::path networks = next->resolve(kPackedNetworksFile);
  if (std::error_code error; !networks_in(edition).empty() || fs::exists(networks, error))
    files.push_back({networks, networks_in(edition)});
  files.push_back({file, edition.text.view()});
  files.push_back({next->resolve(kEditionFile), line});
  return keep_changed_file(*next, held).and_then([&] { return write_files(files); });
}

Result<Edition> read_signed_edition(const Cluster& cluster) {
  return read_file(cluster.resolve(kSignedEditionFile)).and_then(codec::decode<Edition>);
}

// A cluster on one machine has no exports, so there the file's last change gives its number.
timeline::SharedEdition edition_by_date(const Cluster& cluster) {
  const auto is_elsewhere = [&host = cluster.with_role(Role::kOrigin).front()->host](const NodeConfig& node) {
    return !faces_viewers(node.role) && node.host != host;
  };
  // Unlike the time of modification, this one is also new after an old copy was moved into place.
  struct stat facts {};
  if (std::ranges::any_of(cluster.nodes, is_elsewhere) || stat(cluster.file.c_str(), &facts) != 0 ||
      read_file(cluster.file) != cluster.text.view())
    return nullptr;
  const std::chrono::system_clock::time_point changed(facts.st_ctim.tv_sec * 1s +
                                                      facts.st_ctim.tv_nsec * 1ns);
  auto edition = sign_edition(cluster, edition_number_at(changed));
  return edition ? std::make_shared<Edition>(*std::move(edition)) : nullptr;
}

}  // namespace

std::vector<EditionName> editions_in(const Cluster& cluster) {
  const std::string text = read_file(cluster.resolve(kEditionFile)).value_or("");
  std::vector<EditionName> names;
  for (std::string_view rest = text; !rest.empty();) {
    std::string_view line = trim(take_until(rest, '\n'));
    if (const auto number = parse_number<std::uint64_t>(take_until(line, ' ')))
      names.push_back({*number, std::string(line)});
  }
  return names;
}

EditionName last_edition(const Cluster& cluster) {
  const std::vector<EditionName> names = editions_in(cluster);
  return names.empty() ? EditionName() : names.front();
}

Result<EditionName> name_edition(const Cluster& cluster, std::uint64_t after) {
  constexpr std::size_t kMostRemembered = 1000;
  std::vector<EditionName> names = editions_in(cluster);
  if (!names.empty()) after = std::max(after, names.front().number);
  names.insert(names.begin(),
               {std::max(after + 1, edition_number_at(std::chrono::system_clock::now())), cluster.revision});
  names.resize(std::min(names.size(), kMostRemembered));
  std::string text;
  for (const EditionName& name : names) text += name.line();
  return write_file(cluster.resolve(kEditionFile), text).map([&] { return names.front(); });
}

Result<> fits_in_the_log(const Cluster& cluster) {
  if (cluster.text.size() <= Edition::kLargestText) return {};
  return fail(
      "{} is over {} MiB, which is too large for the origins' log; list fewer edges, and let them join",
      cluster.file.string(), Edition::kLargestText >> 20);
}

Result<Edition> sign_edition(const Cluster& cluster, std::uint64_t number) {
  if (auto fits = fits_in_the_log(cluster); !fits) return fail(fits.error());
  const auto admin_token = read_secret(cluster, secret::kAdminToken);
  const auto keys = NodeKeys::read(cluster);
  if (!admin_token || !keys) return fail(keys ? admin_token.error() : keys.error());
  Edition edition{.number = number, .text = cluster.text, .rotations = key_rotations(cluster)};
  const auto networks = packed_networks(cluster);
  if (!networks) return fail(networks.error());
  if (!networks->empty())
    edition.parcels[std::string(kNetworksParcel) + revision_of(*networks)] = Bytes(*networks);
  edition.parcels[std::string(kKeyListParcel)] = Bytes(list_shared_keys(cluster));
  std::map<std::string_view, NodeList> hosts;
  for (const NodeConfig& node : cluster.nodes) {
    if (!node.joined_cell) hosts[node.host].push_back(&node);
  }
  std::map<std::set<std::string>, std::string> labels;
  for (const auto& [host, nodes] : hosts) {
    const auto sources = parcel_sources(cluster, nodes);
    if (sources.empty()) continue;
    if (!labels.contains(sources)) {
      auto label = add_parcel(cluster, sources, *admin_token, edition);
      if (!label) return fail(label.error());
      labels.emplace(sources, *std::move(label));
    }
    for (const NodeConfig* node : nodes) {
      const auto secret = keys->secret_of(cluster, *node);
      if (!secret) return fail(secret.error());
      edition.parcel_keys[node->name] = edge::Sealer({&*secret, 1}).seal(kParcelKeyContext, labels[sources]);
    }
  }
  return signed_with(std::move(edition), *admin_token);
}

Result<ParcelFiles> open_parcel(const Edition& edition, const std::string& node, const std::string& secret) {
  const auto sealed = edition.parcel_keys.find(node);
  if (sealed == edition.parcel_keys.end()) return ParcelFiles();
  const std::string label = edge::Sealer({&secret, 1}).open(kParcelKeyContext, sealed->second).value_or("");
  std::string_view rest = label;
  const auto parcel = edition.parcels.find(std::string(take_until(rest, ' ')));
  const std::string key(rest);
  const auto plain = parcel == edition.parcels.end()
                         ? std::nullopt
                         : edge::Sealer({&key, 1}).open(kParcelContext, parcel->second.view());
  if (!plain) return fail("the keys that were sent to {} cannot be decrypted with its own", node);
  return codec::decode<ParcelFiles>(*plain);
}

Result<ParcelFiles> open_parcel(const Cluster& cluster, const Edition& edition) {
  const auto keys = NodeKeys::read(cluster);
  if (!keys) return fail(keys.error());
  for (const NodeConfig& node : cluster.nodes) {
    const auto secret = keys->secret_of(cluster, node);
    if (secret && edition.parcel_keys.contains(node.name)) return open_parcel(edition, node.name, *secret);
  }
  return ParcelFiles();
}

std::string_view networks_in(const Edition& edition) {
  for (const auto& [name, parcel] : edition.parcels) {
    if (name.starts_with(kNetworksParcel)) return parcel.view();
  }
  return {};
}

std::string_view shared_keys_in(const Edition& edition) {
  const auto list = edition.parcels.find(std::string(kKeyListParcel));
  return list == edition.parcels.end() ? "" : list->second.view();
}

Edition signed_with(Edition edition, std::string_view admin_token) {
  edition.admin_key = PublicKey::of(admin_token).hex();
  edition.signature = sign(edition_message(edition), admin_token);
  return edition;
}

bool is_signed_by(const Edition& edition, const PublicKey& admin_key) {
  return edition.admin_key == admin_key.hex() &&
         admin_key.verifies(edition_message(edition), edition.signature);
}

timeline::SharedEdition edition_of(const Cluster& cluster) {
  if (is_operators_folder(cluster)) return spans_machines(cluster) ? nullptr : edition_by_date(cluster);
  auto edition = read_signed_edition(cluster);
  if (!edition || edition->text.view() != cluster.text.view() || !is_signed_by(*edition, cluster.admin_key))
    return nullptr;
  return std::make_shared<Edition>(*std::move(edition));
}

bool is_operators_folder(const Cluster& cluster) {
  std::error_code error;
  return fs::exists(secret_path(cluster, secret::kAdminToken), error);
}

Result<> install_edition(const fs::path& file, const Edition& edition) {
  const fs::path secrets = file.parent_path() / "secrets";
  const int lock = open(secrets.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const Result<> written = lock >= 0 && TEMP_FAILURE_RETRY(flock(lock, LOCK_EX)) == 0
                               ? write_edition(file, edition)
                               : fail("{}: cannot be locked: {}", secrets.string(), std::strerror(errno));
  if (lock >= 0) close(lock);
  return written;
}

Result<> finish_edition(const fs::path& file) {
  const Cluster folder{.file = file};
  const auto begun = read_signed_edition(folder);
  if (!begun || begun->number <= last_edition(folder).number || is_operators_folder(folder)) return {};
  return load(file).and_then([&](const Cluster& cluster) {
    return is_signed_by(*begun, cluster.admin_key) ? install_edition(file, *begun) : Result<>();
  });
}

void forget_edition(const fs::path& file) {
  std::error_code error;
  fs::remove(file.parent_path() / kEditionFile, error);
}

}  // namespace tidewave::config
