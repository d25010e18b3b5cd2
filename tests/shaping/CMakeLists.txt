tidewater_tests(shaping tw_shaping)
