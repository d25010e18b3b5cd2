find_package(tomlplusplus REQUIRED)
tidewater_component(config tw_crypto tw_net tomlplusplus::tomlplusplus)
