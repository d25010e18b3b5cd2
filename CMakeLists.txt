cmake_minimum_required(VERSION 3.25)
project(Tidewater VERSION 0.5.0 LANGUAGES C CXX)

include(cmake/Settings.cmake)
include(cmake/CompileTime.cmake)
include(cmake/Components.cmake)

if(TIDEWATER_SDK_ONLY)
  include(cmake/Sdk.cmake)
  return()
endif()

find_package(fmt REQUIRED GLOBAL)

# Lowest layer first. But for loading games, these use no sockets, disks, threads or clocks.
add_subdirectory(src/base)
add_subdirectory(src/crypto)
add_subdirectory(src/congestion)
add_subdirectory(src/protocol)
add_subdirectory(src/game)
add_subdirectory(src/spec)
add_subdirectory(src/trunk)
add_subdirectory(src/mesh)
add_subdirectory(src/group)
add_subdirectory(src/match)
add_subdirectory(src/recording)
add_subdirectory(src/session)
add_subdirectory(src/spectate)
add_subdirectory(src/exchange)
add_subdirectory(src/shard)
add_subdirectory(src/control)

# The shell around it.
add_subdirectory(src/config)
add_subdirectory(src/api)
add_subdirectory(src/store)
add_subdirectory(src/net)
add_subdirectory(src/game_host)
add_subdirectory(src/relay)
add_subdirectory(src/cli)

# The client library and the games.
add_subdirectory(src/client)
add_subdirectory(games/skyline_brawl)

include(cmake/Layers.cmake)
tidewater_check_layers(LOGIC
  base crypto congestion protocol spec trunk mesh group match recording session spectate exchange shard control client)

# The lab.
add_subdirectory(lab/api_burst)
add_subdirectory(lab/network)
add_subdirectory(lab/heavy_game)
add_subdirectory(lab/shaping)
add_subdirectory(lab/logic_cost)
add_subdirectory(lab/scenario)
add_subdirectory(lab/sim/time)
add_subdirectory(lab/mock_mesh)
add_subdirectory(lab/history)
add_subdirectory(lab/check)
add_subdirectory(lab/mesh)
add_subdirectory(lab/report)
add_subdirectory(lab/bots)
add_subdirectory(lab/wire)
add_subdirectory(lab/audience)
add_subdirectory(lab/trial)
add_subdirectory(lab/fleet)
add_subdirectory(lab/play)
add_subdirectory(lab/bench)
add_subdirectory(lab/sim/witness)
add_subdirectory(lab/sim)

find_package(CLI11 REQUIRED)
add_executable(tidewater-lab lab/main.cpp)
target_link_libraries(tidewater-lab PRIVATE tw_bench tw_fleet tw_play tw_trial tw_sim CLI11::CLI11 $<TARGET_NAME_IF_EXISTS:PkgConfig::jemalloc>)

add_subdirectory(audit)

tidewater_products()
include(cmake/Sdk.cmake)
include(cmake/Install.cmake)

if(TIDEWATER_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
if(TIDEWATER_FUZZ)
  add_subdirectory(fuzz)
endif()
