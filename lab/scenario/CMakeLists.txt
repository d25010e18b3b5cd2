find_package(absl REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)
tidewater_component(scenario tw_config tw_shaping absl::strings ${CSV_LIBRARY})
