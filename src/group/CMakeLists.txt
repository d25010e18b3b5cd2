find_package(absl REQUIRED)
tidewater_component(group tw_trunk absl::node_hash_map)
