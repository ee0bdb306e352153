#pragma once

#include <optional>
#include <span>
#include <vector>

#include "session/range_index.h"
#include "wire/sections.h"

namespace chainps {

/// One table's share of a push.
struct PushPart {
  const TableRecord* table = nullptr;
  std::span<const uint64_t> ids;
  std::span<const float> values;  // One row per id. An incomplete last row is padded with zeros.
  SectionKind kind = SectionKind::kGradients;
  std::optional<float> learning_rate;
};

/// Returns the kStage requests of one push, with duplicate ids merged. Keeps no reference to its arguments, and may
/// run on any thread. `ranges` may be outdated. Throws kInvalidArgument for an invalid value or too many bytes.
std::vector<Buffer> build_push(const RangeIndex& ranges, std::span<const PushPart> parts,
                               size_t target_request_bytes = kTargetRequestBytes);

uint64_t count_elements(const std::vector<uint64_t>& shape);

}  // namespace chainps
