# F752: commands misread their words

**Found by** a tester, with `doors/commands-misread-words`: `kick 010` kicked player 8, an empty id or team counted as none, and two Latin-1 ids became one.

**Cause.** CLI11 reads numbers as C does, and takes an empty value for an absent one. Our JSON writer replaces bytes that are not UTF-8.

**Fix.** `cli/words.cpp` goes over every option of every command, so that none can be forgotten. Numbers are decimal and must fit. A value may be empty only where that means something: a name, a setup, a command, a game's options, a cursor.
Text that goes into JSON must be UTF-8. It costs nothing.

**The same mistake elsewhere.** `--api ""` and `--relay ""` asked any relay of the default mesh file. `--name= --team=1` made `--team=1` the name. A site given twice in `--rtt` kept the last.

**Test.** `backend.commands_test.Commands`, `test_words_are_taken_as_written_or_refused`. It fails on 0.6.0.
