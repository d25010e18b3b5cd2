tidewater_component(base $<$<PLATFORM_ID:Windows>:ws2_32>)
target_compile_definitions(tw_base PUBLIC $<$<PLATFORM_ID:Windows>:NOMINMAX>)
