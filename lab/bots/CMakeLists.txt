find_package(absl REQUIRED)
tidewater_component(bots tw_client tw_history tw_lab_mesh tw_xdp absl::inlined_vector)
tidewater_embed_bpf(tw_bots intake.bpf.c)
