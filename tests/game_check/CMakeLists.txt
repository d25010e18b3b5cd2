# A program of its own, because a check forks, and so must not share a process with a loaded game.
tidewater_tests(game_check tw_game_check test_modules)
