add_executable(tidewater-logic-cost EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(tidewater-logic-cost PRIVATE tw_shard tw_client tw_net tw_shaping tw_skyline_brawl
  $<TARGET_NAME_IF_EXISTS:PkgConfig::jemalloc>)
