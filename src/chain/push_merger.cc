#include "chain/push_merger.h"

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>

#include "wire/sections.h"

namespace chainps {
namespace {

constexpr size_t kMaxMergedFragmentCount = 64;
/// A checkpoint needs unmerged pushes from its first barrier until its files are closed.
constexpr Duration kSuspensionAfterBarrier = 1s;

/// The sections of one table, definition and learning rate.
struct SectionGroup {
  SectionHeader header;
  std::vector<Section> inputs;
  boost::unordered_flat_map<uint64_t, uint32_t> row_indexes;

  void add_section(const Section& section) {
    inputs.push_back(section);
    for (const uint64_t id : section.ids) row_indexes.try_emplace(id, row_indexes.size());
    header = section.header;
    header.kind = SectionKind::kGradients;
    header.row_count = row_indexes.size();
  }

  void append_sum(std::byte*& position) const {
    const Section output = append_section(position, header);
    std::ranges::fill(output.values, 0.0F);
    for (const Section& input : inputs) {
      Buffer storage;
      run_vectorized([&, dim = size_t{header.dim}, gradient = input.decode_values(storage).data()]() mutable {
        for (const uint64_t id : input.ids) {
          const size_t row_index = row_indexes.find(id)->second;
          output.ids[row_index] = id;
          for (float& sum : output.values.subspan(row_index * dim, dim)) sum += *gradient++;
        }
      });
    }
  }
};

Buffer merge_fragments(const std::vector<Buffer>& fragments) {
  boost::container::flat_map<std::tuple<TableId, DefinitionVersion, float>, size_t> group_indexes;
  std::vector<SectionGroup> groups;
  for (const Buffer& fragment : fragments) {
    for_each_section(fragment, [&](const Section& section) {
      const auto [entry, is_new] = group_indexes.try_emplace(
          {section.header.table, section.header.definition_version, section.header.learning_rate}, groups.size());
      if (is_new) groups.emplace_back().row_indexes.reserve(section.ids.size() * fragments.size());
      groups[entry->second].add_section(section);
    });
  }

  RequestHeader header = get_header<RequestHeader>(fragments.front());
  header.mark_merged(fragments.size());
  size_t body_bytes = fragments.size() * sizeof(RequestHeader);
  for (const SectionGroup& group : groups) body_bytes += group.header.get_section_bytes();
  Buffer entry = allocate_frame(header, body_bytes);
  std::byte* position = get_body<RequestHeader>(entry).data();
  for (const Buffer& fragment : fragments) position = std::copy_n(fragment.data(), sizeof(RequestHeader), position);
  for (const SectionGroup& group : groups) group.append_sum(position);
  return entry;
}

/// Weight decay and admission count pushes, and a limit of the norm applies to each, so they tell a sum from its terms.
bool is_linear_in_gradients(const TableSpec& spec) {
  return spec.optimizer.kind == OptimizerKind::kSgd && spec.optimizer.weight_decay == 0 &&
         spec.optimizer.max_gradient_norm == 0 && spec.row_policy.min_push_count == 1;
}

/// Whether the client permits merging, and `request` has only gradients of linear tables.
bool is_mergeable(const Buffer& request, const TableSet& tables) {
  const auto& header = get_header<RequestHeader>(request);
  if (header.operation != Operation::kStage || header.flags != (kApplyOnArrival | kMergeable)) return false;
  bool is_linear = count_read_bytes(request) == 0;
  for_each_section(request, [&](const Section& section) {
    const TableId table = section.header.table;
    is_linear = is_linear && section.header.has_gradients() && tables.get_tables().contains(table) &&
                is_linear_in_gradients(tables.get_record(table).spec);
  });
  return is_linear && tables.check_sections(request).is_ok();
}

}  // namespace

PushMerger::PushMerger(Transport& transport, Duration delay, EntrySink append_entry)
    : transport_(transport),
      delay_(delay),
      append_entry_(std::move(append_entry)),
      timer_(transport, [this] { flush_fragments(); }) {}

bool PushMerger::try_add_request(const Buffer& request, const TableSet& tables) {
  if (get_header<RequestHeader>(request).operation == Operation::kBarrier) {
    flush_fragments();
    suspension_end_time_ = transport_.get_time() + kSuspensionAfterBarrier;
  }
  if (!is_mergeable(request, tables) || transport_.get_time() < suspension_end_time_) return false;

  const auto get_worker = [](const Buffer& fragment) { return get_header<RequestHeader>(fragment).worker; };
  if (fragments_.size() == kMaxMergedFragmentCount || byte_count_ + request.size() > kTargetRequestBytes ||
      std::ranges::count(fragments_, get_worker(request), get_worker) > 0) {
    flush_fragments();
  }
  byte_count_ += request.size();
  fragments_.push_back(request);
  timer_.fire_within(delay_);
  return true;
}

std::vector<Buffer> PushMerger::take_fragments() {
  byte_count_ = 0;
  return std::exchange(fragments_, {});
}

void PushMerger::flush_fragments() {
  std::vector<Buffer> entries = take_fragments();
  if (entries.size() > 1) {
    // A sum of valid values may be too large.
    if (Buffer entry = merge_fragments(entries); validate_request(entry).is_ok()) entries = {std::move(entry)};
  }
  for (Buffer& entry : entries) append_entry_(std::move(entry));
}

}  // namespace chainps
