tidewater_component(shaping tw_base fmt::fmt)
