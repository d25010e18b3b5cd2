add_custom_target(fuzzers)

add_library(tw_fuzz_mesh STATIC small_mesh.cpp)
target_link_libraries(tw_fuzz_mesh PUBLIC tw_shard tw_skyline_brawl)

# fuzzer(NAME LIBRARY...) makes fuzz/bin/NAME from NAME.cpp.
function(fuzzer name)
  add_executable(${name}_fuzzer ${name}.cpp entry.cpp)
  set_target_properties(${name}_fuzzer PROPERTIES
    OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/bin)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()

fuzzer(client tw_client)
fuzzer(control tw_fuzz_mesh tw_control tw_store)
fuzzer(players tw_fuzz_mesh)
fuzzer(seats tw_fuzz_mesh)
fuzzer(spectators tw_fuzz_mesh)
fuzzer(watcher tw_client)

fuzzer(delta tw_protocol)
fuzzer(down tw_protocol)
fuzzer(game_jobs tw_match)
fuzzer(gateway tw_gateway)
fuzzer(joining tw_control)
fuzzer(link tw_protocol)
fuzzer(mailbox tw_game)
fuzzer(recording tw_recording tw_skyline_brawl)
fuzzer(ticket tw_protocol)
fuzzer(trunk tw_trunk)
fuzzer(up tw_protocol)
