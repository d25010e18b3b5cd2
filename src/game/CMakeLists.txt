find_package(fmt REQUIRED GLOBAL)
tidewater_component(game tw_crypto fmt::fmt ${CMAKE_DL_LIBS})
