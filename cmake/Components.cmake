# tidewater_component(NAME LIBRARY...) makes the static library tw_NAME from the current folder's
# sources, but for main.cpp. The libraries named are all that the folder may include.
function(tidewater_component name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(tw_${name} STATIC ${sources})
  target_include_directories(tw_${name} PUBLIC
    ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(tw_${name} PUBLIC ${ARGN})
endfunction()

# tidewater_tests(NAME LIBRARY...) makes one GoogleTest program from the current folder's sources.
function(tidewater_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
