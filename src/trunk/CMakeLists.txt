tidewater_component(trunk tw_mesh)
