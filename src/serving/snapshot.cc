#include "serving/snapshot.h"

#include <future>
#include <numeric>

#include "base/containers.h"
#include "serving/publication.h"

namespace chainps {
namespace {

void read_whole_tensor(const RowMap& table, std::span<float> output) {
  const uint32_t dim = table.get_spec().dim;
  std::vector<uint64_t> ids(output.size() / dim);
  std::iota(ids.begin(), ids.end(), 0);
  table.read_rows(ids, output.first(ids.size() * dim));
  const std::span<float> rest = output.subspan(ids.size() * dim);
  std::vector<float> last_block(dim);
  table.read_rows(std::array<uint64_t, 1>{ids.size()}, last_block);
  std::copy_n(last_block.begin(), rest.size(), rest.begin());
}

void read_pull(const RowMap& table, const Snapshot::Pull& pull) {
  const TableSpec& spec = table.get_spec();
  const bool is_dense = !spec.tensor_shape.empty();
  const uint64_t element_count = count_tensor_bytes(spec.tensor_shape, 1);
  const uint64_t output_size = is_dense && pull.ids.empty() ? element_count : pull.ids.size() * spec.dim;
  if (pull.output.size() != output_size) {
    throw_error(StatusCode::kInvalidArgument, "the output for table {:?} must have {} values, got {}", spec.name,
                output_size, pull.output.size());
  }
  if (is_dense && pull.ids.empty()) return read_whole_tensor(table, pull.output);
  if (const uint64_t last_id = (element_count - 1) / spec.dim; is_dense && std::ranges::max(pull.ids) > last_id) {
    throw_error(StatusCode::kInvalidArgument, "the ids of tensor {:?} must be at most {}, got {}", spec.name, last_id,
                std::ranges::max(pull.ids));
  }
  table.read_rows(pull.ids, pull.output);
}

/// Invariant: a follower serves no damaged value.
Model load_version(const Publication& publication, const VersionManifest& manifest, const TableSelection& selection,
                   const std::stop_token& stop_token) {
  const std::string location = publication.get_location(manifest);
  std::future<void> verification = std::async(std::launch::async | std::launch::deferred, [&] {
    publication.verify_export(manifest, [&] {
      if (stop_token.stop_requested()) throw_error(StatusCode::kCancelled, "loading {} was interrupted", location);
    });
  });
  Model model = load_export(location, selection, stop_token);
  verification.get();
  if (model.origin != manifest.origin)
    throw_error(StatusCode::kDataLoss, "{} has the files of another version", location);
  return model;
}

}  // namespace

std::unique_ptr<Snapshot> Snapshot::open_checkpoint(const std::string& location, TableSelection selection,
                                                    const std::stop_token& stop_token) {
  std::unique_ptr<Snapshot> snapshot(new Snapshot(location, std::move(selection)));
  snapshot->model_ = load_checkpoint(snapshot->location_, snapshot->selection_, stop_token);
  return snapshot;
}

std::unique_ptr<Snapshot> Snapshot::open_export(const std::string& location, TableSelection selection,
                                                const std::stop_token& stop_token) {
  std::unique_ptr<Snapshot> snapshot(new Snapshot(location, std::move(selection)));
  if (!Publication(snapshot->location_).list_versions().versions.empty()) {
    if (const auto update = snapshot->load_versions({}, stop_token)) snapshot->apply_update(*update);
  } else {
    snapshot->model_ = load_export(snapshot->location_, snapshot->selection_, stop_token);
  }
  if (snapshot->model_.is_delta()) {
    throw_error(StatusCode::kInvalidArgument, "{} is a delta; open the --output of its publisher", location);
  }
  snapshot->selection_.check_names(snapshot->model_.source_tables, snapshot->location_);
  return snapshot;
}

std::unique_ptr<Snapshot::Update> Snapshot::load_update(const std::stop_token& stop_token) const {
  auto lock = lock_for_reading();
  if (version_ == 0) return nullptr;
  const CheckpointId checkpoint = model_.origin.checkpoint;
  lock.unlock();
  return load_versions(checkpoint, stop_token);
}

std::unique_ptr<Snapshot::Update> Snapshot::load_versions(CheckpointId checkpoint,
                                                          const std::stop_token& stop_token) const {
  const Publication publication(location_);
  for (VersionList list = publication.list_versions();;) {
    uint64_t loading_version = UINT64_MAX;
    try {
      std::unique_ptr<Update> update;
      for (const VersionManifest& manifest : publication.find_path(list, checkpoint)) {
        loading_version = manifest.version;
        Model model = load_version(publication, manifest, selection_, stop_token);
        if (update) {
          update->model.apply_delta(model);
        } else {
          update = std::make_unique<Update>(Update{.model = std::move(model)});
        }
        update->version = manifest.version;
      }
      return update;
    } catch (const Error& error) {
      // A compacted version replaces the damaged deltas that it includes.
      if (error.get_code() == StatusCode::kDataLoss && !list.compacted_versions.empty() &&
          list.compacted_versions.back() >= loading_version && std::exchange(checkpoint, {}) != CheckpointId{})
        continue;
      // The publisher removes old versions only after it has added a full one.
      if (error.get_code() != StatusCode::kNotFound) throw;
      const std::vector<uint64_t> old_versions = std::exchange(list, publication.list_versions()).versions;
      if (list.versions.empty() || old_versions.empty() || list.versions.front() == old_versions.front()) throw;
    }
  }
}

std::unique_ptr<Snapshot> Snapshot::preview_tables(const Update& update, const std::vector<std::string>& names) const {
  std::unique_ptr<Snapshot> preview(new Snapshot(location_, selection_));
  const auto lock = lock_for_reading();
  for (const std::string& name : names) {
    const RowMap& changes = *update.model.tables.at(name);
    auto& copy = preview->model_.tables[name] =
        std::make_unique<RowMap>(changes.get_id(), changes.get_spec(), changes.get_type());
    const auto add_rows = [&](const RowMap& rows) {
      if (rows.get_type() != copy->get_type() || rows.get_spec().dim != copy->get_spec().dim)
        throw_error(StatusCode::kDataLoss, "table {:?} has another dtype or definition in the delta", name);
      for (size_t index = 0; index < RowMap::kPartitionCount; ++index) {
        copy->reserve_partition(index, rows, /*keeps_deletions=*/false);
        copy->merge_partition(index, rows, /*keeps_deletions=*/false);
      }
    };
    const auto current = model_.tables.find(name);
    if (update.model.is_delta() && current != model_.tables.end() && current->second->get_id() == changes.get_id())
      add_rows(*current->second);
    add_rows(changes);
  }
  return preview;
}

void Snapshot::apply_update(Update& update) {
  const std::scoped_lock entry_lock(entry_mutex_);
  const std::scoped_lock lock(mutex_);
  update.model.is_delta() ? model_.apply_delta(update.model) : std::swap(model_, update.model);
  version_ = update.version;
}

uint64_t Snapshot::get_version() const {
  const auto lock = lock_for_reading();
  return version_;
}

int64_t Snapshot::get_unix_time_s() const {
  const auto lock = lock_for_reading();
  return model_.origin.unix_time_s;
}

std::vector<std::string> Snapshot::list_table_names() const {
  const auto lock = lock_for_reading();
  return model_.list_table_names();
}

TableRecord Snapshot::get_table(const std::string& name) const {
  const auto lock = lock_for_reading();
  const RowMap& table = get_rows(name);
  return {table.get_id(), table.get_spec()};
}

void Snapshot::check_definition(const TableSpec& spec) const {
  const TableSpec stored_spec = get_table(spec.name).spec;
  if (spec.dim != stored_spec.dim || spec.tensor_shape != stored_spec.tensor_shape ||
      spec.initializer != stored_spec.initializer) {
    throw_error(StatusCode::kConflict, "table {:?} of {} has another dim, shape or initializer", spec.name, location_);
  }
}

uint64_t Snapshot::count_rows(const std::string& name) const {
  const auto lock = lock_for_reading();
  return get_rows(name).count_rows();
}

std::vector<uint64_t> Snapshot::list_ids(const std::string& name) const {
  const auto lock = lock_for_reading();
  return get_rows(name).list_ids();
}

void Snapshot::pull_rows(std::span<const Pull> pulls) const {
  const auto lock = lock_for_reading();
  for (const Pull& pull : pulls) read_pull(get_rows(pull.table_name), pull);
}

std::shared_lock<std::shared_mutex> Snapshot::lock_for_reading() const {
  const std::scoped_lock entry_lock(entry_mutex_);
  return std::shared_lock(mutex_);
}

const RowMap& Snapshot::get_rows(const std::string& name) const {
  if (const auto entry = model_.tables.find(name); entry != model_.tables.end()) return *entry->second;
  const bool is_unselected = find_element(model_.source_tables, name, &TableSpec::name) != nullptr;
  throw_error(StatusCode::kNotFound, "{} {} table {:?}", location_, is_unselected ? "was opened without" : "has no",
              name);
}

}  // namespace chainps
