find_package(absl REQUIRED)
tidewater_component(shard tw_exchange tw_group tw_recording tw_session tw_spectate tw_trunk absl::flat_hash_map
                    PkgConfig::xxhash)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(tw_shard PRIVATE ${parts})
tidewater_unity(tw_shard)
