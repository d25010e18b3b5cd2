tidewater_component(net tw_base)
add_subdirectory(xdp)
