# The log's bytes on one machine

**Decision.** Where 500 nodes or more crowd one machine, the write quorum leaves out one cell, and k takes the rest of the margin. For 600 nodes k is 250, where it was 200.

## The problem
Some hosts let a virtual disk take a burst of about 6.5 GB, and then only 500 MB/s. The flat job wrote 492 MB/s, and twice that while its logs grew.
