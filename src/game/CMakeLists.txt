find_package(Threads REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
tidewater_component(game tw_crypto tw_state fmt::fmt PkgConfig::zstd Threads::Threads ${CMAKE_DL_LIBS})
target_compile_options(tw_game PRIVATE -fno-stack-clash-protection)  # guard.cpp steps over a fence.
add_subdirectory(child)
add_subdirectory(check)
