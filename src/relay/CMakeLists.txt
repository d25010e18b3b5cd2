find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
tidewater_component(relay tw_control tw_game_host tw_net tw_shard tw_store tw_xdp spdlog::spdlog Threads::Threads)

# For its huge pages: see shard_heap.cpp. The sanitizers bring allocators of their own.
if(NOT TIDEWATER_SANITIZE)
  target_link_libraries(tw_relay PUBLIC PkgConfig::jemalloc)
  target_compile_definitions(tw_relay PRIVATE TW_JEMALLOC)
endif()
