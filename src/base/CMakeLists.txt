pkg_check_modules(fmt REQUIRED fmt)
tidewater_component(base $<$<PLATFORM_ID:Windows>:ws2_32>)
target_include_directories(tw_base SYSTEM PUBLIC ${fmt_INCLUDE_DIRS})
target_compile_definitions(tw_base PUBLIC FMT_HEADER_ONLY $<$<PLATFORM_ID:Windows>:NOMINMAX>)
