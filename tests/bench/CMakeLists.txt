tidewater_tests(bench tw_bench)
