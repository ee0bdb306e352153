# Where the time goes at full size

## Questions that need many machines

1. What do the machines and their network carry, with full rows and with small ones? Eight servers at the full rate per server answer this.
2. Do 64 servers take 600,000 update messages a second from 2,000 worker processes, through a crash of two neighbours, and where does the time go?
3. Do 256 servers keep 10,000 sessions training through the loss of a zone, without false evictions?
