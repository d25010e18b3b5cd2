tidewater_component(session tw_match)
