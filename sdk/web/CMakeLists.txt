# The client library as WebAssembly. scripts/build-web configures this, with Emscripten.
cmake_minimum_required(VERSION 3.25)
project(TidewaterWeb LANGUAGES C CXX)
set(root ${PROJECT_SOURCE_DIR}/../..)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
add_compile_options(-Os)

# Only the parts of the two libraries that we call. Their own configure scripts take minutes under Emscripten.
set(sodium ${SODIUM_SOURCE}/src/libsodium)
configure_file(${SODIUM_SOURCE}/builds/msvc/version.h include/sodium/version.h COPYONLY)
file(GLOB_RECURSE sodium_sources
  ${sodium}/sodium/*.c ${sodium}/crypto_generichash/*.c ${sodium}/crypto_stream/chacha20/*.c
  ${sodium}/randombytes/randombytes.c
  # sodium_init() names these.
  ${sodium}/argon2-core.c ${sodium}/argon2-fill-block-ref.c ${sodium}/onetimeauth_poly1305.c
  ${sodium}/poly1305_donna.c ${sodium}/scalarmult_curve25519.c ${sodium}/x25519_ref10.c ${sodium}/ed25519_ref10.c
  ${sodium}/stream_salsa20.c ${sodium}/salsa20_ref.c ${sodium}/core_salsa_ref.c ${sodium}/verify.c)
set(nettle_sources
  aes-encrypt-internal aes-encrypt-table aes-decrypt-internal aes-decrypt-table aes-invert-internal aes-set-key-internal
  aes128-decrypt aes128-encrypt aes128-meta aes128-set-decrypt-key aes128-set-encrypt-key ctr16 gcm ghash-set-key
  ghash-update memxor memxor3)
list(TRANSFORM nettle_sources REPLACE ".+" "${NETTLE_SOURCE}/\\0.c")
file(CREATE_LINK ${NETTLE_SOURCE} ${PROJECT_BINARY_DIR}/include/nettle SYMBOLIC)
add_library(ciphers STATIC ${sodium_sources} ${nettle_sources})
target_compile_options(ciphers PRIVATE -w -DCONFIGURED=1 -DNATIVE_LITTLE_ENDIAN=1)
target_include_directories(ciphers SYSTEM PUBLIC ${sodium}/include ${sodium}/include/sodium
  ${PROJECT_BINARY_DIR}/include ${PROJECT_BINARY_DIR}/include/sodium)

add_executable(core)
foreach(folder src/base src/crypto src/congestion src/protocol src/state src/client sdk/web/native)
  file(GLOB sources CONFIGURE_DEPENDS ${root}/${folder}/*.cpp)
  target_sources(core PRIVATE ${sources})
  string(MAKE_C_IDENTIFIER ${folder} group)
  set_source_files_properties(${sources} PROPERTIES UNITY_GROUP ${group})
endforeach()
target_sources(core PRIVATE ${root}/src/crypto/gcm/nettle.cpp ${root}/src/client/socket/no_websocket.cpp)
set_target_properties(core PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
target_include_directories(core PRIVATE ${root}/include ${root}/src ${root})
target_include_directories(core SYSTEM PRIVATE ${XXHASH_SOURCE})
target_compile_options(core PRIVATE -Wall -Wextra -fnew-alignment=16 -Wno-missing-field-initializers
  -ffile-prefix-map=${root}/=)
target_link_libraries(core PRIVATE ciphers embind)
# With no eval, so that a page's Content-Security-Policy need allow only 'wasm-unsafe-eval'. As one file, since
# bundlers move scripts and leave a .wasm behind.
target_link_options(core PRIVATE -O1 -sASSERTIONS=0 -sEXPORT_ES6 -sMODULARIZE -sENVIRONMENT=web,worker -sFILESYSTEM=0
  -sALLOW_MEMORY_GROWTH -sINITIAL_HEAP=2MB -sSTACK_SIZE=512KB -sDYNAMIC_EXECUTION=0 -sINCOMING_MODULE_JS_API=[]
  -sSINGLE_FILE)
