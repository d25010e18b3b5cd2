tidewater_tests(spectate tw_sim)
