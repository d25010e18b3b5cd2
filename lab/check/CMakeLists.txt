find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)
tidewater_component(check tw_history nlohmann_json::nlohmann_json Threads::Threads)
