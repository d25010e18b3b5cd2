tidewater_tests(recording_live LIVE tw_cli tw_client tw_lab_mesh)
target_compile_definitions(recording_live_test PRIVATE
  TIDEWATER_PROGRAM="$<TARGET_FILE:tidewater>" HEAVY_BRAWL="$<TARGET_FILE:heavy_brawl>"
  SKYLINE_BRAWL="$<TARGET_FILE:skyline_brawl>")
add_dependencies(recording_live_test tidewater heavy_brawl)
