# Shows that the simulator catches bugs. The target `planted` builds it once for each bug below, with an edited copy
# of one source file linked ahead of the real one, and fails unless some seed then breaks the expected promise.
add_custom_target(planted)
# Those of promises 1 to 3, which CI runs.
add_custom_target(planted_promises)
add_dependencies(planted planted_promises)

# A further pair of texts is a second edit.
function(edit_copy name file find put)
  set(edited ${PROJECT_BINARY_DIR}/planted/${name}.cc)
  if(ARGN)
    set(second COMMAND ${CMAKE_COMMAND} -DFROM=${edited} -DTO=${edited} -DFIND=${ARGV4} -DPUT=${ARGV5}
               -P ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/plant.cmake)
  endif()
  add_custom_command(OUTPUT ${edited} DEPENDS src/${file} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DFROM=${PROJECT_SOURCE_DIR}/src/${file} -DTO=${edited} -DFIND=${find} -DPUT=${put}
            -P ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/plant.cmake
    ${second})
  set(edited ${edited} PARENT_SCOPE)
endfunction()

# The simulator is also given `simulate_options`, if that is set.
function(plant name file find put expected)
  edit_copy(${name} ${file} "${find}" "${put}" ${ARGN})
  add_executable(simulate_${name} EXCLUDE_FROM_ALL ${edited} $<TARGET_OBJECTS:simulate>)
  target_compile_options(simulate_${name} PRIVATE -w)
  target_link_libraries(simulate_${name} PRIVATE simulator)
  add_custom_target(catch_${name} VERBATIM COMMAND simulate_${name} ${simulate_options} --seeds 2000 --expect ${expected})
  add_dependencies(planted_promises catch_${name})
endfunction()

plant(ack_after_one_copy origin/storage/replicator.cc ">= kQuorum" ">= 1" "one copy")
set(simulate_options --sent-to-all)
plant(offer_is_believed origin/storage/object_server.cc "take_copy(copy, {terms.has_priority}, done)" "done(kCopyStored)" "one copy")
plant(copy_is_told_before_its_sync origin/storage/replicator.cc "if (origin == self_)"
  "if (origin == self_ && (spread_news(upload->digest, scheduler_.now()), true))" "one copy")
unset(simulate_options)
plant(segment_not_synced origin/storage/object_store.cc
  "disk_.sync(writes_.at(digest).lane, path_of(digest)," "disk_.remove(writes_.at(digest).lane, \"nothing\"," "one copy")
plant(listed_object_deleted origin/storage/reconciler.cc "std::ranges::binary_search(in_use," "false && std::ranges::binary_search(in_use,"
  "one copy")
plant(sealed_segment_deleted origin/storage/reconciler.cc "done += list_page(page)" "++done" "one copy")
plant(vote_not_synced origin/storage/journal.cc
  "then(finish, [this, finish] { disk_.sync(kLane, kJournalPath, finish)" "then(finish, [finish] { finish({})"
  "lost|backwards|changed")
# The term history can turn this loss into an origin that stays out, so it is planted with and without it.
plant(vote_before_catching_up origin/consensus/replica.cc "if (!caught_up())" "if (!has_one_history())"
  "lost|backwards|changed" "upload_clock_, peers_.incarnation(context.self)," "upload_clock_, 0,")
plant(vote_before_catching_up_with_term_history origin/consensus/replica.cc "if (!caught_up())"
  "if (!has_one_history())" "not repaired|lost|backwards|changed")
plant(copies_not_repaired origin/storage/repair.cc "batches_ < kBatchesAtOnce" "false" "not repaired")
plant(entry_pushed_before_commit origin/consensus/paxos.cc "quorum(agrees)" "agrees(mine())"
  "lost|backwards|changed")

