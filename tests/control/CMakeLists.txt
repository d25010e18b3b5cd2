tidewater_tests(control tw_mock_mesh)
