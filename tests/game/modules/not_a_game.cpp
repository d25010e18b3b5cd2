// A shared library with no tw_game_entry.
