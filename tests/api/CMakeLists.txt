tidewater_tests(api tw_api tw_skyline_brawl)
