tidewater_component(net tw_base)
