// Makes editions (timeline/edition.h) from the operator's folder, and writes them into the hosts' folders.
//
// An export is an edition too, so files that are copied by hand and those that are applied have one order:
// the higher number wins. See journal/applying-settings.md.
#pragma once

#include "config/cluster.h"
#include "timeline/edition.h"

namespace tidewave::config {

// A line for each edition, with its number and its file's revision. A host's has the one that its folder
// holds. The operator's has the last ones that were made there, the newest first.
inline constexpr std::string_view kEditionFile = "edition";
// That edition, whole. A shield passes it on to the origins if they have an older one.
inline constexpr std::string_view kSignedEditionFile = "edition.signed";
// Keeps a cluster.toml that was changed by hand on a host, once an edition has taken its place.
inline constexpr std::string_view kReplacedFile = "cluster.toml.replaced";

struct EditionName {
  std::uint64_t number = 0;
  std::string revision;

  std::string line() const { return fmt::format("{} {}\n", number, revision); }
};

// The lines of the folder's kEditionFile.
std::vector<EditionName> editions_in(const Cluster& cluster);
// The first of them, or number 0.
EditionName last_edition(const Cluster& cluster);

Result<> fits_in_the_log(const Cluster& cluster);

// These two are for the operator's folder. The first notes a number above `after`, and above all before it.
Result<EditionName> name_edition(const Cluster& cluster, std::uint64_t after = 0);
// The same files always give the same parcels.
Result<timeline::Edition> sign_edition(const Cluster& cluster, std::uint64_t number);

using ParcelFiles = std::map<std::string, std::string>;  // By name in secrets/.
// What the edition carries for that node's host, if anything. `secret` is the node's own.
Result<ParcelFiles> open_parcel(const timeline::Edition& edition, const std::string& node,
                                const std::string& secret);
// Likewise with any key in the folder, which the nodes of one host share.
Result<ParcelFiles> open_parcel(const Cluster& cluster, const timeline::Edition& edition);

// What the edition carries of the sites' `networks_file`s, as packed_networks() gave it.
std::string_view networks_in(const timeline::Edition& edition);
// As list_shared_keys() gave them.
std::string_view shared_keys_in(const timeline::Edition& edition);

timeline::Edition signed_with(timeline::Edition edition, std::string_view admin_token);
bool is_signed_by(const timeline::Edition& edition, const PublicKey& admin_key);
// The one that the folder came with, if `cluster` is still that. Otherwise null.
timeline::SharedEdition edition_of(const Cluster& cluster);

// Whether nodes run from the operator's own folder, as on one machine. They never write to that.
bool is_operators_folder(const Cluster& cluster);
// Writes a verified edition into the folder of a host's cluster.toml, unless that has it or a later one.
// Several nodes and threads may do so at once.
Result<> install_edition(const std::filesystem::path& file, const timeline::Edition& edition);
// Writes the rest of one that a crash has left half written, as a new key beside an old certificate.
Result<> finish_edition(const std::filesystem::path& file);
// For a folder that is damaged: the next edition is then written whatever its number.
void forget_edition(const std::filesystem::path& file);

}  // namespace tidewave::config
