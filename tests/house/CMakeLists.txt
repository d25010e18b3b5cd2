tidewater_tests(house tw_house)
if(TIDEWATER_SANITIZE)
  target_compile_definitions(house_test PRIVATE TW_SANITIZED)
endif()
