#include "membership/catalog/table_catalog.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/store/stored_record.h"

namespace chainps {
namespace {

/// Returns kConflict, naming the first field that differs, unless the definitions are equal.
Status compare_specs(const TableSpec& existing, const TableSpec& requested) {
  Status status;
  const auto compare_field = [&](std::string_view field, const auto& existing_value, const auto& requested_value) {
    if (!status.is_ok() || existing_value == requested_value) return;
    status = make_status(StatusCode::kConflict, "table {:?} exists with {} = {}, but the request has {}", existing.name,
                         field, existing_value, requested_value);
  };
  const auto get_initializer_name = [](const TableSpec& spec) -> std::string_view {
    if (spec.initializer.kind == InitializerKind::kConstant) return "constant";
    return spec.initializer.kind == InitializerKind::kUniform ? "uniform" : "normal";
  };
  const auto get_mode_name = [](const Optimizer& optimizer) -> std::string_view {
    return optimizer.weight_decay_mode == WeightDecayMode::kL2 ? "l2" : "decoupled";
  };
  const auto get_action_name = [](const TableSpec& spec) -> std::string_view {
    return spec.row_policy.on_memory_limit == MemoryLimitAction::kFail ? "fail" : "skip";
  };
  const auto format_limit = [](const auto& limit) { return limit ? fmt::to_string(*limit) : "none"; };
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
  compare_field("weight_decay", left.weight_decay, right.weight_decay);
  compare_field("weight_decay_mode", get_mode_name(left), get_mode_name(right));
  compare_field("max_gradient_norm", left.max_gradient_norm, right.max_gradient_norm);
  const auto compare_policy_field = [&](std::string_view field, auto member) {
    compare_field(field, format_limit(existing.row_policy.*member), format_limit(requested.row_policy.*member));
  };
  compare_policy_field("ttl_s", &RowPolicy::ttl_s);
  compare_policy_field("max_row_count", &RowPolicy::max_row_count);
  compare_field("min_push_count", existing.row_policy.min_push_count, requested.row_policy.min_push_count);
  compare_field("on_memory_limit", get_action_name(existing), get_action_name(requested));
  compare_field("initializer", get_initializer_name(existing), get_initializer_name(requested));
  compare_field("initializer.offset", existing.initializer.offset, requested.initializer.offset);
  compare_field("initializer.scale", existing.initializer.scale, requested.initializer.scale);
  compare_field("initializer.seed", existing.initializer.seed, requested.initializer.seed);
  TableRecord altered{.spec = existing};
  altered.add_version({right, requested.row_policy});
  if (!status.is_ok() && altered.spec == requested &&
      validate_alteration(existing, {right, requested.row_policy}).is_ok())
    status.message += "; alter_table changes that";
  return status;
}

TableRecord apply_alteration(TableRecord table, const TableRequest& request) {
  table.add_version({request.spec.optimizer, request.spec.row_policy});
  return table;
}

/// Returns why `table` cannot take the settings of `request`.
Status check_alteration(const TableRecord& table, const TableRequest& request) {
  Status status = validate_alteration(table.spec, {request.spec.optimizer, request.spec.row_policy});
  return status.is_ok() ? validate_table_record(apply_alteration(table, request)) : status;
}

Status validate_table_request(const TableRequest& request) {
  if (request.action > TableAction::kAlter) {
    return make_status(StatusCode::kInvalidArgument, "table action {} is unknown", to_underlying(request.action));
  }
  return request.action == TableAction::kCreate ? validate_table_spec(request.spec) : Status{};
}

}  // namespace

void TableCatalog::handle_request(TableRequest request, Callback callback, ConnectionId connection) {
  if (const Status status = validate_table_request(request); !status.is_ok()) {
    callback({request.call_id, status});
    return;
  }
  calls_.push_back({std::move(request), std::move(callback), connection});
  if (calls_.size() == 1) start_batch();
}

void TableCatalog::cancel_changes(ConnectionId connection) {
  for (Call& call : calls_) {
    if (call.connection == connection) call.request.action = TableAction::kGet;
  }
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
  if (is_rolled_back(first_index, page)) {
    write_warning("etcd has lost table definitions; restoring them");
    stored_count_ = 0;
    stored_keys_.clear();
    read_page(0);
    return;
  }
  stored_count_ = first_index + page.size();
  for (const CatalogChange& change : page) stored_keys_.insert(change.get_key());
  registry_.apply_update({.changes = page});

  if (page.size() >= kChangesPerPage) {
    read_page(page_index + 1);
  } else if (append_lost_changes(page)) {
    write_page(page_index, record, page);
  } else if (const auto change = answer_calls()) {
    page.push_back(*change);
    write_page(page_index, record, page);
  } else {
    start_batch();
  }
}

bool TableCatalog::is_rolled_back(size_t first_index, const std::vector<CatalogChange>& page) const {
  const size_t seen_count = stored_count_ - first_index;
  const auto was_seen = [this](const CatalogChange& change) { return stored_keys_.contains(change.get_key()); };
  return page.size() < seen_count || !std::ranges::all_of(std::span(page).first(seen_count), was_seen);
}

bool TableCatalog::append_lost_changes(std::vector<CatalogChange>& page) const {
  if (stored_keys_.size() == registry_.get_changes().size()) return false;
  for (const CatalogChange& change : registry_.get_changes()) {
    if (page.size() < kChangesPerPage && !stored_keys_.contains(change.get_key())) page.push_back(change);
  }
  return true;
}

std::optional<CatalogChange> TableCatalog::answer_calls() {
  for (; indexed_count_ < registry_.get_changes().size(); ++indexed_count_) {
    const CatalogChange& change = registry_.get_changes()[indexed_count_];
    if (change.is_creation()) creation_indexes_[change.table.spec.name].push_back(indexed_count_);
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

std::vector<const TableRecord*> TableCatalog::list_named_tables(const std::string& name) const {
  std::vector<const TableRecord*> tables;
  if (const auto entry = creation_indexes_.find(name); entry != creation_indexes_.end()) {
    for (const size_t index : entry->second) {
      const TableRecord& created = registry_.get_changes()[index].table;
      const TableRecord* altered = registry_.find_altered_table(created.id);
      tables.push_back(altered != nullptr ? altered : &created);
    }
  }
  return tables;
}

uint64_t TableCatalog::count_drops(const std::string& name) const {
  return std::ranges::count_if(list_named_tables(name),
                               [this](const TableRecord* table) { return is_dropped(*table); });
}

const TableRecord* TableCatalog::find_table(const std::string& name) const {
  const TableRecord* found = nullptr;
  for (const TableRecord* table : list_named_tables(name)) {
    // If an undetected rollback let two tables take one name, every manager selects the lower id.
    if (found == nullptr || is_dropped(*found) || (!is_dropped(*table) && table->id < found->id)) found = table;
  }
  return found;
}

const TableRecord* TableCatalog::find_requested_table(const TableRequest& request) const {
  const bool names_id = request.action == TableAction::kDrop || request.action == TableAction::kAlter;
  if (!names_id || is_bug_seeded("drop_by_name")) return find_table(request.spec.name);
  const std::vector<const TableRecord*> tables = list_named_tables(request.spec.name);
  const auto table = std::ranges::find(tables, request.table, &TableRecord::id);
  return table == tables.end() ? nullptr : *table;
}

// The id derives from the definition, so a creation that is repeated after an undetected rollback of the store finds
// its own rows, and the creation of another table does not. A checkpoint omits the dropped tables, whose ids the record
// of a job may still hold, so each restore generation has other ids.
TableId TableCatalog::select_table_id(const TableRequest& request) const {
  for (uint64_t seed = request.restore_generation << 32U;; ++seed) {
    const auto id = static_cast<TableId>(1 + hash_encoded_value(request.spec, seed) % INT32_MAX);
    if (!registry_.has_change({{id}})) return id;
  }
}

// Invariant: once a request has been answered, no copy of it changes anything. A paused manager may run one much later,
// when the name belongs to another table or has been freed.
std::optional<CatalogChange> TableCatalog::plan_change(const TableRequest& request) const {
  const TableRecord* table = find_requested_table(request);
  const bool exists = table != nullptr && !is_dropped(*table);
  if (request.action == TableAction::kCreate && !exists &&
      (count_drops(request.spec.name) <= request.drop_count || is_bug_seeded("creation_ignores_drops"))) {
    return CatalogChange{{select_table_id(request), request.spec}};
  }
  if (request.action == TableAction::kDrop && exists) return CatalogChange{{table->id, table->spec}, /*is_drop=*/true};
  if (request.action == TableAction::kAlter && exists && table->get_version() == request.version &&
      check_alteration(*table, request).is_ok()) {
    const TableRecord altered = apply_alteration(*table, request);
    return CatalogChange{.table = {altered.id, altered.spec}, .new_version = altered.get_version()};
  }
  return std::nullopt;
}

TableResponse TableCatalog::make_response(const TableRequest& request) const {
  TableResponse response;
  if (request.action == TableAction::kList) {
    for (const auto& [name, indexes] : creation_indexes_) {
      if (const TableRecord& table = *find_table(name); !is_dropped(table)) response.tables.push_back(table);
    }
    return response;
  }
  response.drop_count = count_drops(request.spec.name);
  // A repeated drop succeeds. So does a creation whose table was created and dropped during its call.
  const TableRecord* table = find_requested_table(request);
  const bool needs_table = request.action == TableAction::kGet || request.action == TableAction::kAlter;
  if (table == nullptr || (is_dropped(*table) && needs_table)) {
    response.status = make_status(StatusCode::kNotFound, "table {:?} does not exist", request.spec.name);
    return response;
  }
  // A worker that restarts after an alteration still states the definition of its program.
  if (request.action == TableAction::kCreate && !table->accepts_definition(request.spec))
    response.status = compare_specs(table->spec, request.spec);
  if (request.action == TableAction::kAlter && table->get_version() == request.version)
    response.status = check_alteration(*table, request);
  if (response.status.is_ok()) response.tables = {*table};
  return response;
}

}  // namespace chainps
