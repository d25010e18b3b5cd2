tidewater_component(mesh tw_spec)
