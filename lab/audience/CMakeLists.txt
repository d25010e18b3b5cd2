tidewater_component(audience tw_bots tw_report)
