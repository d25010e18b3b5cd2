tidewater_tests(report tw_report)
