pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
find_package(nlohmann_json REQUIRED)
tidewater_component(match tw_spec PkgConfig::xxhash PkgConfig::zstd nlohmann_json::nlohmann_json)
