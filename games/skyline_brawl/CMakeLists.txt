add_library(tw_skyline_brawl STATIC bot.cpp brawl.cpp rules.cpp setup.cpp)
target_include_directories(tw_skyline_brawl PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR})

add_library(skyline_brawl MODULE entry.cpp)
set_target_properties(skyline_brawl PROPERTIES PREFIX "")
target_link_libraries(skyline_brawl PRIVATE tw_skyline_brawl)
