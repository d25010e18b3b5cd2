tidewater_tests(base tw_base)
