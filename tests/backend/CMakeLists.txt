# Debian's, which sees the modules in scripts/packages.
find_program(TIDEWATER_PYTHON python3 HINTS /usr/bin REQUIRED)

add_executable(list_routes list_routes.cpp)
target_link_libraries(list_routes PRIVATE tw_api)

set(suites openapi_test.OpenApi faults_test.Orders faults_test.Endings faults_test.TwoSites faults_test.Retention
           faults_test.Creations faults_test.LimitedTokens tracing_test.Tracing deploy_test.Unit)
if(NOT TIDEWATER_SANITIZE)
  list(APPEND suites commands_test.Commands renaming_test.Renaming dns_test.Dns deploy_test.Autoscaler)
endif()

list(APPEND suites reload_test.Reload repeats_test.Repeats)

tidewater_scripts_need(products vandal)
foreach(suite IN LISTS suites)
  add_test(NAME backend.${suite} COMMAND ${TIDEWATER_PYTHON} -B -m unittest ${suite}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(backend.${suite} PROPERTIES LABELS live PROCESSORS 8
    ENVIRONMENT "TIDEWATER=$<TARGET_FILE:tidewater>;LIST_ROUTES=$<TARGET_FILE:list_routes>;VANDAL=$<TARGET_FILE:vandal>;SKYLINE_BRAWL=$<TARGET_FILE:skyline_brawl>")
endforeach()
