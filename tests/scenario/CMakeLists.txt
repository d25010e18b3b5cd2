tidewater_tests(scenario tw_scenario)
target_compile_definitions(scenario_test PRIVATE SCENARIOS_DIR="${PROJECT_SOURCE_DIR}/scenarios")
