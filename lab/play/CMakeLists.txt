tidewater_component(play tw_trial tw_skyline_brawl)
tidewater_embed_web(tw_play tw::lab play_files play shared)
