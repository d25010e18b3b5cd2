tidewater_component(control tw_trunk)
