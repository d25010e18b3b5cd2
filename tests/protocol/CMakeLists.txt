tidewater_tests(protocol tw_protocol)
