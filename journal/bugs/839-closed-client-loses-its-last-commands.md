# 839. A sound node drops the last commands of a client that sends and closes

**Status:** fixed

**Found by.** A tester of the Redis port, at 370d2925.

**How it showed.** Of ten `INCR`s, four to nine ran.

**Cause.** A reply met the closed socket, and the failed write ended the conversation.

**Fix.** A failed write only discards replies, and sending can no longer return an error. A reset is the end of the input.

**Elsewhere.** Waiting for room, reading ahead and TLS all send by the same function.

**Test.** `requests_run_though_their_replies_meet_a_closed_socket`.

**Cost.** Reads are worked out for nobody. What the client's own kernel had yet to send at the reset never arrives.
