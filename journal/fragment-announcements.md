# Announcements: under overload a payload crosses the link once

## The problem

A full `PushQueue` discarded a payload after it had arrived. A server then receives four bytes for every three that it keeps, so 75% of the links' capacity was the limit, and every new epoch
repeated all pending payloads. See [the stall](bugs/overload-stalls-after-a-power-loss.md), and [flow control](flow-control.md) for the queue.

## The design

| Rule | Why |
|---|---|
| A head answers a discarded fragment with `kDeferred`. For 5 s the client then sends only headers (`kAnnounceFragment`), and each payload on `kSendFragment`. So it does for a refused fragment. | Payloads arrive only as fast as the chains take them. Without a full queue nothing changes. |
| Meanwhile it has one small push in flight. | A full queue keeps the links busy anyway. |
| A push starts only once all its ranges have space in their windows. | Its start time is then its arrival time at every head. |
| A head counts the older fragments whose payloads are on their way, and gives no younger push the turn. | The heads admit the same pushes. |
| A window starts with one fragment, and doubles as it is used. | No head can stop a burst that is already in the sockets. |
