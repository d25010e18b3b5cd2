tidewater_tests(trunk tw_shaping tw_shard)
