tidewater_component(client tw_congestion tw_protocol)
target_sources(tw_client PRIVATE socket/posix.cpp socket/winsock.cpp)
target_compile_definitions(tw_client PRIVATE TW_BUILDING_CLIENT)

# What a game links: the same code, showing only the C API.
add_library(tidewater_client SHARED $<TARGET_OBJECTS:tw_client>)
target_link_libraries(tidewater_client PRIVATE tw_congestion tw_protocol)
target_include_directories(tidewater_client INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
if(WIN32)
  target_link_libraries(tidewater_client PRIVATE iphlpapi)
  # The names that Visual Studio and C# look for.
  set_target_properties(tidewater_client PROPERTIES PREFIX "" IMPORT_PREFIX "" IMPORT_SUFFIX .lib)
elseif(NOT APPLE)
  target_link_options(tidewater_client PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
endif()
set_target_properties(tidewater_client PROPERTIES LINKER_LANGUAGE CXX VERSION ${PROJECT_VERSION} SOVERSION 0)
