find_package(nlohmann_json REQUIRED)
tidewater_component(game_check tw_game tw_match tw_protocol nlohmann_json::nlohmann_json)
