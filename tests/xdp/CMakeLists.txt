tidewater_tests(xdp tw_xdp tw_lab_network)
