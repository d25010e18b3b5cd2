tidewater_component(fleet tw_control tw_trial PkgConfig::http_client)
