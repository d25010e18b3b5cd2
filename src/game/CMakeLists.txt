find_package(fmt REQUIRED GLOBAL)
find_package(Threads REQUIRED)
tidewater_component(game tw_crypto fmt::fmt Threads::Threads ${CMAKE_DL_LIBS})
add_subdirectory(check)
