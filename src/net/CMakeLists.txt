tidewater_component(net tw_base fmt::fmt)
add_subdirectory(xdp)
