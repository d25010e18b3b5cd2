tidewater_tests(trunk tw_trunk)
