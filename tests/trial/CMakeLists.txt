tidewater_tests(trial LIVE tw_trial)
target_compile_definitions(trial_test PRIVATE PROGRAMS="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
add_dependencies(trial_test tidewater-lab)

add_library(chat_game MODULE chat_game.c)
target_include_directories(chat_game PRIVATE ${PROJECT_SOURCE_DIR}/include)
set_target_properties(chat_game PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/lib)
target_compile_definitions(trial_test PRIVATE CHAT_GAME="$<TARGET_FILE:chat_game>")
add_dependencies(trial_test chat_game)
