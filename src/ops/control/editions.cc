#include "ops/control/editions.h"

#include "base/codec.h"
#include "base/text.h"
#include "config/editions.h"
#include "config/folder.h"

namespace tidewave::ops {
namespace {

bool has_edition_of(const config::Cluster& cluster, const timeline::Editions& editions) {
  return editions.last && editions.last->admin_key == cluster.admin_key.hex();
}

bool runs_at_a_shield(Orders& orders, const config::Cluster& cluster) {
  const auto has_it = [&](const NodeReport& shield) { return shield.revision == cluster.revision; };
  return !orders.those_that(cluster.with_role(Role::kShield), has_it).empty();
}

Result<> put_edition(Orders& orders, const timeline::PutEdition& change) {
  return orders.order_an_origin({"put-edition", {{"change", to_base64(codec::encode(change))}}})
      .map([](const std::string&) {});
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

Result<> undoes_nothing_unseen(const config::Cluster& cluster, const timeline::Editions& editions) {
  if (!has_edition_of(cluster, editions)) return {};
  const timeline::Edition& last = *editions.last;
  const std::string revision = config::revision_of(last.text.view());
  const std::vector<config::EditionName> own = editions_in(cluster);
  const auto is_it = [&](const auto& one) { return one.number == last.number && one.revision == revision; };
  if (std::ranges::any_of(own, is_it)) return {};
  // On one machine, a shield commits the file that it runs on.
  if (!spans_machines(cluster) && edition_of(cluster)) return {};
  const auto same_name = [](const auto& one, const auto& other) { return one.first == other.first; };
  const auto mine = sign_edition(cluster, 0);
  const bool has_same_keys = !mine || std::ranges::equal(mine->parcels, last.parcels, same_name);
  const bool knows_text = revision == cluster.revision || (!own.empty() && revision == own.front().revision);
  if (has_same_keys && knows_text) return {};
  if (knows_text && config::networks_in(*mine) != config::networks_in(last)) {
    return fail(
        "another folder has applied other networks files than this one has. If these should replace them, "
        "give "
        "`tidewave apply` --overwrite");
  }
  return fail(
      "another folder has applied {} that this one lacks. {}, and then give `tidewave apply` --overwrite",
      knows_text ? "keys or certificates" : "settings",
      knows_text ? "Copy them from its secrets/"
                 : "`tidewave apply --diff` shows what would be undone. Take over what should stay");
}

Result<> can_commit(const config::Cluster& cluster, const timeline::Editions& editions) {
  if (has_edition_of(cluster, editions) && editions.last->rotations > key_rotations(cluster)) {
    return fail(
        "the cluster has keys from a later rotation than this folder's; copy secrets/ and `{}` from the "
        "folder that rotated them",
        config::kKeyRotationsFile);
  }
  return fits_in_the_log(cluster);
}

Result<std::uint64_t> commit_edition(Orders& orders, const config::Cluster& cluster,
                                     const timeline::Editions& editions) {
  return can_commit(cluster, editions)
      .and_then([&] {
        return name_edition(cluster, has_edition_of(cluster, editions) ? editions.last->number : 0);
      })
      .and_then([&](const config::EditionName& name) { return sign_edition(cluster, name.number); })
      .and_then([&](const timeline::Edition& edition) {
        const Bytes before_the_first = editions.last ? Bytes() : editions.previous_text;
        return put_edition(orders, {edition, editions.last_number(), before_the_first}).map([&] {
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
