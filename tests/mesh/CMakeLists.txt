tidewater_tests(mesh tw_mesh)
