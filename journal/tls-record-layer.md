# TLS records without libssl

## Problem

At the design rate, `SSL_read` and `SSL_write` added 27 us per pair on a server and 13 us on a worker, although the cipher
runs at 15 GB/s and a pair has about 60 KB to encrypt and decrypt. The rest was copies, and cache misses on 23 KB of state
per connection. libssl also never updates a key by itself, so a chain link passed RFC 8446's record limit in 81 minutes.

## Options

Measured on a prototype based on 43b1c96.

| Option | Result |
|---|---|
| Tune libssl's buffers | No gain. |
| Another cryptography library | At most 2 us per pair. |
| Keep libssl's handshake and OpenSSL's cipher, and frame the records here (kept) | TLS adds 10 us on a server and 3 us on a worker. |
| Prefetch a record's plaintext before encrypting it | Throughput 0.99 to 1.08 in four runs, median 1.01. |
| Read 64 KiB of ciphertext at a time instead of 256 KiB, to stay in the L2 cache | Throughput 0.88 to 0.98. |

The last two were measured with range groups. The cipher reads from frames and writes into them, through one ciphertext
buffer and one cipher context per thread. A key lasts for 2^14 records, so every load test exercises key updates.

On a CPU with VAES but no AVX-512, such as Zen 3, OpenSSL uses 128-bit code, and the cipher is 28% of a server's time
instead of 17%. A cipher of our own was not attempted: framing can be checked against libssl, but side channels cannot.

## Review against RFC 8446

Nonces, key derivation, padding and size limits were right in the prototype. These were changed:

- The thread's cipher context and buffer were `thread_local`. `exit()` destroys those before a global client, whose
  destructor still sends. `get_thread_instance` recreates them.
- The input budget counts plaintext, so a peer could keep one iteration reading with padding or empty records.
- The outer content type was authenticated but not checked.
- A failed handshake did not erase its secrets, and nothing prevented a second record layer with the same nonces.

Three deviations remain, because both ends are chainps: no alert is sent, a KeyUpdate must fill exactly one record, and a
session ticket ends the connection.
