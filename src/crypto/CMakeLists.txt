pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
tidewater_component(crypto tw_base PkgConfig::sodium ${IPSEC_MB_LIBRARY})
