find_package(Threads REQUIRED)
find_library(HTTP_PARSER_LIBRARY http_parser REQUIRED)
pkg_check_modules(quic REQUIRED IMPORTED_TARGET GLOBAL gnutls libngtcp2 libngtcp2_crypto_gnutls libnghttp3
  libseccomp)
tidewater_component(gateway tw_mesh tw_net tw_protocol tw_websocket PkgConfig::quic ${HTTP_PARSER_LIBRARY}
  fmt::fmt Threads::Threads)
