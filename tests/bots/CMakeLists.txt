tidewater_tests(bots tw_wire)
