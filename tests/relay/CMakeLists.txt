tidewater_tests(relay LIVE tw_relay tw_skyline_brawl test_modules)
