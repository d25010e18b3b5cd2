tidewater_tests(store tw_store)
