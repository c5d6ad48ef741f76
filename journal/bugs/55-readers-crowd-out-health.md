# 55. A read-only user makes a healthy node fail `/health`

**Status:** fixed

**Found by.** A reader of access control and input, at 86b2857.

**How it showed.** A viewer held 127 connections to the HTTP port, and opened silent ones. No health check got through.

**Cause.** The least trusted connection made room for a new one, and every newcomer is a stranger at first. So all newcomers shared one place.

**Fix.** While readers have more than half the places, the oldest of them makes room.

**Test.** `a_readers_idle_connections_leave_room_for_a_health_check` in `crates/cli/tests/operate/strangers.rs`. Without the fix the health check is pushed out. The reproduction, with `harbor found` added to its set-up, no longer shows.

**Review.** Read: readers make room only while they have over half the places, and the `harbor` command's connections still go last. Nothing was found.
Later run, with 63, 64, 65 and 127 readers, and with new ones coming all the time: all 200 health checks passed. But readers could keep one waiting, by [bug 112](112-search-for-names-holds-the-node.md).

**Cost.** On a full port, strangers can now push out readers, down to half the places.
