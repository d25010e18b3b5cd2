find_package(CLI11 REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
tidewater_component(cli tw_api tw_game_check tw_relay CLI11::CLI11 PkgConfig::systemd)

add_executable(tidewater main.cpp)
target_link_libraries(tidewater PRIVATE tw_cli)
add_dependencies(tidewater skyline_brawl)
