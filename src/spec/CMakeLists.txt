tidewater_component(spec tw_game tw_protocol)
