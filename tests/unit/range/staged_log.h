#pragma once

#include "range/range_log.h"
#include "unit/wire/request_builder.h"

namespace chainps {

inline constexpr size_t kStagedFragmentCount = 40;
inline constexpr uint32_t kStagedDim = 16384;

/// Returns the entries that create kTable, open a session, and stage one push as fragments of 256 KiB. `header` gives
/// their routing.
inline std::vector<Buffer> build_large_push_entries(RequestHeader header) {
  std::vector<Buffer> entries;
  const auto make_header = [&](Operation operation) {
    header.operation = operation;
    header.index = LogIndex{entries.size() + 1};
    return header;
  };
  const TableSpec spec{"tower", kStagedDim, Optimizer::make_sgd(1), Initializer::make_constant(0)};
  entries.push_back(encode_frame(make_header(Operation::kCreateTable), TableRecord{kTable, spec}));
  header.worker = WorkerId{7};
  header.ballot = {.round = 1};
  entries.push_back(encode_frame(make_header(Operation::kFence), FenceRequest{1}));
  entries.push_back(allocate_frame(make_header(Operation::kResolve), 0));
  header.sequence = 1;
  for (; header.fragment_index < kStagedFragmentCount; ++header.fragment_index) {
    const uint64_t id = uint64_t{4} * header.fragment_index;
    entries.push_back(build_row_request(make_header(Operation::kStage), {id, id + 1, id + 2, id + 3}, kStagedDim, -1));
  }
  return entries;
}

}  // namespace chainps
