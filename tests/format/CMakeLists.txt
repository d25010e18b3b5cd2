tidewater_tests(format tw_api tw_relay)
target_compile_definitions(format_test PRIVATE GOLDEN_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}")
