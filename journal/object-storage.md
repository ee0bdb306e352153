# Checkpoints in an object store

## The problem

Checkpoints needed a file system that outlives the machines. Through an rclone mount, one either never finished, or was reported as saved before the bucket had it.

## The client

An earlier model-run comparison uploaded 1 GiB to MinIO on loopback, with payload checksums not equalized:

| Client | CPU s per GiB | Why not |
|---|---|---|
| libcurl | 0.4 | conda-forge has no static build. Loaded at run time, it needs 16 shared libraries on every server. Retries and credentials would still be ours. |
| aws-c-s3 | 0.8 | Not static, and not in Debian 12 |
| aws-sdk-cpp | 1.5 | The same, with 31 shared libraries |
| Boost.Beast and OpenSSL | 1.9 to 2.0, for a whole checkpoint; to a directory that takes 0.6 to 0.9 | Chosen: the binary has both already, for etcd, so it still needs only glibc. It lacks proxies. |

Every payload's SHA-256 is signed, so the store refuses damaged bytes. An unsigned payload would save CPU time, but a checkpoint could then be saved and unreadable.

The figures are not comparable, because ours includes the scan. [The increments' entry](incremental-checkpoints.md#measurements) has the setup: 1 GB took 2.4 to 2.7 s,
with MinIO limited to two threads on the same six cores.

## Uploads

- All files of a server stay open until the cut, so each holds an unfinished part. Parts start at the minimum of 5 MiB and double every 1,000.
- The unfinished part does not count as queued. Otherwise the scan, which pauses at 8 MiB, would wait for parts that only it can fill.
- The loop drives each upload, and threads only make requests. A thread that waited for its file's parts could deadlock the pool.
- After a lost response to the completion, its repeat gets `NoSuchUpload`. The size of the object then tells.
- A failed part fails the checkpoint at once. With the error only at the sync, every remaining range would first have used its 20 s of retries.
- Writes report exhausted retries as I/O errors, because the coordinator takes "unavailable" for a failed server. Reads report them as "unavailable", because a restore gives up a file after an I/O error.

## What stands in the way

- A restore downloads each file four times: the reader makes two passes, in the verification and again in the load. Reads of one file are sequential, 8 MiB each.
- Nothing was run against AWS. Virtual-hosted URLs have only a unit test, and STS and region redirects only a mock.
