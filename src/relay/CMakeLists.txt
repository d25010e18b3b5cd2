find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
tidewater_component(relay tw_control tw_net tw_shard tw_store tw_xdp spdlog::spdlog Threads::Threads)
