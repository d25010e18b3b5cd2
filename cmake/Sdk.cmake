# What a studio builds against: Tidewater::client, and Tidewater::game for a game module. They are the
# same through FetchContent, find_package and pkg-config, and need none of the relay's libraries.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

if(TIDEWATER_SDK_ONLY)
  foreach(folder base crypto congestion protocol state client)
    add_subdirectory(src/${folder})
  endforeach()
endif()

add_library(tidewater_game INTERFACE)
target_include_directories(tidewater_game INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)

foreach(name client game)
  add_library(Tidewater::${name} ALIAS tidewater_${name})
  set_target_properties(tidewater_${name} PROPERTIES EXPORT_NAME ${name})
endforeach()

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Tidewater)
install(TARGETS tidewater_client tidewater_game EXPORT Tidewater COMPONENT sdk)
install(DIRECTORY include/tidewater TYPE INCLUDE COMPONENT sdk)
install(PROGRAMS sdk/tidewater-debian-source TYPE BIN COMPONENT sdk)
install(DIRECTORY sdk/csharp sdk/heap examples DESTINATION share/tidewater USE_SOURCE_PERMISSIONS COMPONENT sdk)
file(CREATE_LINK ../share/tidewater/heap/tidewater-heap-game ${PROJECT_BINARY_DIR}/tidewater-heap-game SYMBOLIC)
install(FILES ${PROJECT_BINARY_DIR}/tidewater-heap-game DESTINATION bin COMPONENT sdk)
install(EXPORT Tidewater NAMESPACE Tidewater:: FILE TidewaterConfig.cmake
  DESTINATION ${package_folder} COMPONENT sdk)
write_basic_package_version_file(TidewaterConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/TidewaterConfigVersion.cmake DESTINATION ${package_folder} COMPONENT sdk)

# Paths start from the .pc file, so that `cmake --install --prefix` gives a true one.
file(RELATIVE_PATH pkgconfig_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
foreach(name client game)
  configure_file(cmake/tidewater-${name}.pc.in tidewater-${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/tidewater-${name}.pc
    DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT sdk)
endforeach()
