find_package(nlohmann_json REQUIRED)
tidewater_tests(audit LIVE tw_audit nlohmann_json::nlohmann_json)