# The three rules for setting an origin aside (origin/consensus/paxos.h). The first has two halves.
set(rule_1 origin/consensus/paxos.cc "seats_.are_held_by(self_, origin)")
set(rule_2 origin/consensus/rejoin.cc "(start_up.seats_may_change)" "(false)")
set(simulate_options --set-aside)
plant(aside_still_votes ${rule_1} true "lost|backwards|changed")
plant(lone_start_during_a_return ${rule_2} "lost|backwards|changed")
unset(simulate_options)
# Some need an order of events that the simulator does not find. The model's script for each must fork.
function(plant_in_model name file find put script)
  edit_copy(${name} ${file} "${find}" "${put}")
  add_executable(model_${name} EXCLUDE_FROM_ALL ${edited} $<TARGET_OBJECTS:seats_model>)
  target_compile_options(model_${name} PRIVATE -w)
  target_link_libraries(model_${name} PRIVATE test_support tidewave_origin)
  add_custom_target(catch_${name} VERBATIM
    COMMAND sh -c "$<TARGET_FILE:model_${name}> --gtest_filter=*Script.${script} | grep -m1 -E 'the log has forked|a void entry is chosen'"
    DEPENDS model_${name})
  add_dependencies(planted_promises catch_${name})
endfunction()
add_library(seats_model OBJECT EXCLUDE_FROM_ALL src/origin/consensus/seats_test.cc
  src/origin/consensus/pipeline_model_test.cc)
target_link_libraries(seats_model PRIVATE test_support tidewave_origin)
plant_in_model(aside_is_counted ${rule_1} "(seats_.aside != self_)" TheOriginThatIsAsideIsNotCounted)
plant_in_model(aside_counts_others ${rule_1} "(seats_.aside != origin)" TheOriginThatIsAsideCountsNoQuorum)
plant_in_model(return_is_ignored ${rule_2} OnePeerIsNotEnoughWhileAReturnIsUnderWay)
plant_in_model(old_promise_counts origin/consensus/paxos.cc "peer_state->committed < seats_.since" false
  APromiseFromBeforeTheReturnDoesNotCount)

# The three rules for pipelined entries (origin/consensus/paxos.h).
plant_in_model(void_entry_is_taken origin/consensus/paxos.cc "stage->previous == chain_" true
  AnEntryIsVoidAfterAnotherThanTheOneOnWhichItWasDecided)
plant_in_model(pipeline_covers_older_entries origin/consensus/paxos.cc "last_accepted()) <= last" "last_accepted()) <= last + 9"
  ANewLeaderFinishesTheOldPipelineBeforeItBeginsOne)
plant_in_model(pipeline_is_not_taken_over origin/consensus/paxos.cc "theirs && has_all_of(*theirs)" false
  AnEmptiedOriginTakesOverAllThatItHelpedToChoose)

# Each rule of the read barrier's proof, from the origins down to a request.
plant(shield_lacks_what_was_accepted shield/refresher.cc "one.position <= state().position()" true backwards)
plant(shield_trusts_one_origin shield/refresher.cc "second = newest[1]" "second = newest[0]" backwards)
plant(shield_takes_the_later_proof shield/refresher.cc "std::min(newest[0].proven, second.proven)"
  "std::max(newest[0].proven, second.proven)" backwards)
plant(shield_confirms_at_once shield/refresher.cc ".proven = proven_" ".proven = scheduler_.now()" backwards)
plant(relay_confirms_at_once cache/replication/follower.cc ".proven = newest_proven_" ".proven = scheduler_.now()" backwards)
plant(any_echo_is_a_proof cache/replication/subscription.cc "arrival.reached <= reply.made - reply.proof_age" true backwards)
plant(another_probe_counts cache/replication/subscription.cc "probes.front())" "probes.back())" backwards)
plant(arrival_is_backdated edge/serve/worker.cc ".arrived = context_.loop.now()" ".arrived = context_.loop.now() - 50ms"
  backwards)
set(barrier edge/serve/worker_context.cc "barrier.has_proof(pending.arrived)")
plant(plain_request_needs_no_proof ${barrier}
  "barrier.has_proof(pending.options.block_until ? pending.arrived : Instant())" backwards)
plant(blocking_reload_needs_no_proof ${barrier}
  "barrier.has_proof(pending.options.block_until ? Instant() : pending.arrived)" backwards)
plant(unknown_segment_needs_no_proof edge/serve/object_handler.cc "!context_.barrier.has_proof(pending.arrived)" false
  "viewer refused")
set(simulate_options --frozen)
plant(clock_is_trusted ${barrier} "refreshed_at >= pending.arrived || barrier.has_proof(pending.arrived)" backwards)
unset(simulate_options)

plant(checksum_not_checked base/digest.cc "Digest::of(bytes) != published" "false" "wrong bytes")

