pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
find_package(nlohmann_json REQUIRED)
tidewater_component(match tw_spec PkgConfig::xxhash PkgConfig::zstd nlohmann_json::nlohmann_json)
