find_package(tomlplusplus REQUIRED)
tidewater_component(config tw_crypto tomlplusplus::tomlplusplus)
