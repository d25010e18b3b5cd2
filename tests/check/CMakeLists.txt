tidewater_tests(check tw_check tw_witness test_modules)
