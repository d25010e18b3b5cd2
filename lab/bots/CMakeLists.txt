find_package(absl REQUIRED)
tidewater_component(bots tw_client tw_history tw_lab_mesh absl::inlined_vector)
