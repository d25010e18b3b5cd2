find_package(nlohmann_json REQUIRED)
tidewater_tests(audit LIVE tw_audit tw_protocol nlohmann_json::nlohmann_json)
