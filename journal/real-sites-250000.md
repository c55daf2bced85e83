# 250,000 real sites on separate machines

## The question

On 32 cores, 100,000 real sites pass without link delay, and 250,000 synthetic ones without sockets, TLS or loss. 250,000 real sites need about 22 cores and 50 GiB
beside the center, and their link another 800,000 packets a second. So one machine cannot answer this:

**With real fan-out, handshakes and 2% loss, does a center keep all six promises for 250,000 sites through a leader's freeze, its crash and the three failures? How soon
does power settle, and how many cores and how much memory does the center need?**

The smallest set of machines that answers it has one for each node, one for the operator, and 25 for the sites, because a machine has ports for at most 14,000.
A first run gives profiles of real gateways. Three runs of the changed code follow.
