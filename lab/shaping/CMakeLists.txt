tidewater_component(shaping tw_base)
