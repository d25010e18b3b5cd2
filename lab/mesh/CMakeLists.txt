tidewater_component(lab_mesh tw_api tw_net tw_scenario)
