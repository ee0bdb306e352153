#pragma once

#include <cmath>
#include <cstdint>
#include <span>

#include "base/bfloat16.h"
#include "base/value_check.h"
#include "wire/request.h"

// The body of a kStage or kPull request is a sequence of sections, one per table:
// a SectionHeader, row_count 64-bit ids, then (in kStage) row_count * dim float32 values, zero-padded to 8 bytes.
// The kStage request of a fused push and pull also has kRead sections, which have no values.
namespace chainps {

/// No table has this id. An empty push sends one row of it, with id 0 and dim 0, which is counted but never stored.
inline constexpr TableId kPlaceholderTable{0};

enum class SectionKind : uint32_t {
  kRead = 0,               // In kPull and kStage.
  kReadState = 1,          // In kPull: reads the optimizer state. `dim` is the number of 4-byte words of state per row.
  kGradients = 2,          // In kStage: one optimizer step per row.
  kAssignVersion1 = 3,     // In files of format version 1: like kAssign, but leaves the state of a row without steps.
  kBfloat16Gradients = 4,  // In kStage: kGradients with two bytes per value.
  kAssignState = 5,        // In kStage: overwrites the optimizer state. `dim` is as for kReadState.
  kAssign = 6,             // In kStage: overwrites the rows, and restarts the optimizer from these values.
  kTransform = 7,          // In kStage: value = scale * value + offset. A row has its scales, then its offsets.
  kReplace = 8,            // In kStage: a row has its expected values, then those that replace them. Keeps the state.
  kReplaceState = 9,       // In kStage: the same for the optimizer state.
  kDelete = 10,            // In kStage: removes the rows, which then read as their initial values. `dim` is 0.
  /// In kStage, since kClampVersion: like kTransform, but a scale of +0 makes its offset an upper bound, and -0 a
  /// lower.
  kClamp = 11,
};

inline constexpr uint32_t kClampVersion = 5;

inline bool is_transform(SectionKind kind) { return kind == SectionKind::kTransform || kind == SectionKind::kClamp; }

inline bool is_conditional(SectionKind kind) {
  return kind == SectionKind::kReplace || kind == SectionKind::kReplaceState;
}

inline bool writes_optimizer_state(SectionKind kind) {
  return kind == SectionKind::kAssignState || kind == SectionKind::kReplaceState;
}

inline bool is_optimizer_state(SectionKind kind) {
  return kind == SectionKind::kReadState || writes_optimizer_state(kind);
}

/// Returns the SectionHeader::dim that a section of `kind` must have.
inline uint32_t get_section_dim(const TableSpec& spec, SectionKind kind) {
  if (kind == SectionKind::kDelete) return 0;
  const uint32_t dim = is_optimizer_state(kind) ? get_state_dim(spec) : spec.dim;
  return is_transform(kind) || is_conditional(kind) ? 2 * dim : dim;
}

/// SectionHeader::flags: the client replaces learning_rate when it changes the definition_version.
inline constexpr uint8_t kDefaultLearningRate = 1;
/// SectionHeader::flags, since kPaddingVersion: the padding of a tensor's last block counts neither in its norm nor in
/// its step. The sender decides that, so that replicas of different builds agree.
inline constexpr uint8_t kExcludesPadding = 2;
inline constexpr uint32_t kPaddingVersion = 5;
/// SectionHeader::flags, in all sections of a push that is acknowledged only once it is applied. See PushPipeline.
inline constexpr uint8_t kOrderedWrite = 4;

struct SectionHeader {
  TableId table{};
  SectionKind kind{};
  uint32_t row_count = 0;
  uint32_t dim = 0;
  float learning_rate = 0;                   // For kGradients. The client fills in the table's default.
  DefinitionVersion definition_version = 0;  // For gradients. See TableRecord.
  uint8_t flags = 0;
  uint8_t skips_new_rows = 0;  // Only in a staged fragment. See TableSet::mark_skipped_sections().

