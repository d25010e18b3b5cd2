add_subdirectory(modules)
tidewater_tests(game tw_game tw_skyline_brawl test_modules)
