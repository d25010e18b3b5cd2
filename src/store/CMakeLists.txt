find_package(SQLite3 REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
tidewater_component(store tw_control SQLite::SQLite3 PkgConfig::xxhash)
