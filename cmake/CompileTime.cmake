# Keeps the build short: other projects' headers are parsed once, and only code that runs in a tick gets -O3.
# journal/build-time.md has what each of these gains.

set(TIDEWATER_HEADERS_standard
  algorithm array bit chrono cmath cstring deque functional map memory optional set span string string_view
  unordered_map utility variant vector fmt/format.h)
set(TIDEWATER_HEADERS_shell ${TIDEWATER_HEADERS_standard}
  atomic condition_variable filesystem fstream future mutex random sstream thread nlohmann/json.hpp)
set(TIDEWATER_HEADERS_tests ${TIDEWATER_HEADERS_shell} gmock/gmock.h gtest/gtest.h)

# Components that take the larger set of headers, since most of their files use JSON, files or threads.
set(TIDEWATER_SHELL_COMPONENTS
  api audience bench bots check cli fleet game_check lab_mesh mock_mesh play relay report sim trial)

# Components whose time goes to the kernel and to libraries, or that run seldom.
set(TIDEWATER_COLD_COMPONENTS
  cli config control fleet gateway lab_mesh lab_network mock_mesh play scenario sim store trial)

# tidewater_precompile(TARGET SET) starts each of the target's sources with TIDEWATER_HEADERS_<SET>.
function(tidewater_precompile target set)
  if(TIDEWATER_SDK_ONLY OR CMAKE_DISABLE_PRECOMPILE_HEADERS)
    return()
  endif()
  set(owner precompiled_${set})
  if(NOT TARGET ${owner})
    set(source ${PROJECT_BINARY_DIR}/${owner}.cpp)
    file(CONFIGURE OUTPUT ${source} CONTENT "int main() {}\n")
    # Programs are compiled with -fPIE and libraries with -fPIC, and a header serves only its own kind.
    if(set STREQUAL tests)
      add_executable(${owner} ${source})
      set_target_properties(${owner} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    else()
      add_library(${owner} OBJECT ${source})
    endif()
    list(TRANSFORM TIDEWATER_HEADERS_${set} REPLACE ".+" "<\\0>" OUTPUT_VARIABLE headers)
    target_precompile_headers(${owner} PRIVATE ${headers})
    target_link_libraries(${owner} PRIVATE fmt::fmt $<$<STREQUAL:${set},tests>:GTest::gmock>)
  endif()
  # A header is used only where the macros that it was compiled with are the same.
  target_compile_definitions(${target} PRIVATE $<TARGET_PROPERTY:${owner},COMPILE_DEFINITIONS>)
  target_precompile_headers(${target} REUSE_FROM ${owner})
endfunction()

# tidewater_unity(TARGET) compiles the target's sources about ten at a time, since most of a file's cost is in
# our own headers. So names that are private to a source must differ throughout its folder. A file's group
# comes from its name, and groups only split as a folder grows: adding a file never brings two others together.
function(tidewater_unity target)
  if(NOT TIDEWATER_UNITY)
    return()
  endif()
  get_target_property(sources ${target} SOURCES)
  list(LENGTH sources left)
  set(groups 1)
  while(left GREATER 11)
    math(EXPR groups "${groups} * 2")
    math(EXPR left "${left} / 2")
  endwhile()
  foreach(source IN LISTS sources)
    get_filename_component(name ${source} NAME)
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 4 hash)
    math(EXPR group "0x${hash} % ${groups}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP part${group})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  # To gcc, a source that another includes is a header.
  target_compile_options(${target} PRIVATE $<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endfunction()
