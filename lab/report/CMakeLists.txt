tidewater_component(report tw_api tw_history tw_scenario)
