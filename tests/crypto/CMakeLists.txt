tidewater_tests(crypto tw_crypto)
