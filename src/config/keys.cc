#include "config/keys.h"

#include <algorithm>

#include "base/text.h"
#include "config/editions.h"
#include "config/files.h"
#include "config/host_settings.h"
#include "config/secrets.h"

namespace tidewave::config {
namespace {

constexpr std::string_view kCertificateHolder = "an HTTPS certificate";

std::string mark_of_key(std::string_view holder, std::string_view key) {
  return Digest::of(fmt::format("{}\n{}", holder, key)).hex().substr(0, timeline::Editions::kMarkSize);
}

class KeyCollector {
 public:
  KeySet keys;

  void add(const std::string& holder, std::string_view key, bool is_hand_written) {
    keys.insert({mark_of_key(holder, key), holder, is_hand_written});
  }

  void add(const std::string& holder, const TokenCheck& check, bool is_hand_written) {
    add(holder, check.digest.hex(), is_hand_written);
    for (const Digest& other : check.others) add(holder, other.hex(), is_hand_written);
  }

  // By the ends of the settings' names, so that a new one cannot be forgotten.
  void add_table(std::string_view table, const Values& values) {
    for (const auto& [name, value] : values) {
      const auto* text = std::get_if<std::string>(&value);
      if (text == nullptr) continue;
      const auto holder = [&, &setting = name] { return fmt::format("a key in `{}` of {}", setting, table); };
      if (name.ends_with("_public_keys")) add_pem(holder(), *text);
      if (const auto check = name.ends_with("_key_sha256") ? TokenCheck::from_hex(*text) : std::nullopt)
        add(holder(), *check, true);
    }
  }

 private:
  void add_pem(const std::string& holder, std::string pem) {
    std::erase_if(pem, [](unsigned char letter) { return std::isspace(letter) != 0; });
    for (std::string_view rest = pem; !rest.empty();) {
      const std::string_view part = take_until(rest, '-');
      if (!part.empty() && !part.ends_with("PUBLICKEY")) add(holder, part, true);
    }
  }
};

KeySet all_keys_of(const KeysOfEdition& edition) {
  KeySet keys = keys_of_file(edition.file);
  for (std::string_view rest = edition.shared; !rest.empty();) {
    std::string_view holder = take_until(rest, '\n');
    const std::string_view mark = take_until(holder, ' ');
    if (mark.size() != timeline::Editions::kMarkSize) continue;
    keys.insert({std::string(mark), std::string(holder), !holder.ends_with(secret::kSessionKeys)});
  }
  return keys;
}

bool has_mark(std::string_view marks, std::string_view mark) {
  std::size_t at = marks.find(mark);
  while (at != std::string_view::npos && at % timeline::Editions::kMarkSize != 0)
    at = marks.find(mark, at + 1);
  return at != std::string_view::npos;
}

}  // namespace

KeySet keys_of_file(const Cluster& cluster) {
  KeyCollector all;
  all.add("the admin token", cluster.admin_key.hex(), false);
  all.add("an ingest token", cluster.ingest_token, false);
  all.add_table("[channels]", cluster.channel_defaults);
  for (const auto& [name, values] : cluster.channels)
    all.add_table(fmt::format("[channels.{}]", name), values);
  for (const auto& [name, cdn] : cluster.cdns)
    all.add(fmt::format("a key of [cdns.{}]", name), cdn.key, true);
  all.add_table("the origins", cluster.settings.at(Role::kOrigin));
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role == Role::kOrigin) all.add_table("the origins", node.settings);
    if (node.public_key && !node.joined_cell) all.add("a key of " + node.name, node.public_key->hex(), false);
  }
  return std::move(all.keys);
}

std::string list_shared_keys(const Cluster& cluster) {
  std::string lines;
  const auto add = [&](std::string_view holder, std::string_view key) {
    lines += fmt::format("{} {}\n", mark_of_key(holder, key), holder);
  };
  for (const std::string_view name : {secret::kSessionKeys, secret::kEntryKeys}) {
    for (const std::string& key : read_keys(cluster, name).value_or(std::vector<std::string>()))
      add(fmt::format("a key in {}", name), key);
  }
  if (const auto chain = read_file(cluster.resolve(HttpsSettings().certificate)))
    add(kCertificateHolder, *chain);
  return lines;
}

std::string_view certificate_among(std::string_view shared) {
  while (!shared.empty()) {
    std::string_view holder = take_until(shared, '\n');
    if (const std::string_view mark = take_until(holder, ' '); holder == kCertificateHolder) return mark;
  }
  return {};
}

bool is_withdrawn_certificate(std::string_view chain, const timeline::Editions& editions) {
  const std::string mark = mark_of_key(kCertificateHolder, chain);
  return editions.last && has_mark(editions.withdrawn.view(), mark) &&
         certificate_among(shared_keys_in(*editions.last)) != mark;
}

Result<> revives_no_key(const KeysOfEdition& next, const KeysOfEdition& last, std::string_view withdrawn,
                        bool reinstates) {
  if (next.file.admin_key != last.file.admin_key) return {};
  constexpr std::string_view kIfMeant =
      ". If that is meant, give `tidewave apply` --overwrite in the folder that applied last";
  for (const auto& [serial, host] : last.file.revoked) {
    if (!reinstates && !next.file.revoked.contains(serial))
      return fail("the file lacks the [[revoked]] table of certificate {} of {}, which would work again{}",
                  serial, host, kIfMeant);
  }
  const KeySet in_force = all_keys_of(last);
  for (const Key& key : all_keys_of(next)) {
    if (in_force.contains(key) || (reinstates && key.is_hand_written) || !has_mark(withdrawn, key.mark))
      continue;
    return fail(
        "this would bring back {} that was withdrawn{}", key.holder,
        key.is_hand_written ? kIfMeant : "; copy cluster.toml and secrets/ from the folder that replaced it");
  }
  return {};
}

std::string withdrawn_by(const KeysOfEdition& next, const KeysOfEdition& last) {
  if (next.file.admin_key != last.file.admin_key) return "";
  const KeySet kept = all_keys_of({next.file, next.shared.empty() ? last.shared : next.shared});
  std::string marks;
  for (const Key& key : all_keys_of(last)) {
    if (!kept.contains(key)) marks += key.mark;
  }
  return marks;
}

}  // namespace tidewave::config
