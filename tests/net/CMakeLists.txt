tidewater_tests(net tw_net)
