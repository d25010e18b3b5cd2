# The client library for 64-bit Windows, built by MinGW. scripts/build-client uses this file.
set(CMAKE_SYSTEM_NAME Windows)
set(CMAKE_SYSTEM_PROCESSOR AMD64)
set(CMAKE_C_COMPILER x86_64-w64-mingw32-gcc-posix)
set(CMAKE_CXX_COMPILER x86_64-w64-mingw32-g++-posix)

# So that a game ships one DLL, and none of MinGW's.
set(CMAKE_SHARED_LINKER_FLAGS_INIT -static)
