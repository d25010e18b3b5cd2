tidewater_tests(fleet LIVE tw_fleet)
target_compile_definitions(fleet_test PRIVATE PROGRAMS="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
add_dependencies(fleet_test tidewater-lab)
