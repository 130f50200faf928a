#include "ops/control/editions.h"

#include "base/codec.h"
#include "base/text.h"
#include "config/editions.h"
#include "config/folder.h"
#include "config/host_settings.h"
#include "config/keys.h"
#include "config/network_files.h"
#include "config/node_keys.h"
#include "config/operator_tokens.h"
#include "config/secrets.h"

namespace tidewave::ops {
namespace {

bool has_edition_of(const config::Cluster& cluster, const timeline::Editions& editions) {
  return editions.last && editions.last->admin_key == cluster.admin_key.hex();
}

bool runs_at_a_shield(Orders& orders, const config::Cluster& cluster) {
  const auto has_it = [&](const NodeReport& shield) { return shield.revision == cluster.revision; };
  return !orders.those_that(cluster.with_role(Role::kShield), has_it).empty();
}

Result<> put_edition(Orders& orders, const timeline::PutEdition& change, bool reinstates) {
  Command order{"put-edition", {{"change", to_base64(codec::encode(change))}}};
  if (reinstates) order.arguments["reinstates"];
  return orders.order_an_origin(std::move(order)).map([](const std::string&) {});
}

std::string certificate_name() {
  return std::filesystem::path(config::HttpsSettings().certificate).filename();
}

bool differs_from_folder(const config::Cluster& cluster, const config::ParcelFiles& files,
                         const std::string& name) {
  const auto sent = files.find(name);
  return sent != files.end() && text_of_secret(cluster, name) != sent->second;
}

bool has_other_shared_keys(const config::Cluster& cluster, const timeline::Editions& editions) {
  const config::ParcelFiles files = secrets_in_force(cluster, editions);
  return std::ranges::any_of(config::secrets_of(Role::kEdge), [&](const std::string& name) {
    return !files.contains(name) || differs_from_folder(cluster, files, name);
  });
}

// `apply` takes them from secrets/, whatever the file says. 0.5.0 counted no rotation for them.
bool has_other_ingest_tokens(config::Cluster cluster, const timeline::Editions& editions) {
  const auto in_force = config::parse(cluster.file, text_in_force(editions));
  if (!in_force) return false;
  const bool is_same_in_file =
      std::exchange(cluster.ingest_token, in_force->ingest_token).hex() == in_force->ingest_token.hex();
  return config::read_ingest_tokens(cluster) ? !config::check_ingest_tokens(cluster) : !is_same_in_file;
}

}  // namespace

Result<timeline::Editions> read_editions(Orders& orders) {
  return orders.order_an_origin({"read-editions"}).and_then([](const std::string& reply) {
    return codec::decode<timeline::Editions>(from_base64(reply).value_or(""));
  });
}

std::string_view text_in_force(const timeline::Editions& editions) {
  return (editions.last ? editions.last->text : editions.previous_text).view();
}

bool made_the_last(const config::Cluster& cluster, const timeline::Editions& editions) {
  if (!has_edition_of(cluster, editions)) return false;
  const config::EditionName last{editions.last->number, config::revision_of(editions.last->text.view())};
  const auto is_it = [&](const config::EditionName& one) { return one.line() == last.line(); };
  // On one machine, a shield commits the file that it runs on.
  return std::ranges::any_of(editions_in(cluster), is_it) ||
         (!spans_machines(cluster) && edition_of(cluster));
}

config::ParcelFiles secrets_in_force(const config::Cluster& cluster, const timeline::Editions& editions) {
  config::ParcelFiles files;
  const auto keys = config::NodeKeys::read(cluster);
  if (!keys || !has_edition_of(cluster, editions)) return files;
  for (const config::NodeConfig& node : cluster.nodes) {
    const auto parcel = keys->secret_of(cluster, node).and_then([&](const std::string& secret) {
      return config::open_parcel(*editions.last, node.name, secret);
    });
    files.merge(parcel.value_or(config::ParcelFiles()));
  }
  return files;
}

bool has_other_certificate(const config::Cluster& cluster, const timeline::Editions& editions) {
  if (!has_edition_of(cluster, editions)) return false;
  if (const std::string_view listed = config::shared_keys_in(*editions.last); !listed.empty())
    return config::certificate_among(listed) != config::certificate_among(list_shared_keys(cluster));
  return differs_from_folder(cluster, secrets_in_force(cluster, editions), certificate_name());
}

Result<> has_newest_secrets(const config::Cluster& cluster, const timeline::Editions& editions) {
  if (!has_edition_of(cluster, editions) || made_the_last(cluster, editions)) return {};
  const bool has_rotated = key_rotations(cluster) > editions.last->rotations;
  if (!has_other_certificate(cluster, editions) && (has_rotated || !has_other_shared_keys(cluster, editions)))
    return {};
  return fail(
      "another folder has applied keys or certificates that this one lacks; copy them from its secrets/");
}

Result<> fits_the_log(Orders& orders, const config::Cluster& cluster, bool reinstates) {
  if (!fits_in_the_log(cluster)) return {};
  Command order{"judge-file",
                {{"file", std::string(cluster.text.view())}, {"keys", list_shared_keys(cluster)}}};
  if (reinstates) order.arguments["reinstates"];
  const std::string objection = orders.order_an_origin(std::move(order)).value_or("");
  return objection.empty() ? Result<>() : fail("{}", objection);
}

Result<> undoes_nothing_unseen(const config::Cluster& cluster, const timeline::Editions& editions) {
  const bool is_first = !editions.last;
  if (is_first ? !spans_machines(cluster)
               : !has_edition_of(cluster, editions) || made_the_last(cluster, editions))
    return {};
  const std::string revision = config::revision_of(text_in_force(editions));
  std::vector<config::EditionName> own = editions_in(cluster);
  // Until the first edition, the origins may run on any export of this folder.
  if (!is_first && own.size() > 1) own.resize(1);
  if (revision != cluster.revision &&
      std::ranges::count(own, revision, &config::EditionName::revision) == 0) {
    return fail(
        "another folder has applied settings that this one lacks. `tidewave apply --diff` shows what would "
        "be "
        "undone. Take over what should stay, and then give `tidewave apply` --overwrite");
  }
  if (is_first) return {};
  if (packed_networks(cluster) != config::networks_in(*editions.last)) {
    return fail(
        "another folder has applied other networks files than this one has. If these should replace them, "
        "give `tidewave apply` --overwrite");
  }
  if (!has_other_certificate(cluster, editions) && !has_other_shared_keys(cluster, editions)) return {};
  return fail(
      "another folder has applied keys or certificates that this one lacks. Copy them from its secrets/, and "
      "then give `tidewave apply` --overwrite");
}

Result<> can_commit(const config::Cluster& cluster, const timeline::Editions& editions) {
  if (has_edition_of(cluster, editions) && editions.last->rotations > key_rotations(cluster)) {
    return fail(
        "the cluster has keys from a later rotation than this folder's; copy secrets/ and `{}` from the "
        "folder that rotated them",
        config::kKeyRotationsFile);
  }
  if (has_edition_of(cluster, editions) && editions.last->rotations == key_rotations(cluster) &&
      !made_the_last(cluster, editions) && has_other_ingest_tokens(cluster, editions)) {
    return fail(
        "another folder has applied other ingest tokens than this one has; copy cluster.toml and secrets/ "
        "from there");
  }
  return fits_in_the_log(cluster);
}

Result<std::uint64_t> commit_edition(Orders& orders, const config::Cluster& cluster,
                                     const timeline::Editions& editions, bool reinstates) {
  return can_commit(cluster, editions)
      .and_then([&] {
        return name_edition(cluster, has_edition_of(cluster, editions) ? editions.last->number : 0);
      })
      .and_then([&](const config::EditionName& name) { return sign_edition(cluster, name.number); })
      .and_then([&](const timeline::Edition& edition) {
        const Bytes before_the_first = editions.last ? Bytes() : editions.previous_text;
        return put_edition(orders, {edition, editions.last_number(), before_the_first}, reinstates).map([&] {
          return edition.number;
        });
      });
}

Result<timeline::Editions> commit_running_edition(Orders& orders, const config::Cluster& cluster) {
  return read_editions(orders).and_then(
      [&](const timeline::Editions& editions) -> Result<timeline::Editions> {
        if (editions.last || editions.previous_text.view() != cluster.text.view()) return editions;
        // Another `invite` may be quicker.
        const auto committed = commit_edition(orders, cluster, editions);
        auto now = read_editions(orders);
        return committed || (now && now->last) ? now : fail(committed.error());
      });
}

Result<> commit_first_edition(Orders& orders, const config::Cluster& cluster) {
  return read_editions(orders).and_then([&](const timeline::Editions& editions) -> Result<> {
    if (has_edition_of(cluster, editions)) return {};
    return commit_reloaded_edition(orders, cluster);
  });
}

Result<> commit_reloaded_edition(Orders& orders, const config::Cluster& cluster) {
  if (!runs_at_a_shield(orders, cluster)) return {};
  const auto is_committed = [&](const timeline::Editions& editions) {
    return has_edition_of(cluster, editions) && text_in_force(editions) == cluster.text.view();
  };
  return read_editions(orders).and_then([&](const timeline::Editions& editions) -> Result<> {
    if (is_committed(editions)) return {};
    const Result<> committed = undoes_nothing_unseen(cluster, editions).and_then([&] {
      return commit_edition(orders, cluster, editions).map([](std::uint64_t) {});
    });
    // The shield may have been quicker.
    return committed || read_editions(orders).map(is_committed).value_or(false) ? Result<>() : committed;
  });
}

}  // namespace tidewave::ops
