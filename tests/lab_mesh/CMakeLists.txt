tidewater_tests(lab_mesh tw_lab_mesh)
