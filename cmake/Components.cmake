# tidewater_component(NAME LIBRARY...) makes the static library tw_NAME from the current folder's
# sources, but for main.cpp. The libraries named are all that the folder may include.
function(tidewater_component name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(tw_${name} STATIC ${sources})
  target_include_directories(tw_${name} PUBLIC
    ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(tw_${name} PUBLIC ${ARGN})
  tidewater_unity(tw_${name})
  if(name IN_LIST TIDEWATER_SHELL_COMPONENTS)
    tidewater_precompile(tw_${name} shell)
  else()
    tidewater_precompile(tw_${name} standard)
  endif()
  if(name IN_LIST TIDEWATER_COLD_COMPONENTS)
    target_compile_options(tw_${name} PRIVATE $<$<CONFIG:Release>:-O1>)
  elseif(name IN_LIST TIDEWATER_TRAINED_COMPONENTS)
    tidewater_profile(tw_${name})
  endif()
endfunction()

# tidewater_products() makes the target `products` from every target defined before the call.
function(tidewater_products)
  set(folders ${CMAKE_CURRENT_SOURCE_DIR})
  while(folders)
    list(POP_FRONT folders folder)
    get_directory_property(children DIRECTORY ${folder} SUBDIRECTORIES)
    get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
    list(APPEND folders ${children})
    list(APPEND products ${targets})
  endwhile()
  add_custom_target(products)
  add_dependencies(products ${products})
endfunction()

# tidewater_tests(NAME [LIVE] LIBRARY...) makes one GoogleTest program from the current folder's sources.
# LIVE tests run relays on the real clock: they get the label `live`, and eight cores (or all) each.
function(tidewater_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 arg LIVE "" "")
  if(arg_LIVE)
    set(properties PROPERTIES LABELS live PROCESSORS 8)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_compile_options(${name}_test PRIVATE -O1)  # Assertions are slow to optimise further.
  target_link_libraries(${name}_test PRIVATE ${arg_UNPARSED_ARGUMENTS} fmt::fmt GTest::gmock_main)
  tidewater_precompile(${name}_test tests)
  tidewater_unity(${name}_test)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    ${properties})
endfunction()

# tidewater_embed_bpf(TARGET SOURCE) compiles a program for the kernel's BPF machine, and links NAME.bpf.c
# into the target for TW_EMBED_BPF(NAME_object). A compiler's cache would not notice a change behind .incbin.
function(tidewater_embed_bpf target source)
  find_program(TIDEWATER_BPF_COMPILER clang REQUIRED)
  string(REPLACE .bpf.c _object name ${source})
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name})
  add_custom_command(OUTPUT ${object} DEPENDS ${source} DEPFILE ${object}.d
    COMMAND ${TIDEWATER_BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -ffreestanding
      -ffile-prefix-map=${PROJECT_SOURCE_DIR}/= -fdebug-compilation-dir=.
      -I${PROJECT_SOURCE_DIR}/src -I${PROJECT_SOURCE_DIR} -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
      -MD -MF ${object}.d -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${object})
  add_custom_command(OUTPUT ${object}.o DEPENDS ${object}
    COMMAND ${CMAKE_LINKER} -r -m elf_x86_64 -z noexecstack -b binary ${name} -o ${name}.o)
  target_sources(${target} PRIVATE ${object}.o)
endfunction()

# tidewater_embed_web(TARGET NAMESPACE FUNCTION FOLDER...) defines a function that returns the files of those
# folders of web/. They go in as they are: there is no bundler, so building needs no Node.js.
function(tidewater_embed_web target namespace function)
  set(web ${PROJECT_SOURCE_DIR}/web)
  foreach(folder IN LISTS ARGN)
    file(GLOB paths CONFIGURE_DEPENDS RELATIVE ${web}
      ${web}/${folder}/*.html ${web}/${folder}/*.css ${web}/${folder}/*.js ${web}/${folder}/*.svg)
    foreach(path IN LISTS paths)
      set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web}/${path})
      file(READ ${web}/${path} text)
      string(APPEND entries "    {\"/${path}\", R\"tw_web_file(${text})tw_web_file\"},\n")
    endforeach()
  endforeach()
  set(source ${CMAKE_CURRENT_BINARY_DIR}/web_files.cpp)
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
#include "api/pages.h"
namespace @namespace@ {
std::span<const api::WebFile> @function@() {
  static constexpr api::WebFile kFiles[] = {
@entries@  };
  return kFiles;
}
}
]])
  target_sources(${target} PRIVATE ${source})
endfunction()

# tidewater_scripts_need(TARGET...) builds the targets with the current folder of tests, whose scripts run them.
function(tidewater_scripts_need)
  get_filename_component(folder ${CMAKE_CURRENT_SOURCE_DIR} NAME)
  add_custom_target(${folder}_needs ALL)
  add_dependencies(${folder}_needs ${ARGN})
endfunction()
