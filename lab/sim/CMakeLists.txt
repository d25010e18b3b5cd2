tidewater_component(sim tw_timeline tw_witness tw_check tw_shaping tw_shard tw_control tw_store tw_client)
