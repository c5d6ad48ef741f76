# 730. Commits wait behind a standby's page of many windows

**Status:** fixed

**Found by.** `tables_on_their_way_through_a_tiny_window_are_no_standstill`, at d1a52d60. That commit was taken back for it, but it does not touch this code.

**How it showed.** "The majority stands still", 16 s after a view of two members had gone live.

**Cause.** Each of the two was a hub, and the other's standby. A page of a standby's copy was a quarter of a segment, whatever the window: here the whole table, and over 100 windows.
It took 13 s to cross, and the hub's messages waited behind it. So did the other standby's request, whose page then filled the link the other way. The check was right: nothing may wait for a standby.

**Fix.** A page of a copy is one window at most, or one object. That came with [resizing](../resizing.md). Tried alone, and only for standbys, it made the unchanged test pass.

**Test.** `no_commit_waits_behind_a_whole_table_on_its_way_to_a_standby` in `crates/sim/tests/log/standbys.rs`. Without the fix a commit takes 310 round trips.

**Cost.** None on real nodes, whose page is a thirty-second of a window. Only the simulator draws smaller windows.
