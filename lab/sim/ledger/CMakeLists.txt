tidewater_component(ledger tw_game)
