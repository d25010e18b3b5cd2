cmake_minimum_required(VERSION 3.25)
project(Kickabout LANGUAGES C)

find_package(Tidewater REQUIRED)

set(CMAKE_C_VISIBILITY_PRESET hidden)
add_compile_options(-O2 -g -Wall -Wextra -fstack-clash-protection)

add_library(kickabout MODULE kickabout.c)
set_target_properties(kickabout PROPERTIES PREFIX "")
target_link_libraries(kickabout PRIVATE Tidewater::game)

add_executable(client client.c screen.c kickabout.c)
target_link_libraries(client PRIVATE Tidewater::client)
