find_package(CLI11 REQUIRED)
tidewater_component(cli tw_api tw_game_check tw_relay CLI11::CLI11)

add_executable(tidewater main.cpp)
target_link_libraries(tidewater PRIVATE tw_cli)
add_dependencies(tidewater skyline_brawl)
