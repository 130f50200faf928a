#include "migration/convert_notes.h"

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

namespace tidewave::migration {
namespace {

ingest::ChannelNote channel_note_of(const old::ChannelNote& was, const timeline::Event* live,
                                    timeline::StreamClock now) {
  ingest::ChannelNote note{.taken_down = was.taken_down,
                           .operator_ended = was.operator_ended,
                           .last_run = was.last_run,
                           .active = was.active,
                           .due = now,
                           .is_live = live != nullptr,
                           .needs_place = was.needs_place,
                           .counting_since = now,
                           .retention = was.policy.retention,
                           .retentions = was.retentions,
                           .cleared = was.cleared};
  if (live != nullptr) note.retention = std::max(note.retention, live->policy.retention);
  for (const ingest::OriginIndex origin : ingest::kEveryOrigin)
    note.last_orders.at(origin) = convert(was.last_orders.at(origin));
  return note;
}

ingest::OrderNote order_of(const old::OrderNote& was) {
  return {.id = was.id,
          .position = was.position,
          .decided = was.decided,
          .verdict = static_cast<ingest::IngestResult::Kind>(was.verdict),
          .message = was.message};
}

void add_channel(ingest::NoteEdits& notes, const std::string& name, ChannelTables tables) {
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<ChannelTables>>>([&](auto at) {
    for (auto& [key, note] : boost::pfr::get<at>(tables))
      boost::pfr::get<at>(notes)[fmt::format("{}/{}", name, key)] = std::move(note);
  });
}

}  // namespace

ingest::NoteEdits convert_notes(const old::Tables<v2::Table>& tables, const timeline::State& state) {
  ingest::NoteEdits notes;
  for (const auto& [key, order] : tables.orders) notes.orders[key] = order_of(order);
  for (const auto& [name, note] : tables.channels) {
    const timeline::Channel* events = state.channel(name);
    const timeline::Event* live = events == nullptr || events->newest().ended ? nullptr : &events->newest();
    notes.channels[name] = channel_note_of(note, live, state.clock());

    const OldChannel channel(tables, name);
    ChannelTables converted;
    add_names(converted, name, tables.names);
    add_resolve_runs(converted, channel, state.clock());
    add_sequencer_state(converted, channel, live);
    add_channel(notes, name, std::move(converted));
  }
  return notes;
}

}  // namespace tidewave::migration
