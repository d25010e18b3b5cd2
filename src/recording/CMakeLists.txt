pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
tidewater_component(recording tw_group tw_match PkgConfig::zstd)
