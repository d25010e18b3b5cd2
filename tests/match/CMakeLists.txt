tidewater_tests(match tw_match)
