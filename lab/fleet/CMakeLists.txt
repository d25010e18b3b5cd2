tidewater_component(fleet tw_trial PkgConfig::http_client)
