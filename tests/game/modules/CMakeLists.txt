add_library(registry SHARED registry.cpp)
set(enrolled chess draughts halma ludo)
foreach(module ${enrolled})
  add_library(${module} MODULE enrolled.cpp)
  target_compile_definitions(${module} PRIVATE NAME="${module}")
  target_link_libraries(${module} PRIVATE registry)
endforeach()
# The test's program links this library too, as a relay does its logger.
add_library(house_registry SHARED registry.cpp)
target_compile_definitions(house_registry PRIVATE enrol=enrol_at_home)
add_library(lodger MODULE enrolled.cpp)
target_compile_definitions(lodger PRIVATE NAME="lodger" enrol=enrol_at_home)
target_link_libraries(lodger PRIVATE house_registry)
set(plain bad_start faulty neighbour not_a_game wrecker)
foreach(module ${plain})
  add_library(${module} MODULE ${module}.cpp)
endforeach()
add_library(static_wrecker MODULE wrecker.cpp)
target_link_options(static_wrecker PRIVATE -static-libstdc++ -static-libgcc)
add_library(veiled_wrecker MODULE wrecker.cpp)
target_link_options(veiled_wrecker PRIVATE -static-libstdc++ -static-libgcc LINKER:--exclude-libs,ALL)

# These crash on purpose, so they are built as a studio's module would be: without our sanitizers.
foreach(module registry house_registry lodger static_wrecker veiled_wrecker ${enrolled} ${plain})
  set_target_properties(${module} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_include_directories(${module} PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_compile_options(${module} PRIVATE -fno-sanitize=all -Wno-uninitialized)
endforeach()
set_target_properties(neighbour PROPERTIES CXX_VISIBILITY_PRESET default VISIBILITY_INLINES_HIDDEN OFF)

# Gives a test the modules' paths, as macros.
add_library(test_modules INTERFACE)
add_dependencies(test_modules faulty not_a_game skyline_brawl heavy_brawl)
target_compile_definitions(test_modules INTERFACE
  FAULTY_MODULE="$<TARGET_FILE:faulty>"
  NOT_A_GAME_MODULE="$<TARGET_FILE:not_a_game>"
  BRAWL_MODULE="$<TARGET_FILE:skyline_brawl>"
  HEAVY_MODULE="$<TARGET_FILE:heavy_brawl>")
