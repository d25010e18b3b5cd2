add_executable(api_burst main.cpp)
target_link_libraries(api_burst PRIVATE tw_api tw_skyline_brawl)
set_target_properties(api_burst PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
