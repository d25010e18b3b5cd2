tidewater_tests(recording tw_sim)
