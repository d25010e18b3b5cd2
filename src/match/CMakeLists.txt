pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
tidewater_component(match tw_mesh PkgConfig::xxhash)
