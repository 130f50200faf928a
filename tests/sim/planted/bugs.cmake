# Shows that the simulator catches bugs. The target `planted` builds it once for each bug below, with an edited copy
# of one source file linked ahead of the real one, and fails unless some seed then breaks the expected promise.
add_custom_target(planted)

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

function(plant name file find put expected)
  edit_copy(${name} ${file} "${find}" "${put}" ${ARGN})
  add_executable(simulate_${name} EXCLUDE_FROM_ALL ${edited} $<TARGET_OBJECTS:simulate>)
  target_compile_options(simulate_${name} PRIVATE -w)
  target_link_libraries(simulate_${name} PRIVATE simulator)
  add_custom_target(catch_${name} VERBATIM COMMAND simulate_${name} --seeds 2000 --expect ${expected})
  add_dependencies(planted catch_${name})
endfunction()

plant(ack_after_one_copy origin/storage/replicator.cc ">= kQuorum" ">= 1" "one copy")
plant(segment_not_synced origin/storage/object_store.cc
  "disk_.sync(writes_.at(digest).lane, path_of(digest)," "disk_.remove(writes_.at(digest).lane, \"nothing\"," "one copy")
plant(listed_object_deleted origin/storage/reconciler.cc "std::ranges::binary_search(in_use," "false && std::ranges::binary_search(in_use,"
  "one copy")
plant(vote_not_synced origin/storage/journal.cc
  "then(finish, [this, finish] { disk_.sync(kLane, kJournalPath, finish)" "then(finish, [finish] { finish({})"
  "lost|backwards|changed")
# The term history turns this loss into an origin that stays out, so it is planted with and without it.
plant(vote_before_catching_up origin/consensus/replica.cc "return may_rejoin(" "return true ? Result<>() : may_rejoin("
  "lost|backwards|changed" "upload_clock_, peers_.incarnation(context.self)," "upload_clock_, 0,")
plant(vote_before_catching_up_with_term_history origin/consensus/replica.cc "return may_rejoin("
  "return true ? Result<>() : may_rejoin(" "not repaired")
plant(refresh_skips_the_floor shield/refresher.cc "!floor || *floor > state().position()" "!floor" backwards)
plant(refresh_trusts_one_origin shield/refresher.cc
  "if (accepted.size() < 2) return std::nullopt" "if (accepted.size() < 2) return accepted.empty() ? std::nullopt : std::optional(accepted.front())" backwards)
plant(age_counted_from_receipt cache/replication/follower.cc "began = sent -" "began = received -" backwards)
plant(relay_hides_its_age cache/cell_server.cc ".age = *age" ".age = 0us" backwards)
plant(stale_playlist_served edge/serve/read_barrier.cc "refresh.at >= arrived - delta" "true" backwards)
plant(version_served_unsettled edge/serve/read_barrier.cc "receipt.at + settling_time(delta) > now" "false" backwards)
plant(checksum_not_checked base/digest.cc "Digest::of(bytes.view()) != published" "false" "wrong bytes")

# Likewise for overload control: with one rule taken out, the case that needs it must fail.
function(take_out name file find put case)
  edit_copy(${name} overload/${file} "${find}" "${put}")
  add_executable(simulate_${name} EXCLUDE_FROM_ALL ${edited} $<TARGET_OBJECTS:simulate_overload>)
  target_compile_options(simulate_${name} PRIVATE -w)
  target_link_libraries(simulate_${name} PRIVATE load_model)
  add_custom_target(catch_${name} VERBATIM COMMAND simulate_${name} --only ${case} --seeds 20 --expect-failure)
  add_dependencies(planted catch_${name})
endfunction()

take_out(no_processor_limit admission/controller.cc "places_for_admission(situation, full_cost, now)" "kUnlimited" ramp-processor)
take_out(no_lowering admission/controller.cc "decision.is_short = " "decision.is_short = false && " halve-site-processor)
take_out(no_moves admission/controller.cc "now - *short_since_ >= kLoadWindow" "false" halve-edge-processor)
take_out(no_pacing pacing/loop_control.cc "set_rate(rates.segments)" "set_rate(kUnlimited)" halve-site-link)
take_out(no_fair_share pacing/loop_control.cc "set_rate(rates.excess)" "set_rate(kUnlimited)" greedy-token)
take_out(bookings_always_count admission/session_table.cc "lapsed && were_in_the_way" "false" repeated-masters)

# Likewise for ingest: with each bug, the rough packager's oracle must report the expected fault in that setting.
add_library(rough_broadcasts OBJECT EXCLUDE_FROM_ALL src/ingest/broadcast_test.cc)
target_link_libraries(rough_broadcasts PUBLIC ingest_rig tidewave_origin test_support)

function(mislist name file find put setting expected)
  edit_copy(${name} ingest/${file} "${find}" "${put}")
  add_executable(ingest_${name} EXCLUDE_FROM_ALL ${edited})
  target_compile_options(ingest_${name} PRIVATE -w)
  target_link_libraries(ingest_${name} PRIVATE rough_broadcasts)
  add_custom_target(catch_${name} VERBATIM
    COMMAND sh -c "$<TARGET_FILE:ingest_${name}> --gtest_filter=*/${setting} | grep -m 1 '^wrong:.*${expected}'")
  add_dependencies(planted catch_${name})
endfunction()

mislist(late_is_acknowledged reply.cc "!has_unpublished_file(*name, sequence, is_published)" true named_stall untrue)
mislist(hole_is_unmarked rows.cc "begin_period(channel_, run_, family_.id, ready)" "return add(ready)" named_stall "no discontinuity")
mislist(any_marker_ends ending.cc "&run == air || follows(run, *air)" true named_backup "false end")
mislist(backup_from_its_start sources.cc "if (is_beside) from" "if (false) from" named_backup "stale switch")
mislist(span_is_endless derived.cc "born_ <= run.last ||" "true ||" derived_badlink "no discontinuity")
mislist(any_bytes_will_do derived_binding.cc "is_within(file, from, run_.last, place_.feed.segment) && is_late_enough"
  true derived_ordinary lost)
mislist(any_init_will_do derived_binding.cc "if (sent >= from && !is_earlier_runs(file))" "if (true)" derived_badlink "wrong init")
mislist(encoders_are_one evidence.cc "return is_taken &&" "return false &&" derived_rivals "wrong init")
