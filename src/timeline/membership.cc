#include "timeline/membership.h"

#include <algorithm>

#include "base/site_directory.h"
#include "timeline/names.h"

namespace tidewave::timeline {
namespace {

bool share_a_port(const JoinedEdge& one, const JoinedEdge& other) {
  return one.host == other.host && std::ranges::any_of(one.ports.all(), [&](std::uint16_t port) {
           return port != 0 && std::ranges::count(other.ports.all(), port) > 0;
         });
}

std::uint32_t first_cell_with_room(const Membership::Edges& edges) {
  std::map<std::uint32_t, std::size_t> sizes;
  for (const JoinedEdge& edge : edges) ++sizes[edge.cell];
  std::uint32_t cell = 0;
  while (sizes[cell] >= SiteDirectory::kReach) ++cell;
  return cell;
}

class MembershipEditor {
 public:
  MembershipEditor(Membership& membership, Duration clock) : all_(membership), clock_(clock) {}

  Result<> operator()(const Invitation& invitation) {
    if (all_.invitations.contains(invitation.id)) return {};
    if (all_.revoked->contains(invitation.id)) return fail("invitation {} is revoked", invitation.id);
    if (!is_channel_name(invitation.id) || !is_channel_name(invitation.site) ||
        invitation.lease < Membership::kShortestLease)
      return fail("an invitation needs an id, a site and a lease");
    if (all_.invitations.size() >= Membership::kMostInvitations)
      return fail("a cluster has at most {} invitations; revoke some", Membership::kMostInvitations);
    if (all_.invitations.size() + all_.revoked->size() >= Membership::kMostEverMade)
      return fail("a cluster can make {} invitations in its life", Membership::kMostEverMade);
    return store(invitation);
  }

  Result<> operator()(const ReplaceFiles& change) {
    const Invitation* known = all_.invitation(change.invitation);
    if (known == nullptr) return {};
    if (change.rotations < known->rotations)
      return fail("invitation {} has keys from a later rotation than this folder's", known->id);
    Invitation renewed = *known;
    renewed.files = change.files;
    renewed.rotations = change.rotations;
    return store(renewed);
  }

  Result<> operator()(JoinedEdge edge) {
    const Invitation* invitation = all_.invitation(edge.invitation);
    if (invitation == nullptr) return fail("there is no invitation {}", edge.invitation);
    const JoinedEdge* replaced = all_.edge(invitation->site, edge.name);
    if (auto room = has_room(*invitation, edge, replaced); !room) return room;

    all_.silent_to.erase(edge.name);
    auto& site = all_.sites[invitation->site];
    Membership::Edges edges = site ? *site : Membership::Edges();
    edge.cell = replaced == nullptr ? first_cell_with_room(edges) : replaced->cell;
    (replaced == nullptr ? edges.emplace_back() : edges[replaced - site->data()]) = std::move(edge);
    site = std::make_shared<Membership::Edges>(std::move(edges));
    return {};
  }

  Result<> operator()(const RevokeInvitation& change) {
    if (all_.revoked->contains(change.id)) return {};
    const Invitation* invitation = all_.invitation(change.id);
    if (invitation == nullptr) return fail("there is no invitation {}", change.id);
    if (change.if_unused && all_.count_edges(*invitation) > 0) return {};
    auto revoked = std::make_shared<std::map<std::string, std::string>>(*all_.revoked);
    revoked->emplace(change.id, invitation->serial);
    all_.revoked = std::move(revoked);
    all_.invitations.erase(change.id);
    remove_edges([&](const JoinedEdge& edge) { return edge.invitation == change.id; });
    return {};
  }

  Result<> operator()(const ExpireLeases& change) {
    std::erase_if(all_.silent_to, [&](const auto& one) { return one.second == change.origin; });
    std::set<std::string> expired;
    for (const auto& [site, edges] : all_.sites) {
      for (const JoinedEdge& edge : *edges) {
        const auto found = change.keys.find(edge.name);
        if (found == change.keys.end() || found->second != edge.key) continue;
        if (change.origin.empty() || !all_.silent_to.emplace(edge.name, change.origin).second)
          expired.insert(edge.name);
      }
    }
    remove_edges([&](const JoinedEdge& edge) { return expired.contains(edge.name); });
    return {};
  }

