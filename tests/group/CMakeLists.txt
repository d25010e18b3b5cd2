tidewater_tests(group tw_group)
