tidewater_tests(xdp_trial LIVE tw_lab_network tw_relay tw_trial)
target_compile_definitions(xdp_trial_test PRIVATE PROGRAMS="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
