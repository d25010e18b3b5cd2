tidewater_component(control tw_exchange tw_recording tw_trunk)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(tw_control PRIVATE ${parts})
tidewater_unity(tw_control)
