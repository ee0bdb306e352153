#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/tensor_blocks.h"
#include "session/known_tables.h"
#include "session/row_partition.h"

namespace chainps {

/// One table's share of a push.
struct PushPart {
  const TableRecord* table = nullptr;
  std::span<const uint64_t> ids;
  std::span<const float> values;  // One row per id. An incomplete last row is padded with zeros.
  SectionKind kind = SectionKind::kGradients;
  std::optional<float> learning_rate;
  std::span<const Bfloat16> bfloat16_values = {};  // If not empty, it replaces `values`.
  std::optional<LearningRateScale> learning_rate_scale = {};
};

struct PushBuildOptions {
  size_t request_bytes = kRowRequestBytes;
  /// See ClientOptions::bfloat16. Without it, a part travels as bfloat16 only if that changes no value.
  bool rounds_gradients = false;
  ThreadPool* pool = nullptr;
  /// Receives a hash that tells a retry from a different push. It depends only on the parts.
  uint64_t* fingerprint = nullptr;
};

/// Returns the kStage requests of one push, range by range, with duplicate ids merged. Reads each value once, keeps no
/// reference to its arguments, and may run on any thread. `ranges` may be outdated. Throws kInvalidArgument for an
/// invalid value or too many bytes.
std::vector<Buffer> build_push(const RangeIndex& ranges, std::span<const PushPart> parts,
                               const PushBuildOptions& options = {});

ScaledParts list_scaled_parts(std::span<const PushPart> parts);

/// Whether a fragment of build_push() belongs to an ordered write: a push that has anything
/// but gradients for a table that is no system table. Queues and jobs order their own rows, by leases and fences.
bool is_ordered_write(const Buffer& fragment);

}  // namespace chainps
