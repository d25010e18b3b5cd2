cmake_minimum_required(VERSION 3.25)
project(Studio C CXX)

if(FETCHCONTENT_SOURCE_DIR_TIDEWATER)
  include(FetchContent)
  FetchContent_Declare(Tidewater)
  FetchContent_MakeAvailable(Tidewater)
else()
  find_package(Tidewater 0.1 REQUIRED)
endif()

add_executable(player player.c)
target_link_libraries(player PRIVATE Tidewater::client Tidewater::game)
