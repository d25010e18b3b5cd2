tidewater_component(client tw_congestion tw_protocol tw_state)
target_sources(tw_client PRIVATE socket/posix.cpp socket/winsock.cpp)
target_compile_definitions(tw_client PRIVATE TW_BUILDING_CLIENT)

# The fallback to WebSocket. A game that builds only the SDK may lack its libraries.
find_library(WSLAY_LIBRARY NAMES wslay wslay_static)
find_package(OpenSSL 3 QUIET GLOBAL)
if(TIDEWATER_SDK_ONLY AND NOT (WSLAY_LIBRARY AND OpenSSL_FOUND))
  message(WARNING "Without wslay and OpenSSL 3, Tidewater's client cannot play where UDP is blocked.")
  target_sources(tw_client PRIVATE socket/no_websocket.cpp)
else()
  if(NOT TARGET tw_websocket)
    add_subdirectory(../websocket ../websocket)
  endif()
  set(fallback tw_websocket OpenSSL::SSL $<$<PLATFORM_ID:Windows>:crypt32>)
  target_sources(tw_client PRIVATE socket/tcp.cpp socket/tls.cpp socket/websocket.cpp)
  target_link_libraries(tw_client PUBLIC ${fallback})
endif()

# What a game links: the same code, showing only the C API.
add_library(tidewater_client SHARED $<TARGET_OBJECTS:tw_client>)
target_link_libraries(tidewater_client PRIVATE tw_congestion tw_protocol tw_state ${fallback})
target_include_directories(tidewater_client INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
if(WIN32)
  target_link_libraries(tidewater_client PRIVATE iphlpapi ws2_32)
  # The names that Visual Studio and C# look for.
  set_target_properties(tidewater_client PROPERTIES PREFIX "" IMPORT_PREFIX "" IMPORT_SUFFIX .lib)
elseif(NOT APPLE)
  target_link_options(tidewater_client PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
  # A thread may still be looking up a name when a game unloads the library.
  target_link_options(tidewater_client PRIVATE LINKER:-z,nodelete)
endif()
set_target_properties(tidewater_client PROPERTIES LINKER_LANGUAGE CXX VERSION ${PROJECT_VERSION} SOVERSION 0)
