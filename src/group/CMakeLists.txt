tidewater_component(group tw_base)
