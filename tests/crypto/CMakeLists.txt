tidewater_tests(crypto tw_crypto PkgConfig::nettle)

tidewater_tests(portable_crypto tw_crypto PkgConfig::nettle)
set_target_properties(portable_crypto_test PROPERTIES PORTABLE_CIPHER ON)

tidewater_scripts_need(tidewater tidewater-lab tidewater_client)
add_test(NAME crypto.NoProductDependsOnTheInstalledVersionOfIpsecMb
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/links_no_ipsec_mb
    $<TARGET_FILE:tidewater> $<TARGET_FILE:tidewater-lab> $<TARGET_FILE:tidewater_client>)
