# A nested error page crashed every server

**Found by** an independent, model-run review against outside systems.

**Symptom.** A 403 page with 100,000 unclosed tags gave all servers SIGSEGV at the start of a checkpoint. A manifest that was extended to 16 GiB was read
until `bad_alloc`, and a safetensors header of 20 MB of `[` took 1.5 GB.

**Cause.** Boost's XML parser recurses once per level, and bodies of up to 1 GiB reached it. JSON documents and manifests had no bounds either.

**Fix.** Everything from a store, etcd or a model's file is bounded before it is parsed: HTTP bodies (16 MiB, or the requested bytes), XML (32 levels, 200,000
tags), JSON (32 levels, 4 million values) and indexes (256 MiB). A manifest is read only to the end of its record.

Counting `<` and `</` is not enough, because an end tag in an attribute or comment hides a level from the count. The parser therefore gets only the
tags that were counted, without attributes.

**Tests.** `unit/storage/parser_limits_test.cc`, `test_deeply_nested_error_page_only_fails_the_checkpoint`, and `store_response_fuzzer`, which repeats a part of its input to 512 KiB.

**Cost.** One more pass over each document. A response with a CDATA section counts as not XML.
