#include "cache/replication/entry_signatures.h"

namespace tidewave::cache {
namespace {

std::string claim_of_commit(const Digest& entry) {
  return "committed entry " + entry.hex();
}

std::string claim_of_snapshot(const Digest& snapshot) {
  return "snapshot " + snapshot.hex();
}

bool is_by_a_shield(const Transport& transport, std::string_view claim, std::string_view signature) {
  const std::optional<Caller> signer = transport.signer_of(claim, signature);
  return signer && signer->role == Role::kShield;
}

}  // namespace

std::string sign_entry(const Transport& shield, const Bytes& entry) {
  return shield.sign(claim_of_commit(Digest::of(entry.view())));
}

Result<> check_signature(const Transport& transport, const Update& update) {
  if (update.entries.empty()) return {};
  Digest vouched = Digest::of(update.entries.back().view());
  if (!is_by_a_shield(transport, claim_of_commit(vouched), update.signature))
    return fail("no shield in this edge's cluster.toml has signed its entry {}", update.last());
  timeline::Position position = update.last();
  for (auto encoded = update.entries.rbegin(); encoded != update.entries.rend(); ++encoded, --position) {
    if (Digest::of(encoded->view()) != vouched) return fail("its entry {} is forged", position);
    const auto entry = timeline::decode_entry(encoded->view());
    if (!entry || entry->position != position) return fail("its entry {} is out of place", position);
    vouched = entry->previous;
  }
  return {};
}

std::string sign_snapshot(const Transport& shield, const Digest& snapshot) {
  return shield.sign(claim_of_snapshot(snapshot));
}

bool is_signed_snapshot(const Transport& transport, const Digest& snapshot, std::string_view signature) {
  return is_by_a_shield(transport, claim_of_snapshot(snapshot), signature);
}

}  // namespace tidewave::cache
