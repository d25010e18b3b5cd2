tidewater_component(fleet tw_control tw_trial tw_wire PkgConfig::http_client PkgConfig::zstd)
