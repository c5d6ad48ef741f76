# 2111. A popped item's reply is lost if its packet is

**Status:** fixed

**Found by.** A reader who set our assumptions beside Linux's source, and then dropped one packet.

**How it showed.** A client sent `LPOP` and `QUIT`. The replies' packet was lost, and the client sent something more. It got a reset, and the item was gone, 3 times of 3.

**Cause.** An ending connection stayed open until the kernel had sent all once (`SIOCOUTQNSD`). Input that meets a closed socket also drops what must be sent again.

**Fix.** It stays open until all its bytes are acknowledged (`server/socket/ending.rs`). The end of the stream is not waited for, since it carries no reply.

**Test.** `a_last_reply_whose_packet_is_lost_is_sent_again_though_the_client_sends_more` in `crates/redis/tests/redis/closing.rs`.

**Cost.** A connection that the node ends keeps its slot for about a round trip more. So the first look is after 1 ms, and no longer after 500.
