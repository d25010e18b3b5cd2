find_package(Threads REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
tidewater_component(game tw_crypto PkgConfig::xxhash fmt::fmt Threads::Threads ${CMAKE_DL_LIBS})
target_compile_options(tw_game PRIVATE -fno-stack-clash-protection)  # guard.cpp steps over a fence.
add_subdirectory(child)
add_subdirectory(check)
