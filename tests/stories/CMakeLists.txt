tidewater_tests(stories tw_sim)
