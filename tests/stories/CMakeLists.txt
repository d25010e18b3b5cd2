tidewater_tests(stories tw_sim)
if(TIDEWATER_SANITIZE)
  set_source_files_properties(allowance_test.cpp links_test.cpp over_seeds.cpp PROPERTIES COMPILE_DEFINITIONS TW_SANITIZED)
endif()
