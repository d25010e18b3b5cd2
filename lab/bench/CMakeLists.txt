pkg_check_modules(enet REQUIRED IMPORTED_TARGET libenet)
tidewater_component(bench tw_lab_network tw_skyline_brawl tw_trial PkgConfig::enet)
