# The audit stands outside the product: src/ is not on its include path, and it links only the shipped client.
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(audit_httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(audit_ciphers REQUIRED IMPORTED_TARGET libsodium nettle)

add_library(tracer MODULE tracer/tracer.cpp)
set_target_properties(tracer PROPERTIES PREFIX "")
target_include_directories(tracer PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR})

file(GLOB sources CONFIGURE_DEPENDS record/*.cpp live/*.cpp judge/*.cpp)
add_library(tw_audit STATIC ${sources})
tidewater_precompile(tw_audit shell)
target_compile_options(tw_audit PRIVATE $<$<CONFIG:Release>:-O1>)
tidewater_unity(tw_audit)
add_dependencies(tw_audit tidewater tracer)
target_include_directories(tw_audit PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR})
target_compile_definitions(tw_audit PRIVATE
  TIDEWATER_PROGRAM="$<TARGET_FILE:tidewater>" TRACER_MODULE="$<TARGET_FILE:tracer>")
target_link_libraries(tw_audit PUBLIC fmt::fmt Threads::Threads
  PRIVATE tidewater_client nlohmann_json::nlohmann_json PkgConfig::audit_httplib PkgConfig::audit_ciphers)

add_executable(tidewater-audit main.cpp)
target_link_libraries(tidewater-audit PRIVATE tw_audit CLI11::CLI11)
