tidewater_tests(history tw_history)
