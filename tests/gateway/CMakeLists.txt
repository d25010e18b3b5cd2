tidewater_tests(gateway tw_gateway)
