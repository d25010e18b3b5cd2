tidewater_component(mesh tw_protocol tw_game)
