# The code of a tick is long and seldom loops, so gcc lays it out far better once it has seen it run.
# scripts/build makes both passes. journal/trained-build.md has what this gains, and what other flags did not.

set(TIDEWATER_PROFILE OFF CACHE STRING "OFF, GATHER for tidewater-logic-cost to write a profile, or USE")

# Not those that choose routines by the processor or loop over a game's state: one run would not speak for all.
set(TIDEWATER_TRAINED_COMPONENTS congestion group match session shard trunk)

function(tidewater_profile target)
  if(NOT TIDEWATER_PROFILE OR NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU)
    return()
  endif()
  # A compiler's cache may rewrite paths, by which functions are found in a profile.
  set_target_properties(${target} PROPERTIES CXX_COMPILER_LAUNCHER "")
  if(TIDEWATER_PROFILE STREQUAL GATHER)
    target_compile_options(${target} PRIVATE -fprofile-generate)
  else()
    # What did not run, such as a takeover, or has been edited since, is compiled as it would be with no profile.
    target_compile_options(${target} PRIVATE
      -fprofile-use -fprofile-partial-training -fprofile-correction -Wno-missing-profile -Wno-coverage-mismatch)
  endif()
endfunction()
