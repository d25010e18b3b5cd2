# Lantern, built against an installed Tidewater. Copy this folder to start a game: see docs/tutorial.md.
cmake_minimum_required(VERSION 3.25)
project(Lantern LANGUAGES C)

find_package(Tidewater 0.2 REQUIRED)

set(CMAKE_C_VISIBILITY_PRESET hidden)
add_compile_options(-O2 -g -Wall -Wextra -fstack-clash-protection)

# lantern.so, which the relays load.
add_library(lantern MODULE lantern.c)
set_target_properties(lantern PROPERTIES PREFIX "")
target_link_libraries(lantern PRIVATE Tidewater::game)

# The client has the rules too, for their `predict` and `bot`.
add_executable(lantern-client client.c terminal.c lantern.c)
target_link_libraries(lantern-client PRIVATE Tidewater::client)
