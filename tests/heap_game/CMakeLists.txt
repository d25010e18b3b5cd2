# The game runs in the installed programs, so sanitizers would only slow it.
if(NOT TIDEWATER_SANITIZE)
  tidewater_scripts_need(products)
  foreach(story AGameMayUseTheHeap VectorsAgreeWithAnInterpreter RubbleOutlivesItsAuthority)
    add_test(NAME heap_game.${story} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${PROJECT_BINARY_DIR} ${story})
  endforeach()
  set_tests_properties(heap_game.RubbleOutlivesItsAuthority PROPERTIES LABELS live PROCESSORS 8)
endif()
