tidewater_tests(cli LIVE tw_cli tw_client tw_lab_mesh)
target_compile_definitions(cli_test PRIVATE
  TIDEWATER_PROGRAM="$<TARGET_FILE:tidewater>" HEAVY_BRAWL="$<TARGET_FILE:heavy_brawl>")
add_dependencies(cli_test tidewater heavy_brawl)
