# A sanitized client library would need its runtime in the studio's program too.
if(NOT TIDEWATER_SANITIZE)
  tidewater_scripts_need(products)
  add_test(NAME install.ServesAStudioOutsideTheCheckout
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${PROJECT_SOURCE_DIR} ${PROJECT_BINARY_DIR})
endif()
add_test(NAME install.ThePackageLinksTheDataFolder
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/configure ${PROJECT_SOURCE_DIR})
add_test(NAME install.APurgeDisablesItsRelays COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/purge ${PROJECT_SOURCE_DIR})

# So that it gets our warnings and lint too.
add_library(studio_player OBJECT studio/player.c)
target_link_libraries(studio_player PRIVATE Tidewater::client)
