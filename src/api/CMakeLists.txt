find_package(nlohmann_json REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
tidewater_component(api tw_config nlohmann_json::nlohmann_json PkgConfig::httplib)
