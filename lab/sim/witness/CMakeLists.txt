tidewater_component(witness tw_game)