  [[nodiscard]] bool has_flag(uint8_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] bool is_read() const { return kind == SectionKind::kRead || kind == SectionKind::kReadState; }
  [[nodiscard]] bool is_bfloat16() const { return kind == SectionKind::kBfloat16Gradients; }
  [[nodiscard]] bool has_gradients() const { return kind == SectionKind::kGradients || is_bfloat16(); }
  /// Optimizers square gradients. Any finite value may be assigned, because steps can produce it too.
  [[nodiscard]] float get_magnitude_limit() const { return has_gradients() ? kMagnitudeLimit : INFINITY; }
  [[nodiscard]] size_t get_value_count() const { return is_read() ? 0 : size_t{row_count} * dim; }
  [[nodiscard]] size_t get_row_value_bytes() const {
    return is_read() ? 0 : dim * (is_bfloat16() ? sizeof(Bfloat16) : sizeof(float));
  }
  [[nodiscard]] size_t get_value_bytes() const { return row_count * get_row_value_bytes(); }
  [[nodiscard]] size_t get_section_bytes() const {
    return sizeof(SectionHeader) + row_count * sizeof(uint64_t) + round_up(get_value_bytes(), kFrameAlignment);
  }
};

/// Returns room for `count` values in `storage`, which is replaced only if it is too small, and so stays in the cache.
inline float* reserve_floats(Buffer& storage, size_t count) {
  if (storage.size() < count * sizeof(float)) storage = Buffer::allocate(count * sizeof(float));
  return reinterpret_cast<float*>(storage.data());
}

/// A view of one section in a frame.
struct Section {
  const SectionHeader& header;
  std::span<uint64_t> ids;
  std::span<float> values;  // Empty in a bfloat16 section.

  [[nodiscard]] std::span<std::byte> get_value_bytes() const {
    return {reinterpret_cast<std::byte*>(values.data()), header.get_value_bytes()};
  }
  /// Only for a bfloat16 section.
  [[nodiscard]] std::span<const Bfloat16> get_bfloat16_values() const {
    return {reinterpret_cast<const Bfloat16*>(values.data()), header.get_value_count()};
  }
  /// Returns the values of any kind of section. The result may refer to `storage`, which it overwrites.
  std::span<const float> decode_values(Buffer& storage) const { return decode_rows(0, ids.size(), storage); }
  /// The same for `row_count` rows from `first_row`.
  std::span<const float> decode_rows(size_t first_row, size_t row_count, Buffer& storage) const;
};

inline Section view_section(std::byte* position) {
  const auto& header = *reinterpret_cast<const SectionHeader*>(position);
  auto* ids = reinterpret_cast<uint64_t*>(position + sizeof(SectionHeader));
  const size_t float_count = header.is_bfloat16() ? 0 : header.get_value_count();
  return {header, {ids, header.row_count}, {reinterpret_cast<float*>(ids + header.row_count), float_count}};
}

/// Writes `header` and the padding at `position`, and advances it. The caller fills in the returned ids and values.
inline Section append_section(std::byte*& position, const SectionHeader& header) {
  std::byte* start = std::exchange(position, position + header.get_section_bytes());
  reinterpret_cast<uint32_t*>(position)[-1] = 0;
  *reinterpret_cast<SectionHeader*>(start) = header;
  return view_section(start);
}

/// Calls `visitor` with each Section of a valid request for which SectionHeader::is_read() equals `is_read`.
template <class Visitor>
void for_each_section(const Buffer& request, bool is_read, const Visitor& visitor) {
  for (size_t offset = get_header<RequestHeader>(request).get_sections_offset(); offset < request.size();) {
    const Section section = view_section(request.data() + offset);
    offset += section.header.get_section_bytes();
    if (section.header.is_read() == is_read) visitor(section);
  }
}

/// Visits the sections of the request's own operation, and so skips the reads that are fused with a kStage.
template <class Visitor>
void for_each_section(const Buffer& request, const Visitor& visitor) {
  for_each_section(request, get_header<RequestHeader>(request).operation == Operation::kPull, visitor);
}

template <class Visitor>
void for_each_read_section(const Buffer& request, const Visitor& visitor) {
  for_each_section(request, /*is_read=*/true, visitor);
}

/// Returns the size of the values that `request` reads.
size_t count_read_bytes(const Buffer& request);
uint64_t count_rows(const Buffer& request);
uint64_t count_rows_in_arc(const Buffer& request, const Arc& arc);
/// Returns the fragments that were merged into `entry`, without their sections.
std::vector<Buffer> list_merged_fragments(const Buffer& entry);

/// Returns a copy of a valid request of any operation, addressed to `range`, with only the rows in `arc`.
/// Sections that become empty remain, so that both halves of a split refuse what the whole range would have refused.
/// Fused reads are dropped.
Buffer restrict_request(const Buffer& request, RangeId range, const Arc& arc);
/// The same for a part of a split. A fragment keeps its own arc, by which its repeats are recognized.
Buffer restrict_entry(const Buffer& entry, RangeId range, const Arc& arc);
Buffer remove_rows_in_arcs(const Buffer& fragment, std::span<const Arc> arcs);

}  // namespace chainps
