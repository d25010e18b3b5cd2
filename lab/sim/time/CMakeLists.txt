tidewater_component(timeline tw_base)
