find_package(tomlplusplus REQUIRED)
tidewater_component(config tw_mesh tw_net tomlplusplus::tomlplusplus)