  Result<> operator()(const PutEdition& change) {
    Editions& editions = all_.editions;
    if (editions.last && editions.last->signature == change.edition.signature) return {};
    if (change.replaces.value_or(editions.last_number()) != editions.last_number() ||
        !editions.is_outranked_by(change.edition))
      return fail("other settings have been applied meanwhile");
    if (change.edition.text.size() > Edition::kLargestText)
      return fail("cluster.toml may take {} MiB", Edition::kLargestText >> 20);
    const Bytes& earlier =
        editions.last && change.previous_text.empty() ? editions.last->text : change.previous_text;
    if (earlier.view() != change.edition.text.view()) editions.previous_text = earlier;
    // A thief of the admin token may have withdrawn any key.
    if (editions.last && editions.last->admin_key != change.edition.admin_key) editions.withdrawn = {};
    if (!change.withdraws.empty()) {
      std::string marks = std::string(editions.withdrawn.view()).append(change.withdraws.view());
      marks.erase(0, marks.size() - std::min(marks.size(), Editions::kMostWithdrawn * Editions::kMarkSize));
      editions.withdrawn = Bytes(std::move(marks));
    }
    editions.last = std::make_shared<Edition>(change.edition);
    return {};
  }

 private:
  Result<> store(const Invitation& invitation) {
    if (invitation.files.size() > Membership::kLargestFiles)
      return fail("an edge's keys and certificates may take {} KiB", Membership::kLargestFiles >> 10);
    all_.invitations[invitation.id] = std::make_shared<Invitation>(invitation);
    return {};
  }

  Result<> has_room(const Invitation& invitation, const JoinedEdge& edge, const JoinedEdge* replaced) const {
    const bool is_counted = replaced != nullptr && replaced->invitation == invitation.id;
    if (!is_counted && all_.count_edges(invitation) >= invitation.max_edges)
      return fail("the token's limit of edges, {}, has been reached", invitation.max_edges);
    if (replaced == nullptr && all_.count_edges() >= Membership::kMostEdges)
      return fail("at most {} edges can join a cluster", Membership::kMostEdges);
    for (const auto& [site, edges] : all_.sites) {
      for (const JoinedEdge& other : *edges) {
        if (&other != replaced && (other.name == edge.name || share_a_port(other, edge)))
          return fail("{} has one of these ports of {}, until its lease expires", other.name, other.host);
      }
    }
    return {};
  }

  template <class Predicate>
  void remove_edges(const Predicate& leaves) {
    std::vector<FormerEdge> left;
    for (auto& [site, edges] : all_.sites) {
      if (std::ranges::none_of(*edges, leaves)) continue;
      for (const JoinedEdge& edge : *edges) {
        if (leaves(edge)) left.push_back({edge, site, clock_});
      }
      auto rest = std::make_shared<Membership::Edges>(*edges);
      std::erase_if(*rest, leaves);
      edges = std::move(rest);
    }
    std::erase_if(all_.sites, [](const auto& site) { return site.second->empty(); });
    if (!left.empty()) remember(left);
  }

  void remember(const std::vector<FormerEdge>& left) {
    std::set<std::string_view> names;
    for (const FormerEdge& one : left) {
      names.insert(one.edge.name);
      all_.silent_to.erase(one.edge.name);
    }
    std::vector<FormerEdge> former = *all_.former;
    std::erase_if(former, [&](const FormerEdge& one) {
      return names.contains(one.edge.name) || one.left_at + Membership::kFormerEdgesKeptFor < clock_;
    });
    former.insert(former.end(), left.begin(), left.end());
    if (former.size() > Membership::kMostEdges)
      former.erase(former.begin(), former.end() - Membership::kMostEdges);
    all_.former = std::make_shared<std::vector<FormerEdge>>(std::move(former));
  }

  Membership& all_;
  Duration clock_;
};

}  // namespace

const Invitation* Membership::invitation(std::string_view id) const {
  const auto found = invitations.find(id);
  return found == invitations.end() ? nullptr : found->second.get();
}

const JoinedEdge* Membership::edge(std::string_view site, std::string_view name) const {
  const auto edges = sites.find(site);
  if (edges == sites.end()) return nullptr;
  const auto found = std::ranges::find(*edges->second, name, &JoinedEdge::name);
  return found == edges->second->end() ? nullptr : &*found;
}

std::size_t Membership::count_edges() const {
  std::size_t count = 0;
  for (const auto& [site, edges] : sites) count += edges->size();
  return count;
}

std::size_t Membership::count_edges(const Invitation& of) const {
  const auto edges = sites.find(of.site);
  return edges == sites.end() ? 0 : std::ranges::count(*edges->second, of.id, &JoinedEdge::invitation);
}

bool Membership::well_formed() const {
  const auto is_invited = [this](const JoinedEdge& edge) { return invitation(edge.invitation) != nullptr; };
  return revoked && former &&
         std::ranges::all_of(invitations, [](const auto& one) { return one.second != nullptr; }) &&
         std::ranges::all_of(sites, [&](const auto& site) {
           return site.second && std::ranges::all_of(*site.second, is_invited);
         });
}

Result<> Membership::apply(const ChangeMembership& change, Duration stream_clock) {
  return std::visit(MembershipEditor(*this, stream_clock), change.what);
}

}  // namespace tidewave::timeline
