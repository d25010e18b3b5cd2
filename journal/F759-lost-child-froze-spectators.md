# F759: a lost game process froze an audience for good

**Found by** a tester, with `lost-child-freezes-spectators`. If the game's process was killed during a view, that audience got no state or event again, and its clients still said `WATCHING`.

**Cause.** `SceneEncoder::capture` took any missing view for a crash of the game. But a view is also missing while a new process starts.

**Fix.** That scene is left out, and the next is tried. Only the game's own failure ends the scenes. The failure is taken from the states, so that one audience's crash is not read as another's. It costs nothing.

**Test.** `AScene.F759...`, which failed without the fix. The tester's script then held through 60 kills, in one run.