# Likewise for overload control: with one rule taken out, the case that needs it must fail.
function(take_out name file find put case)
  edit_copy(${name} overload/${file} "${find}" "${put}")
  add_executable(simulate_${name} EXCLUDE_FROM_ALL ${edited} $<TARGET_OBJECTS:simulate_overload>)
  target_compile_options(simulate_${name} PRIVATE -w)
  target_link_libraries(simulate_${name} PRIVATE load_model)
  add_custom_target(catch_${name} VERBATIM COMMAND simulate_${name} --only ${case} --seeds 20 --expect-failure)
  add_dependencies(planted catch_${name})
endfunction()

take_out(no_processor_limit admission/processor.cc "measured = viewers_served(full_cost)" "measured = 1e9" ramp-processor)
take_out(no_lowering admission/controller.cc "if (lacking > 0 &&" "if (false &&" halve-site-processor)
take_out(no_moves admission/relief.cc "now - *short_since_ >= kLoadWindow" "false" halve-edge-quota)
take_out(no_pacing pacing/loop_control.cc "set_rate(rates.segments)" "set_rate(kUnlimited)" halve-site-link)
take_out(no_fair_share admission/controller.cc "has_no_spare || loop.paced_bytes > 0 ? 0" "true ? kUnlimited" greedy-token)
take_out(bookings_always_count admission/session_table.cc "lapsed && were_in_the_way" "false" repeated-masters)

# Likewise for ingest: with each bug, the oracle must find in these broadcasts what it does not find without it.
function(mislist name file find put broadcasts expected)
  edit_copy(${name} ingest/${file} "${find}" "${put}" ${ARGN})
  add_executable(ingest_${name} EXCLUDE_FROM_ALL ${edited} $<TARGET_OBJECTS:simulate_ingest>)
  target_compile_options(ingest_${name} PRIVATE -w)
  target_link_libraries(ingest_${name} PRIVATE packager)
  add_custom_target(catch_${name} VERBATIM
    COMMAND simulate_ingest ^${broadcasts} --seeds 40 --forbid ${expected} --breaches
    COMMAND ingest_${name} ^${broadcasts} --seeds 40 --expect ${expected} --breaches)
  add_dependencies(planted catch_${name})
endfunction()

mislist(late_is_acknowledged gateway/reply.cc "if (its == Fate::kListed)" "if (its == Fate::kListed || its == Fate::kPassed)"
  numbered/stall untrue:200)
mislist(hole_is_unmarked sequencer/tracks.cc "list_filler(context_, spot, missing)" "if (!missing) list_filler(context_, spot)"
  numbered/lapses wrong:slip "has_step_to_silence()) return nullptr" "has_step_to_silence()) return has_hole ? front() : nullptr")
mislist(tag_is_ignored sequencer/tracks.cc "if (!is_tagged(pending))" "if (true)" numbered/delays wrong:no-discontinuity)
mislist(any_marker_ends sequencer/ending.cc "&run == &air || follows(run, air)" true numbered/stall wrong:false-end)
mislist(end_is_not_held sequencer/ending.cc "if (!context.output.reached(due))" "if (false)" numbered/crashes wrong:false-end)
mislist(backup_from_its_start sequencer/sources.cc "!time.is_before(pending, made_by(run, feed, sequence, pending))" false numbered/takeovers wrong:stale-takeover)
mislist(timestamps_never_wrap sequencer/run_time.cc "abs(abs(distance) - kWrap) > kWrap / 2" true
  numbered/own_cuts flaw:needless-discontinuity)
mislist(any_bytes_will_do resolve/resolve.cc "check_contents(channel, run->id, path, true)" "void()"
  fixed_number/crashes wrong:no-discontinuity)
mislist(any_init_will_do resolve/copies.cc "if (contents.size() == 1)" "if (contents.size() == 1 || name.shared)"
  numbered/replacement wrong:init)
mislist(any_key_opens resolve/lookup.cc "trial == Trial::kFails" false fixed_number/frozen wrong:key)
mislist(restart_goes_unseen resolve/appliances.cc "!fits(*dated_, std::max(floor, first_))" false
  new_names/restarts lost:v)
mislist(encoders_are_one resolve/resolve.cc "if (awaits_old_list(channel, run, arrival, playlist))" "if (false)"
  numbered/intruder wrong)
