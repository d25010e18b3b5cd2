tidewater_tests(trial LIVE tw_trial)
target_compile_definitions(trial_test PRIVATE PROGRAMS="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
add_dependencies(trial_test tidewater-lab)
