tidewater_tests(bots tw_bots)
