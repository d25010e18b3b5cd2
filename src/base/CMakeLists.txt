find_package(fmt REQUIRED)
tidewater_component(base fmt::fmt-header-only)
