tidewater_component(game tw_crypto ${CMAKE_DL_LIBS})
