add_library(heavy_brawl MODULE heavy_brawl.cpp)
set_target_properties(heavy_brawl PROPERTIES PREFIX "")
target_link_libraries(heavy_brawl PRIVATE tw_skyline_brawl ${CMAKE_DL_LIBS})
