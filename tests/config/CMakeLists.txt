tidewater_tests(config tw_config)
