tidewater_tests(session tw_shard)
