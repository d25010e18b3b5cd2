tidewater_component(trial tw_audience tw_bots tw_check tw_lab_mesh tw_report tw_wire)
# A trial runs these, though it does not link them.
add_dependencies(tw_trial tidewater skyline_brawl heavy_brawl)
