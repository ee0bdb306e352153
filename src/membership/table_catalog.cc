#include "membership/table_catalog.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "base/log.h"
#include "membership/stored_record.h"

namespace chainps {
namespace {

/// Returns kConflict, naming the first field that differs, unless the definitions are equal.
Status compare_specs(const TableSpec& existing, const TableSpec& requested) {
  Status status;
  const auto compare_field = [&](std::string_view field, const auto& existing_value, const auto& requested_value) {
    if (!status.is_ok() || existing_value == requested_value) return;
    status = make_status(StatusCode::kConflict, "table '{}' exists with {} = {}, but the request has {}", existing.name,
                         field, existing_value, requested_value);
  };
  const auto get_initializer_name = [](const TableSpec& spec) -> std::string_view {
    if (spec.initializer.kind == InitializerKind::kConstant) return "constant";
    return spec.initializer.kind == InitializerKind::kUniform ? "uniform" : "normal";
  };
  const Optimizer& left = existing.optimizer;
  const Optimizer& right = requested.optimizer;
  compare_field("tensor_shape", existing.tensor_shape, requested.tensor_shape);
  compare_field("dim", existing.dim, requested.dim);
  compare_field("optimizer", get_optimizer_name(left.kind), get_optimizer_name(right.kind));
  compare_field("learning_rate", left.learning_rate, right.learning_rate);
  compare_field("epsilon", left.epsilon, right.epsilon);
  compare_field("initial_accumulator", left.initial_accumulator, right.initial_accumulator);
  compare_field("beta1", left.beta1, right.beta1);
  compare_field("beta2", left.beta2, right.beta2);
  compare_field("l1", left.l1, right.l1);
  compare_field("l2", left.l2, right.l2);
  compare_field("beta", left.beta, right.beta);
  compare_field("initializer", get_initializer_name(existing), get_initializer_name(requested));
  compare_field("initializer.offset", existing.initializer.offset, requested.initializer.offset);
  compare_field("initializer.scale", existing.initializer.scale, requested.initializer.scale);
  compare_field("initializer.seed", existing.initializer.seed, requested.initializer.seed);
  return status;
}

Status validate_table_request(const TableRequest& request) {
  if (request.action > TableAction::kDrop) {
    return make_status(StatusCode::kInvalidArgument, "table action {} is unknown", to_underlying(request.action));
  }
  return request.action == TableAction::kCreate ? validate_table_spec(request.spec) : Status{};
}

}  // namespace

void TableCatalog::handle_request(TableRequest request, Callback callback) {
  if (const Status status = validate_table_request(request); !status.is_ok()) {
    callback({request.call_id, status});
    return;
  }
  calls_.push_back({std::move(request), std::move(callback)});
  if (calls_.size() == 1) start_batch();
}

void TableCatalog::start_batch() {
  batch_size_ = calls_.size();
  // Starting at the page of the last change seen, rather than behind it, reveals a rollback.
  if (batch_size_ > 0) read_page(stored_count_ == 0 ? 0 : (stored_count_ - 1) / kChangesPerPage);
}

void TableCatalog::read_page(size_t page_index) {
  store_.read_record(get_catalog_page_key(page_index), std::bind_front(&TableCatalog::handle_page, this, page_index));
}

void TableCatalog::write_page(size_t page_index, const std::string& expected_record,
                              const std::vector<CatalogChange>& page) {
  store_.compare_and_swap(get_catalog_page_key(page_index), expected_record, encode_record(page),
                          std::bind_front(&TableCatalog::handle_page, this, page_index));
}

void TableCatalog::handle_page(size_t page_index, const Status& status, const std::string& record) {
  std::vector<CatalogChange> page;
  if (const Status outcome = decode_record(get_catalog_page_key(page_index), status, record, page); !outcome.is_ok()) {
    while (batch_size_ > 0) finish_call({.status = outcome});
    start_batch();
    return;
  }
  const size_t first_index = page_index * kChangesPerPage;
  if (first_index + page.size() < stored_count_) {
    write_log("etcd has lost table definitions; restoring them");
    stored_count_ = 0;
    read_page(0);
    return;
  }
  stored_count_ = first_index + page.size();
  registry_.apply_update({.first_index = first_index, .changes = page});

  if (page.size() >= kChangesPerPage) {
    read_page(page_index + 1);
  } else if (stored_count_ < registry_.changes.size()) {
    const size_t count = std::min(kChangesPerPage, registry_.changes.size() - first_index);
    const auto known = std::span(registry_.changes).subspan(first_index, count);
    write_page(page_index, record, {known.begin(), known.end()});
  } else if (const auto change = answer_calls()) {
    page.push_back(*change);
    write_page(page_index, record, page);
  } else {
    start_batch();
  }
}

std::optional<CatalogChange> TableCatalog::answer_calls() {
  for (; indexed_count_ < registry_.changes.size(); ++indexed_count_) {
    const TableRecord& table = registry_.changes[indexed_count_].table;
    latest_indexes_[table.spec.name] = indexed_count_;
    used_ids_.insert(table.id);
  }
  while (batch_size_ > 0) {
    if (auto change = plan_change(calls_.front().request)) return change;
    finish_call(make_response(calls_.front().request));
  }
  return std::nullopt;
}

void TableCatalog::finish_call(TableResponse response) {
  response.call_id = calls_.front().request.call_id;
  calls_.front().callback(response);
  calls_.pop_front();
  --batch_size_;
}

const CatalogChange* TableCatalog::find_latest_change(const std::string& name) const {
  const auto entry = latest_indexes_.find(name);
  return entry == latest_indexes_.end() ? nullptr : &registry_.changes[entry->second];
}

// The id derives from the definition, so a creation that is repeated after an undetected rollback of the store finds
// its own rows, and the creation of another table does not.
TableId TableCatalog::select_table_id(const TableSpec& spec) const {
  for (uint64_t seed = 0;; ++seed) {
    const auto id = static_cast<TableId>(1 + hash_encoded_value(spec, seed) % INT32_MAX);
    if (!used_ids_.contains(id)) return id;
  }
}

std::optional<CatalogChange> TableCatalog::plan_change(const TableRequest& request) const {
  const CatalogChange* latest = find_latest_change(request.spec.name);
  const bool exists = latest != nullptr && !latest->is_drop;
  if (request.action == TableAction::kCreate && !exists) {
    return CatalogChange{{select_table_id(request.spec), request.spec}};
  }
  if (request.action == TableAction::kDrop && exists) return CatalogChange{.table = latest->table, .is_drop = true};
  return std::nullopt;
}

TableResponse TableCatalog::make_response(const TableRequest& request) const {
  TableResponse response;
  if (request.action == TableAction::kList) {
    for (const auto& [name, index] : latest_indexes_) {
      if (!registry_.changes[index].is_drop) response.tables.push_back(registry_.changes[index].table);
    }
    return response;
  }
  // A repeated drop succeeds, because its caller may not have learned the table's id the first time.
  const CatalogChange* latest = find_latest_change(request.spec.name);
  if (latest == nullptr || (latest->is_drop && request.action != TableAction::kDrop)) {
    return {.status = make_status(StatusCode::kNotFound, "table '{}' does not exist", request.spec.name)};
  }
  if (request.action == TableAction::kCreate) response.status = compare_specs(latest->table.spec, request.spec);
  if (response.status.is_ok()) response.tables = {latest->table};
  return response;
}

}  // namespace chainps
