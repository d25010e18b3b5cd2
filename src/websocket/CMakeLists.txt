find_library(WSLAY_LIBRARY wslay REQUIRED)
tidewater_component(websocket tw_crypto PkgConfig::nettle ${WSLAY_LIBRARY})
