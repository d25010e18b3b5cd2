tidewater_component(house tw_sim)
