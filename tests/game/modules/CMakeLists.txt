add_library(registry SHARED registry.cpp)
add_library(chess MODULE enrolled.cpp)
target_link_libraries(chess PRIVATE registry)
add_library(vandal MODULE vandal.c)
set(plain bad_start faulty neighbour not_a_game tally wrecker)
foreach(module ${plain})
  add_library(${module} MODULE ${module}.cpp)
endforeach()
add_library(static_wrecker MODULE wrecker.cpp)
target_link_options(static_wrecker PRIVATE -static-libstdc++ -static-libgcc)
add_library(veiled_wrecker MODULE wrecker.cpp)
target_link_options(veiled_wrecker PRIVATE -static-libstdc++ -static-libgcc LINKER:--exclude-libs,ALL)

# These crash on purpose, so they are built as a studio's module would be: without our sanitizers.
foreach(module registry chess static_wrecker vandal veiled_wrecker ${plain})
  set_target_properties(${module} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_include_directories(${module} PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_compile_options(${module} PRIVATE -fno-sanitize=all -Wno-uninitialized)
endforeach()
set_target_properties(neighbour PROPERTIES CXX_VISIBILITY_PRESET default VISIBILITY_INLINES_HIDDEN OFF)

find_program(TIDEWATER_RUSTC rustc HINTS /usr/bin)
if(TIDEWATER_RUSTC)
  add_custom_command(OUTPUT rusty.so DEPENDS rusty.rs
    COMMAND ${TIDEWATER_RUSTC} --edition 2021 -O --crate-type cdylib -C strip=debuginfo
      ${CMAKE_CURRENT_SOURCE_DIR}/rusty.rs -o rusty.so)
  add_custom_target(rusty DEPENDS rusty.so)
endif()

# Gives a test the modules' paths, as macros.
add_library(test_modules INTERFACE)
add_dependencies(test_modules faulty not_a_game skyline_brawl heavy_brawl)
target_compile_definitions(test_modules INTERFACE
  FAULTY_MODULE="$<TARGET_FILE:faulty>"
  NOT_A_GAME_MODULE="$<TARGET_FILE:not_a_game>"
  BRAWL_MODULE="$<TARGET_FILE:skyline_brawl>"
  HEAVY_MODULE="$<TARGET_FILE:heavy_brawl>")
