tidewater_tests(store tw_store)
target_compile_definitions(store_test PRIVATE RELEASED_STORES="${CMAKE_CURRENT_SOURCE_DIR}")
