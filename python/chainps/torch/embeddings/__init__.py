"""The parts of `Embedding`, `EmbeddingBag` and their collections: the weight, and lookups that share a round trip."""
