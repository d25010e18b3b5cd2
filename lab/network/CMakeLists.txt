tidewater_component(lab_network tw_xdp)
tidewater_embed_bpf(tw_lab_network steer.bpf.c)
tidewater_embed_bpf(tw_lab_network card.bpf.c)
