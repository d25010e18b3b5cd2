tidewater_tests(gateway tw_client tw_gateway)
