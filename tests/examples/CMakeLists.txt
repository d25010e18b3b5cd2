set(examples ${PROJECT_SOURCE_DIR}/examples)

# Built here too, so that the example gets our warnings, lint and sanitizers.
add_library(lantern_rules OBJECT ${examples}/lantern.c)
target_include_directories(lantern_rules PUBLIC ${examples})
target_link_libraries(lantern_rules PUBLIC Tidewater::game)
add_library(lantern_others OBJECT ${examples}/client.c ${examples}/terminal.c crashing_lantern.c)
target_link_libraries(lantern_others PRIVATE Tidewater::client lantern_rules)
add_library(kickabout OBJECT ${examples}/kickabout/client.c ${examples}/kickabout/kickabout.c ${examples}/kickabout/screen.c)
target_link_libraries(kickabout PRIVATE Tidewater::client)

tidewater_tests(examples lantern_rules)

# A sanitized client library would need its runtime in the studio's program too.
if(NOT TIDEWATER_SANITIZE)
  tidewater_scripts_need(products)
  foreach(story OutlivesItsAuthority TheBackendStepsIn ACrashEndsOnlyItsMatch)
    add_test(NAME examples.Installed.${story} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/play ${PROJECT_BINARY_DIR} ${story})
    set_tests_properties(examples.Installed.${story} PROPERTIES LABELS live PROCESSORS 8)
  endforeach()
  add_test(NAME examples.Installed.Kickabout COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/kickabout ${PROJECT_BINARY_DIR})
  set_tests_properties(examples.Installed.Kickabout PROPERTIES LABELS live PROCESSORS 8)
endif()
