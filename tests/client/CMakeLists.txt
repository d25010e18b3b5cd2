tidewater_tests(client tw_client tw_lab_network tw_shaping)
target_compile_definitions(client_test PRIVATE PROTOCOL_DOCUMENT="${PROJECT_SOURCE_DIR}/docs/protocol.md")
