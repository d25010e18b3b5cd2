tidewater_component(game_host tw_game tw_net)

# A relay carries its spawner's program, so that it is one file, and an upgrade on disk cannot part the two.
set(program ${CMAKE_CURRENT_BINARY_DIR}/spawner_program.o)
add_custom_command(OUTPUT ${program} DEPENDS tw-spawner WORKING_DIRECTORY $<TARGET_FILE_DIR:tw-spawner>
  COMMAND ${CMAKE_LINKER} -r -m elf_x86_64 -z noexecstack -b binary tw-spawner -o ${program})
target_sources(tw_game_host PRIVATE ${program})
