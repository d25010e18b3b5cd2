find_package(nlohmann_json REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
tidewater_component(api tw_config tw_game tw_protocol nlohmann_json::nlohmann_json PkgConfig::httplib)
target_compile_definitions(tw_api PUBLIC TIDEWATER_VERSION="${PROJECT_VERSION}")
