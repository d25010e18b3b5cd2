tidewater_tests(client tw_client tw_shaping)
