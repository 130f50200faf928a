#include "base/codec.h"
#include "migration/convert.h"

namespace tidewave::migration {
namespace {

// Before playlist format 3, periods were not numbered as the discontinuities are.
void renumber_periods(ingest::NoteEdits& notes, const std::string& channel, const timeline::Event& event) {
  std::optional<ingest::ChannelNote>* note = ingest::find_note(notes.channels, channel);
  if (note == nullptr || !*note || (*note)->periods.empty()) return;
  const ingest::PeriodId newest = (*note)->periods.back().id;
  ingest::PeriodId shift = 0;
  for (const auto& track : event.tracks) {
    if (track->blocks.empty()) continue;
    shift = std::max(shift, std::max(track->newest().placement.discontinuity_sequence, newest) - newest);
  }
  for (ingest::Period& period : (*note)->periods) period.id += shift;
  for (auto& [key, track] : notes.tracks) {
    if (track && key.starts_with(channel + '/')) track->period += shift;
  }
  for (auto& [key, family] : notes.families) {
    if (!family || !key.starts_with(channel + '/')) continue;
    family->period += shift;
    for (ingest::Row& row : family->rows) row.period += shift;
  }
}

}  // namespace

// Today's notes have the fields of 0.2.0's.
ingest::NoteEdits convert_notes(const v2::Ledger& ledger, const timeline::State& state) {
  using Tables = ingest::Tables<ingest::Table>;
  const Tables tables = codec::decode<Tables>(codec::encode(ledger.current_notes())).value();
  ingest::NoteEdits notes;
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<Tables>>>([&](auto at) {
    boost::pfr::get<at>(notes) = {boost::pfr::get<at>(tables).begin(), boost::pfr::get<at>(tables).end()};
  });
  for (const auto& [name, channel] : state.channels()) renumber_periods(notes, name, channel->newest());
  return notes;
}

}  // namespace tidewave::migration
