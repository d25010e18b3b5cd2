pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
pkg_check_modules(nettle REQUIRED IMPORTED_TARGET GLOBAL nettle)

# Each provides gcm.h.
add_library(tw_gcm_nettle STATIC gcm/nettle.cpp)
target_link_libraries(tw_gcm_nettle PUBLIC tw_base PkgConfig::nettle)
set(gcm tw_gcm_nettle)

if(NOT TIDEWATER_SDK_ONLY)
  # Never the shared library: its structures have grown under one soname, and callers provide their memory.
  find_library(IPSEC_MB_ARCHIVE libIPSec_MB.a REQUIRED)
  add_library(tw_gcm_ipsec_mb STATIC gcm/ipsec_mb.cpp)
  target_link_libraries(tw_gcm_ipsec_mb PUBLIC tw_base ${IPSEC_MB_ARCHIVE})
  # Decided by what is being linked: the client library, and any target that sets PORTABLE_CIPHER, get Nettle.
  set(portable $<OR:$<STREQUAL:$<TARGET_PROPERTY:TYPE>,SHARED_LIBRARY>,$<BOOL:$<TARGET_PROPERTY:PORTABLE_CIPHER>>>)
  set(gcm $<IF:${portable},tw_gcm_nettle,tw_gcm_ipsec_mb>)
endif()

tidewater_component(crypto tw_base PkgConfig::sodium ${gcm})
