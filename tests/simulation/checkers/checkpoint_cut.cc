#include "base/containers.h"
#include "base/test_hooks.h"
#include "checkers/checkers.h"
#include "checkpoint/range_reader.h"
#include "cluster/checkpointer.h"
#include "runtime/trace.h"
#include "runtime/virtual_disk.h"
#include "wire/row_records.h"
#include "workload/row_encoding.h"

namespace chainps::simulation {
namespace {

/// Values, then optimizer state.
using SavedRows = std::map<std::pair<TableId, uint64_t>, std::vector<float>>;

/// Returns what would survive any power loss.
Buffer read_synced_bytes(const VirtualDisk& disk, const std::string& path, uint64_t offset) {
  const auto found = disk.files.find(path);
  if (found == disk.files.end() || !found->second->is_name_synced) throw Violation("checkpoint: {} is missing", path);
  return Buffer::copy_from(std::span(found->second->content).first(found->second->synced_bytes).subspan(offset));
}

SavedRows read_saved_rows(const VirtualDisk& disk, const std::string& directory, const Manifest& manifest) {
  const auto read_copy = [&](const RangeFile& file) {
    SavedRows rows;
    const std::string path = directory + "/" + get_range_file_name(manifest.id, file);
    const RangeReader reader(manifest, file, std::bind_front(read_synced_bytes, std::cref(disk), path));
    reader.read_rows([&](const TableRecord& table, std::span<const std::byte> records) {
      for_each_record(get_record_bytes(table.spec), records, [&](uint64_t id, auto record) {
        std::vector<float>& row = rows[{table.id, id}];
        if (!row.empty()) throw Violation("checkpoint: {} yields row {} twice", path, id);
        row.resize((record.size() - sizeof(id)) / sizeof(float));
        std::memcpy(row.data(), record.data() + sizeof(id), record.size() - sizeof(id));
      });
    });
    return rows;
  };
  SavedRows all_rows;
  for (const std::vector<RangeFile>& copies : manifest.ranges) {
    SavedRows rows = read_copy(copies.front());
    for (const RangeFile& file : std::span(copies).subspan(1)) {
      if (read_copy(file) != rows)
        throw Violation("checkpoint: the copies of range {} differ", to_underlying(file.range));
    }
    all_rows.merge(rows);
  }
  return all_rows;
}

std::map<const Call*, size_t> count_saved_rows_per_push(const History& history, const SavedRows& saved_rows) {
  std::map<const Call*, size_t> row_counts;
  for (const TrackedRow& row : history.rows) {
    const auto saved = saved_rows.find({row.table->id, row.id});
    if (saved == saved_rows.end()) continue;
    const PushOrder pushes = decode_row(row, std::span(saved->second).first(kTrackedDim));
    if (saved->second.size() > kTrackedDim && saved->second.back() != static_cast<float>(pushes.size())) {
      throw Violation("checkpoint: {} has {} pushes but accumulator {}", describe_row(row), pushes.size(),
                      saved->second.back());
    }
    for (const Call* push : pushes) ++row_counts[push];
  }
  return row_counts;
}

/// Returns the reason why the checkpoint must not hold `push`, or null.
const char* explain_exclusion(const History& history, const Call& push, std::optional<uint64_t> recorded_step) {
  if (recorded_step && push.step > *recorded_step) return "follows the recorded step";
  if (history.final_pull == nullptr || push.worker->atomicity != Atomicity::kPush) return nullptr;
  return contains_value(push.rows.front()->reads.back().pushes, &push) ? nullptr : "was aborted";
}

}  // namespace

void check_checkpoint(const History& history, const Checkpointer& checkpointer, const VirtualDisk& disk) {
  record_probe("checked_checkpoint");
  const std::string& directory = checkpointer.options.directory;
  const std::string manifest_path = fmt::format("{}/{}", directory, kManifestName);
  const Manifest manifest = decode_manifest_file(read_synced_bytes(disk, manifest_path, 0), manifest_path);
  auto row_counts = count_saved_rows_per_push(history, read_saved_rows(disk, directory, manifest));

  for (const Call& push : history.calls) {
    if (push.kind != CallKind::kPush || push.rows.empty()) continue;
    std::optional<uint64_t> recorded_step;
    if (!push.worker->name.empty()) {
      const auto* session = find_element(manifest.cut, hash_worker_name(push.worker->name), &WorkerCommit::worker);
      recorded_step = session != nullptr ? session->commit.step : 0;
    }
    const size_t row_count = row_counts[&push];
    if (const char* reason = explain_exclusion(history, push, recorded_step); reason != nullptr && row_count > 0) {
      throw Violation("{} holds {}, which {}", directory, describe_call(push), reason);
    }
    const bool is_atomic = push.worker->atomicity == Atomicity::kPush;
    const bool is_applied =
        push.is_successful() || (history.final_pull != nullptr && explain_exclusion(history, push, {}) == nullptr);
    const bool is_required =
        (push.is_successful() && (checkpointer.options.is_final || push.end_event <= checkpointer.start_event)) ||
        (is_atomic && (row_count > 0 || (is_applied && recorded_step && push.step <= *recorded_step)));
    if (is_required && row_count != push.rows.size()) {
      throw Violation("{} holds {} of the {} rows of {}", directory, row_count, push.rows.size(), describe_call(push));
    }
  }
}

}  // namespace chainps::simulation
