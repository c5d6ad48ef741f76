# One tick

**Decision.** When a hub closes an epoch it sends each other hub one packet, and objects that are not hot wait for that packet. Epochs come twice as often as they did,
and less often again when they are slow to become durable. Inside a cell nothing is held back unless the machine is very crowded or full. A link of the directory is paced by its vertex's children.
The code is `link/pace.rs`, `Epochs::interval` and `Timing::for_cluster`.
