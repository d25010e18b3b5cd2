# The programs, and the Debian packages: `cpack --config build/CPackConfig.cmake -B build/packages`.

# The programs find each other and their games as they do in a build, so lib/tidewater has a build's
# layout and bin has links into it.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/links)
foreach(program tidewater tidewater-lab)
  install(TARGETS ${program} DESTINATION lib/tidewater/bin COMPONENT relay)
  file(CREATE_LINK ../lib/tidewater/bin/${program} ${PROJECT_BINARY_DIR}/links/${program} SYMBOLIC)
  install(FILES ${PROJECT_BINARY_DIR}/links/${program} DESTINATION bin COMPONENT relay)
endforeach()
install(TARGETS skyline_brawl heavy_brawl DESTINATION lib/tidewater/lib COMPONENT relay)

install(DIRECTORY docs/ DESTINATION share/doc/tidewater COMPONENT relay)
install(FILES CHANGELOG.md README.md DESTINATION share/doc/tidewater COMPONENT relay)
install(DIRECTORY scenarios deploy/helm DESTINATION share/tidewater COMPONENT relay)
install(FILES deploy/alerts.yml deploy/dashboard.json DESTINATION share/tidewater COMPONENT relay)
# A joined relay's unit is a listed one's with another command.
file(READ deploy/tidewater@.service unit)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS deploy/tidewater@.service)
string(REGEX REPLACE "^#[^\n]*" "# systemctl enable --now tidewater-joined, with OPTIONS in /etc/tidewater/joined.env."
  unit "${unit}")
string(REGEX REPLACE "ExecStart=[^\n]*" "EnvironmentFile=/etc/tidewater/joined.env\nExecStart=tidewater relay $OPTIONS"
  unit "${unit}")
string(REPLACE "relay %i" "joined relay" unit "${unit}")
file(WRITE ${PROJECT_BINARY_DIR}/tidewater-joined.service "${unit}")
install(FILES deploy/tidewater@.service ${PROJECT_BINARY_DIR}/tidewater-joined.service
  DESTINATION lib/systemd/system COMPONENT relay)
install(FILES deploy/sysusers.conf DESTINATION lib/sysusers.d RENAME tidewater.conf COMPONENT relay)
install(FILES deploy/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-tidewater.conf COMPONENT relay)

# The notices of the libraries whose code ends up in our files, from an archive or from their headers. They are
# Debian's, read at each install, so that they are those of the versions used. Shared libraries bring their own.
function(tidewater_notices component package)
  if(NOT EXISTS /etc/debian_version)
    return()
  endif()
  foreach(library IN LISTS ARGN)
    install(FILES /usr/share/doc/${library}/copyright DESTINATION share/doc/${package}/notices RENAME ${library}
      COMPONENT ${component})
  endforeach()
endfunction()
tidewater_notices(relay tidewater libabsl-dev libbpf-dev libcli11-dev libcpp-httplib-dev libfmt-dev libipsec-mb-dev
  libspdlog-dev libtomlplusplus-dev libxdp-dev libxxhash-dev nlohmann-json3-dev)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Tidewater project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Hosts real-time matches on a mesh of relays")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_RELAY_PACKAGE_NAME tidewater)
set(CPACK_DEBIAN_RELAY_PACKAGE_SECTION net)
set(CPACK_DEBIAN_RELAY_DESCRIPTION "The relay, the operator's commands and the lab.")
set(CPACK_DEBIAN_RELAY_PACKAGE_DEPENDS "libseccomp2, systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_RELAY_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst
  ${PROJECT_SOURCE_DIR}/deploy/debian/prerm ${PROJECT_SOURCE_DIR}/deploy/debian/postrm)

set(CPACK_DEBIAN_SDK_PACKAGE_NAME libtidewater-dev)
set(CPACK_DEBIAN_SDK_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_SDK_DESCRIPTION "The client library and the game header.")
include(CPack)
