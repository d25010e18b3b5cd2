add_subdirectory(modules)
tidewater_tests(game tw_game tw_skyline_brawl test_modules)
add_dependencies(game_test neighbour wrecker)
target_compile_definitions(game_test PRIVATE
  NEIGHBOUR_MODULE="$<TARGET_FILE:neighbour>" WRECKER_MODULE="$<TARGET_FILE:wrecker>")
