tidewater_component(report tw_api tw_history tw_scenario)
tidewater_embed_web(tw_report tw::lab report_files report shared)
