tidewater_tests(api tw_api tw_skyline_brawl)
target_compile_definitions(api_test PRIVATE DEPLOY_FOLDER="${PROJECT_SOURCE_DIR}/deploy")
