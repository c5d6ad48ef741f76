# 1462. A guest stays with its URL's member, though that is cut off

**Status:** fixed

**Found by.** A tester of guests. It is what [874](874-guest-keeps-to-its-url.md) left.

**How it showed.** The URL has one member's own address, and that member is cut off from the other two. The guest reaches all three, but gets `Unknown` for as long as the cut lasts.

**Cause.** The dialer tried other members only after the URL's had failed, and took any welcome for a success. A member that is cut off still welcomes guests.

**Fix.** A try has succeeded only if its line lasts for a minute. A seat would be no proof, since a hub that is cut off lends those too.

**Test.** `a_guest_leaves_the_one_member_of_its_url_if_that_is_cut_off`.

**Cost.** A guest whose firewall admits it only to its URL may waste a try, of 0.75 s or more, if it loses several lines within a minute.
