# Planned chains

**Problem.** A chain was a token's server and the next two clockwise, skipping repeated failure domains. An independent, model-run stress test found four results of that:

- A spare takes a position whatever its domain. After 12 single crashes among 16 servers in 4 racks, one server held 2.67 times its share, and `status` said settled.
- Three zones of nearly equal size gave 1.67 times the mean at 32 servers.
- The first server of a returning rack got every range, up to 89% of its memory.
- After a scale-down from 9 to 6 by SIGTERM, three servers held twice as much as the others.

Planning was also cubic: 26 s to add a tenth to 1,000 servers.

## Options

| Option | Verdict |
|---|---|
| Keep the rule, and also optimize the order of the ring | With three domains the rule is three lanes around a circle, whose boundaries are the tokens. An even plan exists, but removing one server shifts the boundaries of about ten, each by a split. Rejected on paper. |
| Lay the servers along a line of length 3, and read the chains off it | Exactly even, but any change moves a constant part of all rows. Rejected on paper. |
| The ring's descent first, and explicit exceptions where it fails | Two planners, of which the first must understand the second. |
| **Store each chain, and move single replicas** | Chosen. [Rejected earlier](resizing.md) because it adds links, so the planner prices them. |

The plan starts as the ring, and a crash with a return in time leaves it exactly as it was. After resizes, chains are no longer consecutive servers.

## The planner

Target shares come from water-filling under the bounds of the domains. The descent then lowers the sum of share² / target. Whole ranges move while a server is outside 0.9 to 1.06 of its target, and
ranges split in halves or quarters while one is outside 0.75 to 1.1. A link with n ranges costs 1 + 1/2 + ... + 1/n, which gathers ranges on few links.

Growth, as bytes copied over the new servers' even share, resulting ranges, and successors per server. The old figures are from [resizing.md](resizing.md); the ring has 1 successor with one range per server, and otherwise 2.

| Servers | One range per server: old | New | 64 ranges: old | New |
|---|---|---|---|---|
| 4 to 5 | 1.25, 5 | 1.04, 5, 1.6 | 0.99, 64 | 0.91, 64, 2.6 |
| 8 to 9 | 1.59, 10 | 1.22, 12, 1.9 | 1.22, 64 | 0.98, 64, 2.9 |
| 8 to 12 | 1.00, 8 | 1.00, 8, 1.3 | 1.00, 64 | 1.00, 64, 2.2 |
| 8 to 16 | 1.08, 16 | 1.00, 12, 1.5 | 1.02, 64 | 1.00, 64, 2.8 |
| 32 to 64 | 93 ranges | 1.00, 48, 1.5 | | 1.00, 64, 1.8 |
| 64 to 65 | 1.18, 65 | 0.85, 67, 1.1 | | |

**The cost is in links.** After 40 random crashes, drains and additions, 288 histories with 16 or 23 servers had 3.8 successors per server, and those that began with one range per server had 2.2. Shuffled tokens, with 5 successors,
once cost a quarter more server CPU than the ring. I did not time the planned chains. No history exceeded the bound of 1.1.

CPU time of one decision, in three zones with one range per server (one run, on an overloaded machine):

| Servers | Crash | Loss of a zone | Adding a tenth | Doubling |
|---|---|---|---|---|
| 256 | 2 ms | 8 ms | 10 ms | 21 ms |
| 1,000 | 14 ms | 96 ms | 90 ms | 225 ms |

It still runs on the manager's event loop, so two of those miss the aim of 50 ms.

## What failed

- Each overfull server split a range of its own, so growing from 48 to 54 servers made 83 ranges. Preferring the ranges whose other members are overfull too makes 60.
- That growth copies 1.59 shares, because a sender that gives a whole range falls to 0.75 and then receives. Forbidding it copied 1.22, but made 94 ranges instead of 83. Splits are permanent, so I kept the copies.
- In 2 of 304 histories a server stayed at up to 1.32. I first guessed a blocked descent, where all chains of the fullest server have the domain of the emptiest, and added a transfer through a third server. That fixed only some.
  In the others the planner had not run: a spare of another domain changes the target shares even if no chain repeats a domain.
- A returning server looked empty while its planned copies were queued, and became the substitute in other ranges as well: 0.54 of the ring instead of 0.41. Substitutes are now ranked by their expected share.
- With four racks, a returning server displaced its spare's neighbour instead of the spare, since either removes the repeated domain. The one that holds less now leaves.

## When an absent server leaves the ring

After 10 s without a new map. I began with 30 s, but the cluster is not settled until then, and the stress test's script waits only that long for it. A longer wait for crashes than for drains would spare a rebooting machine a second copy and some splits, but leave the fullest server a third above its share meanwhile. A spare avoids both.
