tidewater_tests(recording tw_api tw_sim tw_skyline_brawl)
