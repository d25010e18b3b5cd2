find_package(nlohmann_json REQUIRED)
pkg_check_modules(http_server REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd gnutls)
pkg_check_modules(http_client REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib openssl)
tidewater_component(api tw_config tw_control tw_game tw_gateway tw_net tw_protocol tw_recording tw_spectate
  nlohmann_json::nlohmann_json PkgConfig::http_server PkgConfig::http_client)
target_compile_definitions(tw_api PUBLIC TIDEWATER_VERSION="${PROJECT_VERSION}")
tidewater_embed_web(tw_api tw::api console_files console shared)

# See heap.h and relay/shard_heap.cpp. The sanitizers bring allocators of their own.
if(NOT TIDEWATER_SANITIZE)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(tw_api PUBLIC PkgConfig::jemalloc)
  set_source_files_properties(heap.cpp PROPERTIES COMPILE_DEFINITIONS TW_JEMALLOC)
endif()
