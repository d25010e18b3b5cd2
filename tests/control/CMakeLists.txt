tidewater_tests(control tw_mock_mesh)
if(TIDEWATER_SANITIZE)
  set_source_files_properties(keyed_creation_test.cpp reserve_test.cpp PROPERTIES COMPILE_DEFINITIONS TW_SANITIZED)
endif()
