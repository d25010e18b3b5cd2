tidewater_tests(cli LIVE tw_cli tw_client tw_lab_mesh)
target_compile_definitions(cli_test PRIVATE
  TIDEWATER_PROGRAM="$<TARGET_FILE:tidewater>" HEAVY_BRAWL="$<TARGET_FILE:heavy_brawl>")
add_dependencies(cli_test tidewater heavy_brawl)

foreach(release 0.2.1 0.5.0 e3251b80 0.6.0 0.7.0)
  file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/released-${release}.tar.xz
       DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/released/${release})
endforeach()
set_source_files_properties(upgrade_test.cpp PROPERTIES COMPILE_DEFINITIONS RELEASED="${CMAKE_CURRENT_BINARY_DIR}/released")
target_link_libraries(cli_test PRIVATE lantern_rules)
if(NOT TIDEWATER_SANITIZE)
  set_source_files_properties(memory_test.cpp PROPERTIES COMPILE_DEFINITIONS TW_JEMALLOC)
endif()
add_dependencies(cli_test vandal)
set_source_files_properties(game_faults_test.cpp PROPERTIES COMPILE_DEFINITIONS VANDAL_MODULE="$<TARGET_FILE:vandal>")
add_dependencies(cli_test tally)
set_source_files_properties(builds_test.cpp PROPERTIES COMPILE_DEFINITIONS TALLY_MODULE="$<TARGET_FILE:tally>")
